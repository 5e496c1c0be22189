// Package mailbox passes values between goroutines in batches, without ever blocking the sender.
package mailbox

import "sync"

// Box is a queue with one reader. Its senders keep it bounded.
type Box[T any] struct {
	mu    sync.Mutex
	items []T
	ready chan struct{}
}

// New returns an empty box.
func New[T any]() *Box[T] { return &Box[T]{ready: make(chan struct{}, 1)} }

// Put adds items.
func (b *Box[T]) Put(items ...T) {
	b.mu.Lock()
	b.items = append(b.items, items...)
	b.mu.Unlock()
	select {
	case b.ready <- struct{}{}:
	default:
	}
}

// Ready yields after a Put. Take may still find nothing, if it has been called since.
func (b *Box[T]) Ready() <-chan struct{} { return b.ready }

// Take empties the box. It reuses the memory of spent, an earlier result or nil.
func (b *Box[T]) Take(spent []T) []T {
	clear(spent)
	b.mu.Lock()
	defer b.mu.Unlock()
	items := b.items
	b.items = spent[:0]
	return items
}

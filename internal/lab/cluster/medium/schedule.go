package medium

import (
	"container/heap"
	"sync"
	"time"

	"tidecast/internal/lab/air"
)

// pending is a message that waits for its time.
type pending struct {
	air.Message
	turn uint64 // keeps messages of one time in order
}

// spare is shared, since more messages flow from one loop to another than back.
var spare = sync.Pool{New: func() any { return new(pending) }}

func keep(message *air.Message) *pending {
	p := spare.Get().(*pending)
	frame := append(p.Frame[:0], message.Frame...)
	p.Message = *message
	p.Frame = frame
	return p
}

func (p *pending) recycle() { spare.Put(p) }

// schedule holds messages until they are due.
type schedule struct {
	waiting byTime
	turns   uint64
}

func (s *schedule) push(p *pending) {
	s.turns++
	p.turn = s.turns
	heap.Push(&s.waiting, p)
}

func (s *schedule) next() time.Duration {
	if len(s.waiting) == 0 {
		return never
	}
	return s.waiting[0].At
}

func (s *schedule) pop() *pending { return heap.Pop(&s.waiting).(*pending) }

type byTime []*pending

func (h byTime) Len() int      { return len(h) }
func (h byTime) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *byTime) Push(p any)   { *h = append(*h, p.(*pending)) }

func (h byTime) Less(i, j int) bool {
	return h[i].At < h[j].At || h[i].At == h[j].At && h[i].turn < h[j].turn
}

func (h *byTime) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

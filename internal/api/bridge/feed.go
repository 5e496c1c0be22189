package bridge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidecast"
)

// stopTime is how long a bridge that is told to stop waits for the mesh to accept what it has taken.
const stopTime = 5 * time.Second

// feed publishes what a source offers, in order.
type feed struct {
	bodies chan []byte
	ended  chan struct{}

	turn    sync.Mutex // keeps waiting in the order of bodies
	mu      sync.Mutex
	waiting []func() // for each update that is offered and not yet accepted
}

// publish runs a source until ctx ends or it fails, and then finishes what the source has offered.
// The source must offer nothing once it has returned.
func (b *Bridge) publish(ctx context.Context, source func(context.Context, *feed) error) error {
	f := &feed{bodies: make(chan []byte, 64), ended: make(chan struct{})}
	taking, stopTaking := context.WithCancel(ctx)
	sending, stopSending := context.WithCancel(context.WithoutCancel(ctx))
	defer stopSending()
	context.AfterFunc(taking, func() { time.AfterFunc(stopTime, stopSending) })
	sourceErr := make(chan error, 1)
	go func() {
		sourceErr <- source(taking, f)
		stopTaking()
		close(f.bodies)
	}()
	err := b.Node.Publish(sending, tidecast.Stream{Bodies: f.bodies, Report: func(a tidecast.Attempt) {
		if a.Verdict == tidecast.Accepted {
			f.accept()
		} else if a.RetryAfter > 0 && sending.Err() == nil {
			b.say("%s; retrying", a.Reason)
		}
	}})
	close(f.ended)
	stopTaking()
	if errors.Is(err, context.Canceled) {
		err = fmt.Errorf("stopped with %d updates that the mesh has not accepted", f.unaccepted())
	}
	return errors.Join(<-sourceErr, err)
}

// offer waits while the mesh is behind. It keeps body, and calls accepted once the mesh has accepted it.
func (f *feed) offer(body []byte, accepted func()) {
	f.turn.Lock()
	defer f.turn.Unlock()
	f.mu.Lock()
	f.waiting = append(f.waiting, accepted)
	f.mu.Unlock()
	select {
	case f.bodies <- body:
	case <-f.ended:
	}
}

func (f *feed) accept() {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.waiting[0]()
	f.waiting = f.waiting[1:]
}

func (f *feed) unaccepted() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.waiting)
}

// settle waits until all that was offered is accepted, or publishing has ended.
func (f *feed) settle() {
	for f.unaccepted() > 0 {
		select {
		case <-f.ended:
			return
		case <-time.After(5 * time.Millisecond):
		}
	}
}

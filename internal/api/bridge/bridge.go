// Package bridge has what the bridges share: their folder, their notices, and the outbox that keeps messages until the mesh
// accepts them. Each bridge is a client of a node's HTTP API, in a package below this one.
package bridge

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

const RetryGap = 250 * time.Millisecond

// Bridge is what every bridge needs.
type Bridge struct {
	// SavesHeard has each message that waits saved with a cursor, since another side of a split may publish it too.
	SavesHeard bool

	// LabelOf gives an update its subject. It must go by the bytes alone, so that a retry is the same update.
	LabelOf func(update []byte) tidecast.Label
	Node    *client.Client
	// Spares are other nodes that may become the post. A bridge that publishes turns to whichever is.
	Spares []*client.Client
	// StateDir is the folder in which a bridge that publishes keeps what the mesh has yet to accept, and cot-out what it has served.
	StateDir string
	// Notice tells the operator of something.
	Notice func(text string)

	notices notices
	Disk    disk // StateDir
	stopBy  time.Time
	// converting is held while a spool of the third release is converted. othersOldSpools are not this bridge's.
	converting      sync.Mutex
	othersOldSpools sync.Map
}

// Status waits for the node to answer.
func (b *Bridge) Status(ctx context.Context) (tidecast.Status, error) {
	for {
		status, err := b.Node.Status(ctx)
		if !errors.Is(err, client.ErrUnreachable) {
			return status, err
		}
		if !sleep.For(ctx, RetryGap) {
			return status, ctx.Err()
		}
		b.Say("%v; retrying", err)
	}
}

// HasPassed also asks the wall clock, since the other stops while a machine sleeps.
func HasPassed(since time.Time, duration time.Duration) bool {
	return max(time.Since(since), time.Since(since.Round(0))) >= duration
}

func IsClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

type ReaderFunc func([]byte) (int, error)

func (f ReaderFunc) Read(into []byte) (int, error) { return f(into) }

// InBackground runs work until stop is called, which waits for it.
func InBackground(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() { work(ctx) })
	return func() { cancel(); worker.Wait() }
}

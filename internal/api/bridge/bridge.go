// Package bridge joins the stream to other systems, as a client of a node's HTTP API: MQTT in, and
// Cursor on Target in and out.
package bridge

import (
	"context"
	"errors"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

const retryGap = 250 * time.Millisecond

// Bridge is what every bridge needs.
type Bridge struct {
	Node *client.Client
	// Spares are other nodes that may become the post. A bridge that publishes turns to whichever is.
	Spares []*client.Client
	// StateDir is the folder in which a bridge that publishes keeps what the mesh has yet to accept, and cot-out what it has served.
	StateDir string
	// Notice tells the operator of something.
	Notice func(text string)

	notices notices
	disk    disk // StateDir
	stopBy  time.Time
	// converting is held while a spool of the third release is converted. othersOldSpools are not this bridge's.
	converting      sync.Mutex
	othersOldSpools sync.Map
}

// status waits for the node to answer.
func (b *Bridge) status(ctx context.Context) (tidecast.Status, error) {
	for {
		status, err := b.Node.Status(ctx)
		if !errors.Is(err, client.ErrUnreachable) {
			return status, err
		}
		if !pause(ctx, retryGap) {
			return status, ctx.Err()
		}
		b.say("%v; retrying", err)
	}
}

// pause reports false if ctx ended first.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

// wake signals a channel unless it is full.
func wake(sleeper chan<- struct{}) {
	select {
	case sleeper <- struct{}{}:
	default:
	}
}

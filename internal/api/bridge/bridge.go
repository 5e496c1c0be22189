// Package bridge joins the stream to other systems, as a client of a node's HTTP API: MQTT in, and
// Cursor on Target in and out.
package bridge

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
)

const (
	retryGap = 250 * time.Millisecond
	// noticeGap is the least time between two notices of one kind.
	noticeGap = 10 * time.Second
)

// Bridge is what every bridge needs.
type Bridge struct {
	Node *client.Client
	// Notice tells the operator of something.
	Notice func(text string)

	mu       sync.Mutex
	withheld map[string]int // by format, since its last notice
}

// say keeps a faulty sender from flooding the log. Repeats are counted, and told of together.
func (b *Bridge) say(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if _, recent := b.withheld[format]; recent {
		b.withheld[format]++
		return
	}
	if b.withheld == nil {
		b.withheld = map[string]int{}
	}
	text := fmt.Sprintf(format, args...)
	b.withheld[format] = 0
	b.Notice(text)
	time.AfterFunc(noticeGap, func() {
		b.mu.Lock()
		defer b.mu.Unlock()
		if more := b.withheld[format]; more > 0 {
			b.Notice(fmt.Sprintf("%d more like this in %v: %s", more, noticeGap, text))
		}
		delete(b.withheld, format)
	})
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

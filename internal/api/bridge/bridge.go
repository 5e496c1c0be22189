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

	mu    sync.Mutex
	kinds map[string]*noticeKind
}

type noticeKind struct {
	last     time.Time
	withheld int
}

// say keeps a faulty sender from flooding the log.
func (b *Bridge) say(format string, args ...any) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.kinds == nil {
		b.kinds = map[string]*noticeKind{}
	}
	kind := b.kinds[format]
	if kind == nil {
		kind = &noticeKind{}
		b.kinds[format] = kind
	}
	if time.Since(kind.last) < noticeGap {
		kind.withheld++
		return
	}
	text := fmt.Sprintf(format, args...)
	if kind.withheld > 0 {
		text += fmt.Sprintf(" (and %d like it before)", kind.withheld)
	}
	*kind = noticeKind{last: time.Now()}
	b.Notice(text)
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

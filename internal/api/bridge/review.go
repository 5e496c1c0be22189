package bridge

import (
	"context"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"tidecast"
)

// mostReviewed bounds the updates that a review reads. Another bridge publishes what waited before much else.
const mostReviewed = 1 << 20

// review keeps a turn from publishing the saved readings that another bridge has published meanwhile. A broker
// no longer has those, but nor has it the ones that it lost in a power cut. The stream tells which is which.
type review struct {
	*turn
	saved []*message // in the order of arrival
	after tidecast.Cursor
	stop  func()
	done  chan struct{}
}

func (t *turn) newReview(saved []*message) *review {
	return &review{turn: t, saved: saved, after: t.outbox.facts.Seen, stop: func() {}}
}

// isDone begins the review once a post accepts, since only then does that have the whole stream. It waits a little for the end.
func (r *review) isDone(ctx context.Context, s survey) bool {
	if len(r.saved) == 0 {
		return true
	} else if r.done == nil && !s.status.Accepting {
		return false
	} else if r.done == nil {
		r.done = make(chan struct{})
		r.stop = inBackground(ctx, func(ctx context.Context) { r.run(ctx, s) })
	}
	select {
	case <-r.done:
		return true
	case <-time.After(surveyGap):
		return false
	}
}

func (r *review) run(ctx context.Context, s survey) {
	wanted := map[uint64][]*message{}
	for _, m := range r.saved {
		hash := xxhash.Sum64(m.Body)
		wanted[hash] = append(wanted[hash], m)
	}
	var found []*message
	readBack(ctx, s.post, r.after, min(s.status.Delivered, r.after.Seq+mostReviewed), func(u tidecast.Update) bool {
		if hash := xxhash.Sum64(withoutMark(u.Body)); len(wanted[hash]) > 0 {
			found, wanted[hash] = append(found, wanted[hash][0]), wanted[hash][1:]
		}
		return len(found) < len(r.saved)
	})
	for len(found) > 0 && slices.ContainsFunc(r.sessions, func(s *session) bool { return !s.hasResumed() }) {
		if !pause(ctx, saveGap) {
			return
		}
	}
	if ctx.Err() == nil {
		r.outbox.dropDisowned(found)
		close(r.done)
	}
}

// dropDisowned gives up those of these messages that the broker no longer has. Nothing must be being sent.
func (o *outbox) dropDisowned(list []*message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	list = slices.DeleteFunc(list, func(m *message) bool { return !m.Disowned && !m.borrowed })
	for _, m := range list {
		m.Disowned = m.Disowned || !m.Accepted // if another broker has it, it is then taken anew
	}
	o.drop(list)
}

package bridge

import (
	"context"
	"iter"
	"maps"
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
	saved []*Message // in the order of arrival
	// wanted has them by the hashes of their bodies, which go once a takeover finds them published.
	wanted map[uint64][]*Message
	after  tidecast.Cursor
	stop   func()
	done   chan struct{}
}

func (t *turn) newReview(saved []*Message) *review {
	wanted := map[uint64][]*Message{}
	for _, m := range saved {
		hash := xxhash.Sum64(m.Body)
		wanted[hash] = append(wanted[hash], m)
	}
	return &review{turn: t, saved: saved, wanted: wanted, after: t.outbox.facts.Seen, stop: func() {}}
}

// isDone begins the review once a post accepts, since only then does that have the whole stream. It waits a little for the end.
func (r *review) isDone(ctx context.Context, s Survey) bool {
	if len(r.saved) == 0 {
		return true
	} else if r.done == nil && !s.Status.Accepting {
		return false
	} else if r.done == nil {
		r.done = make(chan struct{})
		r.stop = InBackground(ctx, func(ctx context.Context) { r.run(ctx, s) })
	}
	select {
	case <-r.done:
		return true
	case <-time.After(SurveyGap):
		return false
	}
}

// findIn returns the saved messages that are among these updates.
func (r *review) findIn(updates iter.Seq[tidecast.Update]) (found []*Message) {
	wanted := maps.Clone(r.wanted)
	lastArrival, ownTerm := r.saved[len(r.saved)-1].Arrived, uint32(0)
	for u := range updates {
		if !u.Time.After(lastArrival) {
			ownTerm = u.Cursor.Term.Count
		}
		// The third release noted no place in the stream, so an equal reading of any age could pass for one of its own.
		// Unless this bridge has stood by for another, only a later post's updates count.
		isLater := r.stoodBy || u.Time.After(lastArrival) && u.Cursor.Term.Count > ownTerm && !u.Recovered
		if hash := xxhash.Sum64(withoutMark(u.Body)); len(wanted[hash]) > 0 && (isLater || !wanted[hash][0].Delivery.Lone) {
			if found, wanted[hash] = append(found, wanted[hash][0]), wanted[hash][1:]; len(found) == len(r.saved) {
				break
			}
		}
	}
	return found
}

func (r *review) run(ctx context.Context, s Survey) {
	found := r.findIn(func(see func(tidecast.Update) bool) {
		ReadBack(ctx, s.Post, r.after, min(s.Status.Delivered, r.after.Seq+mostReviewed), see)
	})
	for len(found) > 0 && slices.ContainsFunc(r.sessions, func(s *session) bool { return !s.hasResumed() }) {
		if !Pause(ctx, SaveGap) {
			return
		}
	}
	if ctx.Err() == nil {
		r.outbox.dropDisowned(found)
		close(r.done)
	}
}

// dropDisowned gives up those of these messages that the broker no longer has. Nothing must be being sent.
func (o *Outbox) dropDisowned(list []*Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	// A borrowed one that was offered may have been found as itself. It goes under its own counter, which the post takes once.
	list = slices.DeleteFunc(list, func(m *Message) bool { return !m.Disowned && (!m.borrowed || m.IsOffered()) })
	for _, m := range list {
		m.Disowned = m.Disowned || !m.Accepted // if another broker has it, it is then taken anew
	}
	o.Drop(list)
}

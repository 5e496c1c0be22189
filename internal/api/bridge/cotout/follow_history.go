package cotout

import (
	"context"
	"slices"
	"sync"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
)

// holeRetry is how often the node is asked again for history that it has said is lost.
const holeRetry = 15 * time.Second

// history is what a follower has yet to read. It is a backfill.Source.
type history struct {
	*follower
	mu     sync.Mutex
	unread backfill.Set
	holes  []backfill.Span
	// found is the events of a step that has been read up to foundTo, and are yet to be added.
	found   []*word
	foundTo uint64
}

func (h *history) run(ctx context.Context) (err error) {
	defer h.addFound()
	for reader, askedAt := backfill.New(h), time.Now(); err == nil && ctx.Err() == nil; {
		if err = reader.Step(ctx); time.Since(askedAt) > holeRetry {
			askedAt = time.Now()
			h.retryHoles()
		}
	}
	return err
}

func (h *history) add(span backfill.Span) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.unread = h.unread.With(span)
}

func (h *history) retryHoles() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, hole := range h.holes {
		h.unread = h.unread.With(hole)
	}
	h.holes = nil
}

func (h *history) Unread() backfill.Set {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.unread
}

func (h *history) Awaited() backfill.Span {
	span, outOfReach := h.present.awaited()
	if outOfReach {
		h.Say("updates %d to %d are out of this node's reach; their events are missing until it has them", span.After+1, span.Through)
	}
	return span
}

// Read adds a step's events from the newest back, so that clients get each uid's latest event first, and no other.
func (h *history) Read(ctx context.Context, step backfill.Span) error {
	if step.After != h.foundTo {
		h.addFound()
	}
	h.foundTo = step.After
	err := h.read(ctx, h.Node.Subscribe, tidecast.Cursor{Seq: step.After}, func(u tidecast.Update) bool {
		if w := h.wordIn(u); w != nil {
			h.found = append(h.found, w)
		}
		h.foundTo = u.Cursor.Seq
		h.mu.Lock()
		defer h.mu.Unlock()
		h.unread = h.unread.Without(backfill.Span{After: step.After, Through: u.Cursor.Seq})
		return u.Cursor.Seq < step.Through && len(h.found) < backfill.StepUpdates
	}, func(hole backfill.Span) {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.holes = append(h.holes, hole)
	})
	// A slow machine takes several turns over a step, and the rest of it may outdate what has been found.
	awaited, _ := h.present.awaited()
	if goesOn := ctx.Err() != nil && step.After < h.foundTo && h.foundTo < step.Through && awaited == (backfill.Span{}); !goesOn {
		h.addFound()
	}
	return err
}

func (h *history) addFound() {
	for _, w := range slices.Backward(h.found) {
		h.picture.add(w, false)
	}
	h.found = nil
}

// Watch reads the node's state. The other readers tell of any trouble. It hands over only exact values,
// since those on the way may be older than what a client has kept from before the bridge started.
func (h *history) Watch(ctx context.Context, take func(backfill.Value)) (exact uint64) {
	values := map[string]tidecast.Update{}
	_ = h.Node.Watch(ctx, "", func(e tidecast.Event) error {
		switch u := e.Update; {
		case e.Kind == tidecast.Reset:
			return errEnough
		case e.Kind == tidecast.Exact:
			exact = e.Cursor.Seq
			return errEnough
		case u.Removes || u.Urgent:
			delete(values, u.Subject)
		case u.Subject != "":
			values[u.Subject] = u
		}
		return nil
	})
	if exact == 0 {
		return 0
	}
	for _, u := range values {
		take(backfill.Value{Subject: u.Subject, Seq: u.Cursor.Seq, Add: func() {
			if w := h.wordIn(u); w != nil {
				h.picture.add(w, false)
			}
		}})
	}
	return exact
}

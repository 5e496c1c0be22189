package livemap

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidecast/internal/api/backfill"
)

// The node is asked again each goneRetry for history that it lacked. A gap that is read from its start has turns of gapTurn.
const goneRetry, gapTurn = time.Minute, 5 * time.Second

// readGaps reads history from its newest end, which has where units are now and which calls are closed.
func (f follower) readGaps(ctx context.Context) (err error) {
	for reader, askedAt := backfill.New(f), (time.Time{}); err == nil && ctx.Err() == nil; {
		if err = reader.Step(ctx); err == nil && time.Since(askedAt) >= goneRetry {
			askedAt = time.Now()
			err = f.takeTurns(ctx, func(g gap) bool { return g.Gone })
		}
		if err == nil {
			err = f.takeTurns(ctx, func(g gap) bool { return g.InOrder && !g.Gone })
		}
		if err == nil {
			err = f.lookForRemovals(ctx)
		}
	}
	return err
}

// takeTurns reads each of some gaps from its start, for a while.
func (f follower) takeTurns(ctx context.Context, chosen func(gap) bool) error {
	for _, g := range slices.Backward(f.atlas.gaps()) {
		if !chosen(g) {
			continue
		}
		turn, cancel := context.WithTimeout(ctx, gapTurn)
		err := f.Read(turn, g.span())
		if turn.Err() != nil {
			pause(ctx, backfill.Rest)
		}
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

func (g gap) span() backfill.Span { return backfill.Span{After: seqOf(g.After), Through: g.Through} }

// Unread is the gaps that may be read in any order.
func (f follower) Unread() (unread backfill.Set) {
	for _, g := range f.atlas.gaps() {
		if !g.Gone && !g.InOrder {
			unread = unread.With(g.span())
		}
	}
	return unread
}

// Awaited is what the node last said that a reader is waiting for.
func (f follower) Awaited() backfill.Span {
	waiting := f.health.node().WaitingFor
	return backfill.Span{After: max(waiting.First, 1) - 1, Through: waiting.Last}
}

// Read reads some history. Its only error is a *refusal.
func (f follower) Read(ctx context.Context, step backfill.Span) error {
	events, err := f.node.subscribe(ctx, f.atlas.cursorAfter(step.After))
	if err == nil {
		err = eachUpdate(events, func(u update) bool {
			step.After = u.Seq
			return f.atlas.fill(u) && u.Seq < step.Through
		})
	}
	if r, refused := errors.AsType[*refusal](err); refused && r.isGap() {
		f.atlas.giveUp(step.After, r.Resume)
	} else if refused {
		return r
	}
	return nil
}

// Watch reads the node's state. The live reader hears of any refusal.
func (f follower) Watch(ctx context.Context, take func(backfill.Value)) (exactAt uint64) {
	events, err := f.node.get(ctx, "/v1/state?watch=true")
	if err != nil {
		return 0
	}
	resets := 0 // every answer starts with one
	_ = eachEvent(events, func(e nodeEvent) bool {
		switch u := e.update; {
		case e.Kind == reset:
			resets++
		case e.Kind == exact:
			exactAt = seqOf(e.Cursor)
		case u.Subject != "" && !u.Removed && !u.Urgent:
			take(backfill.Value{Subject: u.Subject, Seq: u.Seq, Add: func() { f.atlas.takeEarly(u) }})
		}
		return resets <= 1 && e.Kind != exact
	})
	return exactAt
}

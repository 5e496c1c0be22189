package livemap

import (
	"cmp"
	"context"
	"errors"
)

// orders is how far the map has had every urgent update. The node fetches those by themselves, however far behind it is with the rest.
type orders struct {
	Cursor string `json:"cursor"`
	// Lost says that one may have been in a hole.
	Lost bool `json:"lost,omitzero"`
}

// readOrders reads them all, in order. Its only error is a *refusal.
func (f follower) readOrders(ctx context.Context) error {
	return f.readUrgent(ctx, f.atlas.orders(), f.atlas.reachOrders, f.health.setHasOrders)
}

// readNewOrders keeps a new order from waiting behind three days of old ones.
func (f follower) readNewOrders(ctx context.Context) error {
	return f.readUrgent(ctx, orders{Cursor: "latest"}, func(orders) {}, func(bool) {})
}

func (f follower) readUrgent(ctx context.Context, at orders, reached func(orders), caughtUp func(bool)) error {
	for ; ctx.Err() == nil; pause(ctx, retryGap) {
		events, err := f.node.get(ctx, updatesAfter(cmp.Or(at.Cursor, "0"))+"&urgent=true&caught_up=true")
		if err == nil {
			err = eachEvent(events, func(e nodeEvent) bool {
				if e.Urgent {
					f.atlas.takeEarly(e.update)
				} else if e.CaughtUp != nil {
					caughtUp(*e.CaughtUp)
				}
				at.Cursor = cmp.Or(e.Cursor, at.Cursor)
				reached(at)
				return true
			})
		}
		caughtUp(false)
		if r, refused := errors.AsType[*refusal](err); refused && !r.isGap() {
			return r
		} else if refused {
			at = orders{Cursor: r.Resume, Lost: true}
		}
	}
	return nil
}

// takeEarly leaves the counts to the reader of everything, which gets the same update.
func (a *atlas) takeEarly(u update) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if u.Seq > a.state.Seq || a.gapWith(u.Seq) >= 0 {
		skipped, bad, leftOut := a.state.Skipped, a.state.Bad, a.state.LeftOut
		a.merge(u)
		a.state.Skipped, a.state.Bad, a.state.LeftOut = skipped, bad, leftOut
	}
}

func (a *atlas) orders() orders {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.state.Orders
}

func (a *atlas) reachOrders(at orders) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.state.Orders = at
}

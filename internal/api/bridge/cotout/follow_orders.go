package cotout

import (
	"context"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
	"tidecast/internal/base/mailbox"
)

// ordersGap gathers the orders that come together, and lets a current node's live reader have each first.
const ordersGap = 500 * time.Millisecond

// readOrders adds the urgent updates after a cursor, which the node fetches by themselves however far behind it is with the rest.
// It adds them from the newest back, so that no client sounds an alarm whose end has come with it.
func (f *follower) readOrders(ctx context.Context, after tidecast.Cursor) error {
	type order struct {
		*word
		live bool
	}
	found := mailbox.New[order]()
	f.readers.Go(func() error {
		for {
			select {
			case <-ctx.Done():
			case <-found.Ready():
			}
			if !bridge.Pause(ctx, ordersGap) {
				return nil
			}
			for _, o := range slices.Backward(found.Take(nil)) {
				f.picture.add(o.word, o.live)
			}
		}
	})
	return f.read(ctx, f.Node.SubscribeUrgent, after, func(u tidecast.Update) bool {
		if w := f.wordIn(u); w != nil {
			found.Put(order{w, f.present.has(time.Now(), u, w.Event)})
		}
		return true
	}, func(backfill.Span) {})
}

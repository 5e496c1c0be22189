package bridge

import (
	"context"
	"errors"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/host/sleep"
)

// readBackPatience is how long to wait for a node's next update.
const readBackPatience = 10 * time.Second

// ReadBack gives see the updates after a place and up to a number, while it returns true. It passes over what the node
// cannot give, and crews' reports, which no bridge has published. It returns the place that it has reached, and reports whether see has had them all.
func ReadBack(ctx context.Context, node *client.Client, after tidecast.Cursor, last uint64, see func(tidecast.Update) bool) (_ tidecast.Cursor, whole bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	stuck := time.AfterFunc(readBackPatience, stop)
	defer stuck.Stop()
	// A place on a stranded branch may lie beyond the last update.
	for whole = true; ctx.Err() == nil && (after.Seq < last || after.Seq > last && after.Term.Count > 0); {
		err := node.Subscribe(ctx, after, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if after, whole = u.Cursor, whole && u.Cursor.Seq <= after.Seq+1; u.Sender == "" && !see(u) || after.Seq >= last {
					stop()
					return ctx.Err()
				}
			}
			stuck.Reset(readBackPatience)
			return nil
		})
		if branch, ok := errors.AsType[*tidecast.BranchError](err); ok {
			after = branch.Resume
		} else if hole, ok := errors.AsType[*tidecast.HoleError](err); ok {
			after, whole = hole.Resume, false
		} else {
			sleep.For(ctx, RetryGap)
		}
	}
	return after, whole && after.Seq >= last
}

package node

import (
	"context"
	"time"

	"tidecast/internal/protocol/ledger"
)

// publishedTurn is how long the mesh waits for one call of Published.
const publishedTurn = time.Millisecond

// ErrUntraced ends Published at a post that lacks old history, which may hold more of the publisher's updates.
var ErrUntraced = ledger.ErrUntraced

func (n *Node) Published(ctx context.Context, publisher string, after uint64) (updates []Update, err error) {
	turns, id := &n.readers.all, publisherID(publisher)
	if !turns.enter(ctx) {
		return nil, ctx.Err()
	}
	defer turns.leave()
	if !n.rest(ctx, turns.restUntil) {
		return nil, ctx.Err()
	}
	err = n.look(func(now time.Duration) (err error) {
		turns.restUntil = n.restAfter(func() {
			for err == nil && (updates == nil || n.now()-now < publishedTurn) {
				var u Update
				if u.Body, u.Cursor.Seq, err = n.core.Ledger().Published(now, id, after+uint64(len(updates))+1); err == nil {
					updates = append(updates, u)
				}
			}
		})
		return err
	})
	return updates, err
}

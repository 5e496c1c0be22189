package node

import (
	"context"
	"slices"
	"time"

	"tidecast/internal/protocol/ledger"
)

func (n *Node) ResumeReader(number uint64) *Reader {
	return &Reader{node: n, after: Cursor{Seq: number}, number: number}
}

// keptBytes is the most that a reader holds while it waits for the disk. Hundreds may wait at once.
const keptBytes = 64 << 10

// read calls none, on the loop, if it has nothing to return. It returns only numbers that the node will know of
// after a crash. What it has to give up waiting for is kept for its next call, or read again if that is large.
func (r *Reader) read(ctx context.Context, limit int, none func(outruns bool)) (updates []Update, err error) {
	for {
		if r.mustAwait {
			if err := r.node.awaitTold(ctx, r.awaited); err != nil {
				return nil, err
			}
			if r.mustAwait = false; r.unsaved != nil {
				updates, r.after, r.unsaved = r.unsaved, r.awaited, nil
				return updates, nil
			}
		}
		before := r.after
		if updates, err = r.readNext(ctx, limit, none); len(updates) == 0 || r.mayTell {
			return updates, err
		}
		if last := slices.IndexFunc(updates, func(u Update) bool { return u.Cursor == r.awaited }); last >= 0 {
			r.after = r.awaited
			return updates[:last+1], nil
		}
		r.after, r.awaited, r.mustAwait = before, updates[len(updates)-1].Cursor, true
		size := 0
		for _, u := range updates {
			size += len(u.Body)
		}
		if size <= keptBytes {
			r.unsaved = updates
		}
	}
}

func (n *Node) awaitTold(ctx context.Context, update Cursor) error {
	for {
		var saved <-chan struct{}
		var due <-chan time.Time
		err := n.look(func(now time.Duration) error {
			if may, askAt := n.core.Ledger().MayTell(now, ledger.Cursor(update), n.toldSaved.fire); !may {
				saved, due = n.toldSaved.next(), time.After(askAt-now)
			}
			return nil
		})
		if saved == nil {
			return err
		}
		select {
		case <-saved:
		case <-due:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.life.Done():
			return ErrClosed
		}
	}
}

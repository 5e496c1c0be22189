package node

import (
	"context"
	"time"

	"tidecast/internal/protocol/ledger"
)

func (n *Node) ResumeReader(number uint64) *Reader {
	return &Reader{node: n, after: Cursor{Seq: number}, number: number}
}

// read calls none, on the loop, if it has nothing to return. It returns only numbers that the node will know of
// after a crash. What it has to give up waiting for is kept for its next call.
func (r *Reader) read(ctx context.Context, limit int, none func(outruns bool)) (updates []Update, err error) {
	if r.unsaved == nil {
		before := r.after
		if updates, err = r.readNext(ctx, limit, none); len(updates) == 0 || r.mayTell {
			return updates, err
		}
		r.after, r.unsaved = before, updates
	}
	last := r.unsaved[len(r.unsaved)-1].Cursor
	if err := r.node.awaitTold(ctx, last); err != nil {
		return nil, err
	}
	updates, r.after, r.unsaved = r.unsaved, last, nil
	return updates, nil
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

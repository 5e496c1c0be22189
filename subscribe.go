package tidecast

import (
	"context"
	"iter"
	"time"

	"tidecast/internal/protocol/ledger"
)

const (
	// readBatch bounds how long a reader keeps the node's loop, and what a frozen one holds in memory.
	readBatch = 256
	// repairPoll is how often a reader looks again at a damaged place in the log.
	repairPoll = 100 * time.Millisecond
)

// Subscribe yields every update that follows after, in order, and waits for more. The node keeps
// nothing for a reader, so a slow one costs the mesh nothing. The last pair holds one of Read's errors.
func (n *Node) Subscribe(ctx context.Context, after Cursor) iter.Seq2[Update, error] {
	return func(yield func(Update, error) bool) {
		for at := after; ; {
			updates, err := n.Read(ctx, at)
			if err != nil {
				yield(Update{}, err)
				return
			}
			for _, update := range updates {
				if !yield(update, nil) {
					return
				}
				at = update.Cursor
			}
		}
	}
}

// Read returns one or more of the updates that follow after. It waits while there are none, also
// where the cursor is beyond this node's log. Its errors are ctx's, ErrClosed, ErrOtherSite,
// *BranchError, *TrimmedError and *HoleError.
func (n *Node) Read(ctx context.Context, after Cursor) ([]Update, error) {
	var latest ledger.Latest
	for ctx.Err() == nil {
		var changed chan struct{}
		var repaired <-chan time.Time
		updates, err := n.read(after, &latest, func() {
			if n.changed == nil {
				n.changed = make(chan struct{})
			}
			if changed = n.changed; n.seen.delivered > after.Seq || after == Latest {
				repaired = time.After(repairPoll)
			}
		})
		if len(updates) > 0 || err != nil {
			return updates, err
		}
		select {
		case <-changed:
		case <-repaired:
		case <-ctx.Done():
		case <-n.life.Done():
			return nil, ErrClosed
		}
	}
	return nil, ctx.Err()
}

// Peek is Read without the wait: it returns no updates where there are none yet.
func (n *Node) Peek(after Cursor) ([]Update, error) {
	return n.read(after, new(ledger.Latest), func() {})
}

// read calls none, on the loop, if it has nothing to return.
func (n *Node) read(after Cursor, latest *ledger.Latest, none func()) ([]Update, error) {
	var found []ledger.Update
	err := n.look(func(now time.Duration) (err error) {
		log, start, started := n.core.Ledger(), ledger.Cursor(after), true
		if after == Latest {
			start, started = log.Start(now, latest)
		}
		if started {
			found, err = log.Read(start, readBatch, nil)
		}
		if len(found) == 0 {
			none()
		}
		for _, u := range found {
			n.bytesRead += uint64(len(u.Body))
		}
		return err
	})
	if len(found) == 0 {
		return nil, publicError(err)
	}
	updates := make([]Update, len(found))
	for i, u := range found {
		updates[i] = Update{Cursor(u.Cursor), u.Body, u.Recovered, Cursor(u.Origin)}
	}
	return updates, nil
}

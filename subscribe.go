package tidecast

import (
	"context"
	"errors"
	"fmt"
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

// ErrOtherSite says that a cursor was saved from another site's stream.
var ErrOtherSite = ledger.ErrOtherSite

// Update is one delivery.
type Update struct {
	// Cursor holds the update's number. Save it with your state to resume after this update.
	Cursor Cursor
	Body   []byte
	// Recovered marks an update that was published again from a stranded branch.
	Recovered bool
}

// BranchError says that a cursor lies on a history that the site has left behind. The updates that
// the reader saw after Resume are not in the stream under those numbers; the accepted ones among
// them come again, marked Recovered.
type BranchError struct {
	// Resume is the last update that both histories share. Read on from it.
	Resume Cursor
}

func (e *BranchError) Error() string {
	return fmt.Sprintf("the cursor is on a stranded branch, which left the stream after update %d", e.Resume.Seq)
}

// TrimmedError says that the node's disk quota has removed the updates asked for.
type TrimmedError struct {
	// First is the oldest update that the node still holds.
	First uint64
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("this node has trimmed its history: its oldest update is %d", e.First)
}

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
// *BranchError and *TrimmedError.
func (n *Node) Read(ctx context.Context, after Cursor) ([]Update, error) {
	for ctx.Err() == nil {
		var changed chan struct{}
		var repaired <-chan time.Time
		updates, err := n.read(after, func() {
			if n.changed == nil {
				n.changed = make(chan struct{})
			}
			if changed = n.changed; n.seen.delivered > after.Seq {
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
func (n *Node) Peek(after Cursor) ([]Update, error) { return n.read(after, func() {}) }

// read calls none, on the loop, if it has nothing to return.
func (n *Node) read(after Cursor, none func()) ([]Update, error) {
	var found []ledger.Update
	err := n.look(func(time.Duration) (err error) {
		if found, err = n.core.Ledger().Read(ledger.Cursor(after), readBatch, nil); len(found) == 0 {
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
		updates[i] = Update{Cursor(u.Cursor), u.Body, u.Recovered}
	}
	return updates, nil
}

func publicError(err error) error {
	if stranded, ok := errors.AsType[*ledger.StrandedError](err); ok {
		return &BranchError{Cursor(stranded.Resume)}
	}
	if trimmed, ok := errors.AsType[*ledger.TrimmedError](err); ok {
		return &TrimmedError{trimmed.First}
	}
	return err
}

package node

import (
	"bytes"
	"context"
	"iter"
	"time"

	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/heard"
)

// heardGap is the least time between a reader's looks at heard reports, since each goes through them all.
const heardGap = 50 * time.Millisecond

// Hearing is what a HeardReport says.
type Hearing = heard.Fate

const (
	// HeardWaiting means that the report is not known to have reached the post. It comes again when its Crews change.
	HeardWaiting = heard.Waiting
	// HeardPublished means that the post has it, or a later one on its subject. The node's stream may not have it yet.
	HeardPublished = heard.Published
	// HeardReplaced means that a later one on its subject has been heard.
	HeardReplaced = heard.Replaced
	// HeardRevoked means that its sender is revoked.
	HeardRevoked = heard.Revoked
	// HeardForgotten means that the node had no room for it, and does not know what became of it.
	HeardForgotten = heard.Forgotten
	// HeardCurrent has no report. It follows those that were waiting when the reader began.
	HeardCurrent Hearing = "current"
)

// HeardReport is news of a report that has come from tablet to tablet, and not through the post.
type HeardReport struct {
	// Update has the Name that the stream will give it, and no Cursor or Time. Only one that is waiting has its Body.
	// Unjudged says that it may be a retry, and older than its Stamp.
	Update
	Heard Hearing
	// Crews is how many tablets besides its sender say that they hold an urgent one. The count stops at 255.
	Crews int
}

func (n *Node) noteHeard() {
	if changes := n.core.Uplink().Board.Changes(); changes != n.heardChanges {
		n.heardChanges = changes
		n.heardChanged.fire()
	}
}

func (n *Node) Heard(ctx context.Context) iter.Seq2[HeardReport, error] {
	return func(yield func(HeardReport, error) bool) {
		var watch heard.Watch
		for first := true; ; first = false {
			var news []heard.Change
			var changed <-chan struct{}
			err := n.look(func(time.Duration) error {
				changed, news = n.heardChanged.next(), n.core.Uplink().Board.News(&watch)
				return ctx.Err()
			})
			if err != nil {
				yield(HeardReport{}, err)
				return
			}
			for _, change := range news {
				if !yield(heardReportOf(change), nil) {
					return
				}
			}
			if first && !yield(HeardReport{Heard: HeardCurrent}, nil) {
				return
			}
			rested := time.After(heardGap)
			select {
			case <-changed:
				<-rested
			case <-ctx.Done():
			case <-n.life.Done():
				yield(HeardReport{}, ErrClosed)
				return
			}
		}
	}
}

func heardReportOf(change heard.Change) HeardReport {
	u := ledger.Update{Name: change.Name(), Label: change.Label(), Urgent: change.Urgent, Unjudged: change.MayBeOlder() && change.Subject != ""}
	if change.Fate == heard.Waiting {
		u.Body = bytes.Clone(change.Body)
	}
	return HeardReport{UpdateOf(u), change.Fate, change.Crews}
}

package core

import (
	"time"

	"tidecast/internal/protocol/ledger"
)

// markPatience is how long the latest mark may take to follow the first word from a post or a neighbour.
const markPatience = 2 * time.Second

// stallTime spares a table that is catching up a search for each packet.
const stallTime = 2 * time.Second

// TableWatch is the place of a reader of the table of subjects.
type TableWatch struct {
	ledger.Watch
	contact   Contact
	epoch     uint64
	settledAt time.Duration
	// The table has been at update through since movedAt.
	through uint64
	movedAt time.Duration
}

// ReadTable is the ledger's, but keeps a node that has only just started, or found the mesh, from giving yesterday's state for the present one.
func (n *Node) ReadTable(now time.Duration, w *TableWatch, turnIsOver func() bool) ledger.TableNews {
	contact, touch := n.Contact(now), n.Touch(now)
	if contact != w.contact || n.ledger.Epoch() != w.epoch {
		w.contact, w.epoch, w.settledAt = contact, n.ledger.Epoch(), now+markPatience
	}
	if n.gauge.Pulse.Failing { // the last that the post made may never be marked
		touch.Live = false
	}
	mayHear := now < w.settledAt && (!contact.isAdrift() || n.ledger.MarkedPackets() == 0)
	w.Unsettled = !touch.Live && (contact == Searching || mayHear)
	w.Stalled = (contact == PostSilent || contact.isAdrift()) && now >= w.movedAt+stallTime
	news := n.ledger.ReadTable(&w.Watch, touch, turnIsOver)
	if makesDo := w.Stalled && news.Partial; news.Through != w.through && !makesDo {
		w.through, w.movedAt = news.Through, now
	}
	// Readers here may have had those updates, and nobody in reach can give them their new numbers.
	news.Partial = news.Partial || n.ledger.AwaitingPost(now) > 0
	return news
}

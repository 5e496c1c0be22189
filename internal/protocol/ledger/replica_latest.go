package ledger

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/backlog"
)

// latestPatience is how long a reader of the latest waits for a short backlog, and a new link for its mark.
const latestPatience = 3 * time.Second

// Latest is the place of a reader that wants only what is new, until its first update. The zero value
// is ready. A tablet that was away does not know what is new until it is back, so the place moves on
// whenever the node finds that it was behind.
type Latest struct {
	placed  bool
	packets uint64 // the mark that it waits beyond
	returns uint64
	since   time.Duration
}

// Newest is the cursor of the last update that Read can return.
func (l *replica) Newest() Cursor {
	if l.term == nil {
		return Cursor{}
	}
	return l.cursorAt(l.Delivered())
}

// Start returns the cursor to read on from, once an update follows it. If the node is far behind, it
// goes to the live stream now, and leaves its backlog to be filled in.
func (l *replica) Start(now time.Duration, place *Latest) (Cursor, bool) {
	h := &l.history
	if l.deliver(now); l.term == nil {
		return Cursor{}, false
	}
	h.backlog.Live(0)
	if !place.placed || place.returns != h.returns || place.packets > l.mark.packets {
		*place = Latest{true, l.mark.packets, h.returns, now}
	}
	if frontier := l.frontier(); frontier+packet.BlockSize < place.packets && (frontier+backlog.ShortGap < place.packets || now >= place.since+latestPatience) {
		place.packets, place.since = l.mark.packets, now
		h.backlog.Live(place.packets)
	}
	first, ok := l.log.NextHeld(place.packets)
	if !ok || first >= l.reading.Packets {
		return Cursor{}, false
	}
	seq, ok := l.reading.ResumeAt(first, 0)
	return l.cursorAt(seq), ok && seq < l.reading.Updates
}

type leaps struct {
	returns  uint64        // how often the node has found itself behind on hearing a mark
	joinedAt time.Duration // of the newest link
}

// noteLeap counts a mark that shows the node to have been out of touch: one that is well ahead on a
// new link, or further on than one mark follows another.
func (l *replica) noteLeap(now time.Duration, packets uint64) {
	h := &l.history
	if leap := packets - l.mark.packets; leap > packet.BlockSize && now < h.joinedAt+latestPatience || leap > 2*backlog.ShortGap {
		h.returns++
		h.fetcher.Retry()
	}
}

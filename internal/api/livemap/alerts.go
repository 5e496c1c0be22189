package livemap

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	mostAlerts = 200
	// mostBoardBytes is room to remember some 50,000 alerts that are out of the panel, which history may bring again.
	mostBoardBytes = 12 << 20
	alertBytes     = 200
)

// Why an alert from a branch that the stream has left is not to be trusted.
const (
	unconfirmed = "unconfirmed" // it is to come again
	withdrawn   = "withdrawn"   // its post's key is revoked
	superseded  = "superseded"  // a later post has sent the same words, so it is out of the panel unless it comes again
)

// alert is an urgent update, which the page shows until somebody dismisses it.
type alert struct {
	// Key is the same for an alarm and its repeats, for an update and its recovered copy, and for a report that is sent again.
	Key  string `json:"key"`
	Text string `json:"text,omitzero"`
	mark
	tenure
	Carrier   place     `json:"carrier,omitzero"`
	Time      time.Time `json:"time,omitzero"`
	Feature   string    `json:"feature,omitzero"` // the key of the first that it draws
	Astray    string    `json:"astray,omitzero"`
	Dismissed bool      `json:"dismissed,omitzero"`
	// Owed is the cursor of one that the user has dismissed, until the node has acknowledged that.
	Owed    string  `json:"owed,omitzero"`
	Receipt receipt `json:"receipt,omitzero"`
	// Sender is empty for the post's own.
	Sender string `json:"sender,omitzero"`
	// Removal says that it cancels the order on its subject.
	Removal bool `json:"removal,omitzero"`
	// Dropped says that the panel had no room for it.
	Dropped bool   `json:"dropped,omitzero"`
	Alarm   *alarm `json:"alarm,omitzero"`
	// Replaced and Expired say how its tenure has ended.
	Replaced bool `json:"replaced,omitzero"`
	Expired  bool `json:"expired,omitzero"`
}

func (a alert) stands() bool { return !a.Dismissed && !a.Dropped && !a.Replaced && !a.Expired }

func (a alert) size() int { return alertBytes + len(a.Key) + len(a.Subject) + len(a.Text) }

// board has every alert that the map has read. Like the features, they do not depend on the order of reading.
type board struct {
	alerts   map[string]alert
	standing map[string]bool
	dropped  int
	bytes    int
	// cursor is that of the last update that it has an alert from.
	cursor  string
	version boardVersion
	// changed has the keys that are still to be saved. It is nil if all must be.
	changed map[string]bool

	mostStanding int
}

// boardVersion lets a saved map tell whether the saved alerts are those that go with it.
type boardVersion struct {
	Rewinds uint64 `json:"rewinds"`
	Changes uint64 `json:"changes"`
}

func newBoard() board {
	return board{alerts: map[string]alert{}, standing: map[string]bool{}, mostStanding: mostAlerts}
}

// panel is the alerts that stand, the newest first, and those of a branch last.
func (b *board) panel() []alert {
	panel := make([]alert, 0, len(b.standing))
	for key := range b.standing {
		panel = append(panel, b.alerts[key])
	}
	slices.SortFunc(panel, func(a, b alert) int {
		return cmp.Or(cmp.Compare(a.Astray, b.Astray), b.Place.compare(a.Place), cmp.Compare(a.Key, b.Key))
	})
	return panel
}

// raise takes an urgent update that is no alarm.
func (b *board) raise(fresh alert) {
	fresh.Key = cmp.Or(fresh.Key, fmt.Sprint(fresh.Place))
	b.supersede(fresh)
	if old, known := b.alerts[fresh.Key]; known {
		if old.Seq == fresh.Seq && old.Astray == "" {
			return
		}
		fresh.Dismissed, fresh.Owed = fresh.Dismissed || old.Dismissed && old.Astray != withdrawn && old.Astray != superseded, old.Owed
		fresh.Receipt = old.Receipt
	}
	b.show(fresh)
}

// supersede takes down a branch's copy of an order that was sent again. Under the same key, it will never be recovered.
func (b *board) supersede(fresh alert) {
	for key := range b.standing {
		if a := b.alerts[key]; a.Astray == unconfirmed && a.Text == fresh.Text && slices.Compare(a.Place[:2], fresh.Place[:2]) < 0 {
			a.Astray = superseded
			b.put(a.dismissed())
		}
	}
}

func (b *board) reach(cursor string) {
	if seqOf(cursor) > seqOf(b.cursor) {
		b.cursor = cursor
	}
}

// show makes room by dropping the last of the panel, which the page then owns up to.
func (b *board) show(a alert) {
	if b.put(a); len(b.standing) > b.mostStanding {
		last := b.panel()[b.mostStanding]
		last.Dropped = true
		b.put(last)
	}
	if b.bytes > mostBoardBytes {
		b.forgetOldest()
	}
}

func (b *board) put(a alert) {
	b.forget(a.Key)
	b.alerts[a.Key], b.bytes = a, b.bytes+a.size()
	if a.stands() {
		b.standing[a.Key] = true
	} else if a.Dropped && !a.Dismissed {
		b.dropped++
	}
	if b.version.Changes++; b.changed != nil {
		b.changed[a.Key] = true
	}
}

// forget is saved only if all the board is.
func (b *board) forget(key string) {
	if old, known := b.alerts[key]; known {
		delete(b.alerts, key)
		delete(b.standing, key)
		if b.bytes -= old.size(); old.Dropped && !old.Dismissed {
			b.dropped--
		}
	}
}

// forgetOldest first gives up the words that are kept only to be looked up. It errs towards showing an old alert again.
func (b *board) forgetOldest() {
	oldest := slices.SortedFunc(maps.Values(b.alerts), func(a, b alert) int { return cmp.Compare(a.Seq, b.Seq) })
	for _, a := range oldest {
		if b.bytes > mostBoardBytes*3/4 && (a.Dismissed || a.Dropped || a.Replaced) && a.Alarm == nil {
			a.Text, a.Feature = "", ""
			b.put(a)
		}
	}
	for _, a := range oldest {
		if b.bytes > mostBoardBytes*3/4 && !a.stands() {
			b.forget(a.Key)
		}
	}
	b.changed = nil
}

// dismiss leaves up an alert whose text has changed since the user saw it. The count of dropped ones goes with the last.
func (b *board) dismiss(seen map[string]string) {
	for key, text := range seen {
		if a := b.alerts[key]; b.standing[key] && a.Text == text {
			a.Owed = a.Place.cursor(b.cursor)
			b.put(a.dismissed())
		}
	}
	if len(b.standing) > 0 || b.dropped == 0 {
		return
	}
	for _, a := range slices.Collect(maps.Values(b.alerts)) {
		if !a.Dismissed {
			b.put(a.dismissed())
		}
	}
}

func (a alert) dismissed() alert {
	if a.Dismissed, a.Dropped = true, false; a.Alarm != nil {
		a.Alarm = a.Alarm.seen(a)
	}
	return a
}

// strand marks what the stream has left after a cursor. All of the stream must then be read again.
func (b *board) strand(shared string) {
	seq := seqOf(shared)
	b.cursor, b.changed = shared, nil
	b.version.Rewinds++
	for _, a := range slices.Collect(maps.Values(b.alerts)) {
		switch {
		case !a.stands() && !a.Dismissed: // there may be room for it now, or the branch may have ended it
			b.forget(a.Key)
		case a.Alarm != nil:
			b.strandAlarm(a, seq)
		case a.Seq > seq && a.Astray != superseded: // a dismissed one can still be looked up
			a.Astray = max(a.Astray, unconfirmed)
			b.put(a)
		}
	}
}

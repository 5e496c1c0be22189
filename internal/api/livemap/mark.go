package livemap

import (
	"cmp"
	"time"

	"tidecast"
	"tidecast/internal/api/backfill"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/packet"
)

// place is where an update was first accepted: its term's count and nonce, and its number there. Places are not in the order of time.
type place [3]uint64

func placeAt(c tidecast.Cursor) place { return place{uint64(c.Term.Count), c.Term.Nonce, c.Seq} }

// cursorOf is zero for text that is no cursor.
func cursorOf(text string) tidecast.Cursor {
	if text == "" {
		return tidecast.Cursor{}
	}
	cursor, _ := tidecast.ParseCursor(text)
	return cursor
}

func placeOf(cursor string) place { return placeAt(cursorOf(cursor)) }

func seqOf(cursor string) uint64 { return backfill.SeqOf(cursor) }

// cursor names no site.
func (p place) cursor() tidecast.Cursor {
	return tidecast.Cursor{Term: packet.Term{Count: uint32(p[0]), Nonce: p[1]}, Seq: p[2]}
}

// Name is that of an update which a release without names first accepted there.
func (p place) Name() tidecast.Name { return picture.NameOf(tidecast.Update{Cursor: p.cursor()}) }

// mark says which update an alert or a feature is from, as the page and the file of alerts have that. The zero mark is before all.
type mark struct {
	Seq   uint64         `json:"seq"`
	Place place          `json:"place"`
	Name  tidecast.Name  `json:"name,omitzero"`
	Stamp tidecast.Stamp `json:"stamp,omitzero"`
	// At is by the post's clock, and SentAt by a crew's, in milliseconds since 1970.
	At         int64 `json:"at,omitzero"`
	SentAt     int64 `json:"sent_at,omitzero"`
	Recovered  bool  `json:"recovered,omitzero"`
	Superseded bool  `json:"superseded,omitzero"`
	Unjudged   bool  `json:"unjudged,omitzero"`
	MayBeOlder bool  `json:"may_be_older,omitzero"`
	// Again is the number of a second copy, or 0.
	Again uint64 `json:"again,omitzero"`
	// Stranded says that the stream has left its branch, so that Seq means nothing.
	Stranded bool `json:"stranded,omitzero"`
	// Timing is when an event from ATAK was read by its bridge, and when it was sent by its sender's clock.
	Timing struct {
		Arrived int64 `json:"arrived,omitzero"`
		Sent    int64 `json:"sent,omitzero"`
	} `json:"timing,omitzero"`
}

// tenure says how long an alert or a feature lasts. The fields of a picture.Word have the same meanings.
type tenure struct {
	Subject  string    `json:"subject,omitzero"`
	Until    time.Time `json:"until,omitzero"`
	Shared   bool      `json:"shared,omitzero"`
	Cancels  bool      `json:"cancellation,omitzero"`
	Call     string    `json:"call,omitzero"`
	AllClear bool      `json:"all_clear,omitzero"`
	// Lingers says that it outlasts its subject's expiry.
	Lingers bool `json:"lingers,omitzero"`
}

func markOf(w *picture.Word) mark {
	m := mark{
		Seq: w.Cursor.Seq, Place: cmp.Or(placeAt(w.Place()), place{2: w.Cursor.Seq}), Name: w.Name, Stamp: w.Stamp, At: millis(w.Time), SentAt: millis(w.Sent),
		Recovered: w.Recovered, Superseded: w.Superseded && !w.Shared, Unjudged: w.Unjudged, MayBeOlder: w.MayBeOlder(), Stranded: w.Footing >= picture.Stranded,
	}
	if w.Again {
		m.Again = m.Seq
	}
	if w.Event != nil && w.Sender == "" {
		if m.Timing.Arrived = millis(cmp.Or(w.Arrived, w.Time)); w.Event.HasTime() {
			m.Timing.Sent = millis(w.Event.Time)
		}
	}
	return m
}

func tenureOf(w *picture.Word) tenure {
	if w.Sender != "" {
		return tenure{Call: w.Call, AllClear: w.AllClear}
	}
	return tenure{Subject: w.Subject, Until: w.Until(), Shared: w.Shared, Cancels: w.Removes, Lingers: w.Shared && w.Expires > 0}
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

func timeAt(millis int64) time.Time {
	if millis == 0 {
		return time.Time{}
	}
	return time.UnixMilli(millis).UTC()
}

// word undoes markOf. It says nothing, and has no term of its own if it was recovered.
func (m mark) word() *picture.Word {
	w := &picture.Word{Arrived: timeAt(m.Timing.Arrived)}
	w.Update = tidecast.Update{Name: m.Name, Time: timeAt(m.At), Sent: timeAt(m.SentAt), Recovered: m.Recovered, Superseded: m.Superseded, Unjudged: m.Unjudged, MayRepeat: m.MayBeOlder, Again: m.Again > 0}
	if w.Cursor = m.Place.cursor(); m.Recovered {
		w.Cursor, w.Origin = tidecast.Cursor{}, w.Cursor
	}
	if w.Cursor.Seq, w.Stamp, w.Name = m.Seq, m.Stamp, picture.NameOf(w.Update); m.Stranded {
		w.Footing = picture.Stranded
	} else if m.isHeard() {
		w.Footing = picture.Heard
	}
	return w
}

// isHeard is true of a report that has come only from tablet to tablet.
func (m mark) isHeard() bool { return m.Seq == 0 && !m.Name.IsZero() }

// Before reports that other is the later word on a thing that both are about.
func (m mark) Before(other mark) bool {
	if m.Seq == 0 || other.Seq == 0 {
		return m.Seq < other.Seq
	}
	return m.word().Before(other.word())
}

// compareInStream orders alerts that need not be about one thing.
func (m mark) compareInStream(other mark) int {
	switch {
	case m.isHeard() && other.isHeard():
		return cmp.Or(m.Stamp.Compare(other.Stamp), cmp.Compare(m.At, other.At))
	case m.isHeard():
		return 1
	case other.isHeard():
		return -1
	case m.isStraight() && other.isStraight() || m.Seq == 0 || other.Seq == 0:
		return cmp.Compare(m.Seq, other.Seq)
	case m.untimed().Before(other.untimed()):
		return -1
	case other.untimed().Before(m.untimed()):
		return 1
	}
	return 0
}

func (m mark) isStraight() bool { return !m.Recovered && !m.Stranded }

func (m mark) untimed() mark {
	m.Stamp, m.Timing.Arrived = tidecast.Stamp{}, 0
	return m
}

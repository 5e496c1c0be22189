package standing

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"math"
	"time"

	"tidecast"
	"tidecast/internal/api/cot"
	"tidecast/internal/base/packet"
)

// Place is where an update was first accepted: its term's count and nonce, and its number there. Places are not in the order of time.
type Place [3]uint64

func PlaceOf(c tidecast.Cursor) Place { return Place{uint64(c.Term.Count), c.Term.Nonce, c.Seq} }

// Cursor names no site.
func (p Place) Cursor() tidecast.Cursor {
	return tidecast.Cursor{Term: packet.Term{Count: uint32(p[0]), Nonce: p[1]}, Seq: p[2]}
}

// Name is that of an update which a release without names first accepted there.
func (p Place) Name() tidecast.Name {
	return packet.NameByPlace(packet.Origin{Term: p.Cursor().Term, Seq: p[2]})
}

// Mark says which update something on a screen is from, and is all that orders it among others. The zero Mark is before all.
type Mark struct {
	Seq   uint64        `json:"seq"`
	Place Place         `json:"place"`
	Name  tidecast.Name `json:"name,omitzero"`
	// At is by the post's clock, and SentAt by a crew's, in milliseconds since 1970.
	At     int64 `json:"at,omitzero"`
	SentAt int64 `json:"sent_at,omitzero"`
	// About is a checksum of the subject by which the post has judged it.
	About      uint32 `json:"about,omitzero"`
	Recovered  bool   `json:"recovered,omitzero"`
	Superseded bool   `json:"superseded,omitzero"`
	Unjudged   bool   `json:"unjudged,omitzero"`
	// Again is the number of a second copy, or 0. That is news to a crew, which has been shown an older update since the first.
	Again uint64 `json:"again,omitzero"`
	// Stranded says that the stream has left its branch, so that Seq means nothing.
	Stranded bool `json:"stranded,omitzero"`
	// Timing is that of an event from ATAK or a sensor's reading, which may have waited on its way into the stream.
	Timing cot.Timing `json:"timing,omitzero"`
}

// MarkOf leaves out what only the update's body can say: see Of.
func MarkOf(u tidecast.Update) Mark {
	m := Mark{Seq: u.Cursor.Seq, At: millis(u.Time), SentAt: millis(u.Sent), Recovered: u.Recovered, Unjudged: u.Unjudged}
	m.Place = cmp.Or(PlaceOf(u.Place()), Place{2: m.Seq}) // the first release recovered updates with no origin
	if m.Name = u.Name; m.Name.IsZero() {
		m.Name = m.Place.Name()
	}
	if u.Again {
		m.Again = m.Seq
	}
	if u.Subject != "" && u.Sender == "" && !isBridged(u.Subject) {
		m.About, m.Superseded = crc32.ChecksumIEEE([]byte(u.Subject))|1, u.Superseded
	}
	return m
}

// Key is the name, and tells a second copy from the first.
func (m Mark) Key() string {
	if m.Again == 0 {
		return m.Name.String()
	}
	return fmt.Sprint(m.Name, "-again-", m.Again)
}

func millis(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.UnixMilli()
}

// Strand is for an update whose branch the stream has left. It then ranks as its recovered copy is likely to.
func (m *Mark) Strand() { m.Stranded, m.Timing.Stranded = true, true }

// Before reports that other is the later word on a thing that both are about.
func (m Mark) Before(other Mark) bool { return m.Compare(other) < 0 }

func (m Mark) Compare(other Mark) int {
	byStream := -1
	switch {
	case m.Seq == 0 || other.Seq == 0:
		return cmp.Compare(m.Seq, other.Seq)
	case m.Seq == other.Seq && m.Stranded == other.Stranded:
		return 0
	case m.update(other).Replaces(other.update(m)):
		byStream = 1
	}
	return m.Timing.Compare(other.Timing, byStream)
}

// update has what Replaces needs to set it against another.
func (m Mark) update(against Mark) tidecast.Update {
	u := tidecast.Update{Cursor: m.Place.Cursor(), Origin: m.Place.Cursor(), Time: time.UnixMilli(m.At), Recovered: m.Recovered || m.Stranded, Superseded: m.Superseded}
	if u.Cursor.Seq, u.Unjudged = m.Seq, m.Unjudged || u.Recovered && (m.At == 0 || against.At == 0); m.Stranded {
		u.Cursor.Seq += math.MaxInt64
	} else if m.About != 0 && m.About == against.About {
		u.Subject = "the same"
	}
	return u
}

// queueTime is how much older than an SOS a position is let be, in case the crew's clock has been set back since.
const queueTime = time.Minute

// Moves reports that a crew's position is later than its call for help. The call passes positions that wait, so their numbers cannot say.
func (m Mark) Moves(call Mark) bool {
	sent := func(m Mark) int64 { return min(m.SentAt, cmp.Or(m.At, m.SentAt)) } // a clock that is ahead of the post's is wrong
	return sent(m) > sent(call) || m.Seq > call.Seq && (m.SentAt > call.SentAt || m.At-call.At > queueTime.Milliseconds())
}

// Prefers reports that of two later updates which give a unit no fix, only the first is of its own subject, and so says how long it stays.
func (m Mark) Prefers(held, next Mark) bool {
	return m.About != 0 && m.Before(held) && held.About == m.About && next.About != m.About
}

// Untimed ranks as the state does, which knows nothing of bridges' clocks.
func (m Mark) Untimed() Mark {
	m.Timing = cot.Timing{}
	return m
}

package livemap

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/api/cot"
	"tidecast/internal/api/geojson"
)

// place orders updates by when they were first accepted: by term, the term's nonce, and number.
// The zero place is before all others.
type place [3]uint64

// placeOf reads a cursor, which is "SEQ@SITE.TERM.NONCE" or a bare number. The parts that it lacks are 0.
func placeOf(cursor string) (p place) {
	seq, history, _ := strings.Cut(cursor, "@")
	_, term, _ := strings.Cut(history, ".")
	count, nonce, _ := strings.Cut(term, ".")
	p[0], _ = strconv.ParseUint(count, 10, 64)
	p[1], _ = strconv.ParseUint(nonce, 16, 64)
	p[2], _ = strconv.ParseUint(seq, 10, 64)
	return p
}

func (p place) compare(other place) int { return slices.Compare(p[:], other[:]) }

// mark says which update something on the map is from.
type mark struct {
	Seq   uint64 `json:"seq"`
	Place place  `json:"place"`
	// Timing is that of an event from ATAK or a sensor's reading, which may have waited on its way into the stream.
	Timing cot.Timing `json:"timing,omitzero"`
}

func markOf(u update, c content) mark {
	m := mark{Seq: u.Seq, Place: u.place()}
	if c.event != nil {
		m.Timing = c.event.Timing(u.Time, u.Recovered)
	} else if c.envelope != nil {
		m.Timing = c.envelope.Timing(u.Time)
	}
	return m
}

func (m mark) before(other mark) bool {
	return m.Timing.Compare(other.Timing, m.Place.compare(other.Place)) < 0
}

func seqOf(cursor string) uint64 { return placeOf(cursor)[2] }

// update is the data of one of the node's Server-Sent Events.
type update struct {
	Seq    uint64    `json:"seq"`
	Cursor string    `json:"cursor"`
	Text   string    `json:"text"`
	Bytes  []byte    `json:"base64,omitzero"` // in place of Text, if that is not UTF-8
	Urgent bool      `json:"urgent"`
	Sender string    `json:"sender,omitzero"`
	Time   time.Time `json:"time,omitzero"`
	Sent   time.Time `json:"sent,omitzero"`
	Part   bool      `json:"part,omitzero"` // of a file
	// Subject, Removed and Expires are its part in the state.
	Subject string  `json:"subject,omitzero"`
	Removed bool    `json:"removed,omitzero"`
	Expires float64 `json:"expires_s,omitzero"`
	// A recovered update comes late, from a stranded branch. Origin is the cursor that it had there.
	Recovered bool   `json:"recovered"`
	Origin    string `json:"origin"`
}

func (u update) place() place {
	if u.Recovered { // one with no origin is before all that have a term
		return placeOf(cmp.Or(u.Origin, strconv.FormatUint(u.Seq, 10)))
	}
	return placeOf(u.Cursor)
}

// carrier is the place of a recovered update's own cursor, and zero for any other.
func (u update) carrier() (p place) {
	if u.Recovered {
		p = placeOf(u.Cursor)
	}
	return p
}

func (u update) text() string { return u.Text + geojson.Legible(u.Bytes) }

// content has only words for a crew's report, which can then neither pass for an order nor move the post's markers.
func (u update) content() (c content, drawn bool) {
	switch {
	case u.Sender != "" && u.Urgent:
		return content{words: reportOf(u).words()}, true
	case u.Sender != "" || u.Part || strings.HasPrefix(u.Subject, "files/"):
		return c, true
	case u.Removed:
		return content{words: "CANCELLED: " + strconv.Quote(u.Subject) + " no longer stands."}, true
	}
	return contentOf(u.text())
}

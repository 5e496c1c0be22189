package main

import (
	"slices"
	"strconv"
	"strings"
	"time"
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

func (p place) before(other place) bool { return slices.Compare(p[:], other[:]) < 0 }

func seqOf(cursor string) uint64 { return placeOf(cursor)[2] }

// update is the data of one of the node's Server-Sent Events.
type update struct {
	Seq    uint64    `json:"seq"`
	Cursor string    `json:"cursor"`
	Text   string    `json:"text"`
	Urgent bool      `json:"urgent"`
	Time   time.Time `json:"time,omitzero"`
	// A recovered update comes late, from a stranded branch. Origin is the cursor that it had there.
	Recovered bool   `json:"recovered"`
	Origin    string `json:"origin"`
}

func (u update) place() place {
	if u.Recovered {
		return placeOf(u.Origin)
	}
	return placeOf(u.Cursor)
}

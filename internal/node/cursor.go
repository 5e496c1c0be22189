package node

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"

	"tidecast/internal/protocol/ledger"
)

// Cursor names the last update that a reader has seen, by site, term and number (its Seq field).
// The zero Cursor is before the first update. One with only Seq set trusts whatever history the
// node has, so it cannot notice another site or a stranded branch.
type Cursor ledger.Cursor

// Latest is after whatever the site has accepted so far. A reader from there gets only new updates,
// with no gap. A node with a backlog goes live for it at once, and fills in its history behind. One that
// hears no working post places the reader when it does.
var Latest = Cursor{Seq: math.MaxUint64}

const latestText = "latest"

// Compare orders cursors of one site from the oldest to the newest: by term, whose nonce orders two with one count, and then by number.
func (c Cursor) Compare(other Cursor) int {
	return cmp.Or(c.Term.Compare(other.Term), cmp.Compare(c.Seq, other.Seq))
}

// String gives the form that ParseCursor reads: "SEQ@SITE.TERM.NONCE", a bare number, or "latest".
func (c Cursor) String() string { return string(c.appendText(nil)) }

// AppendText appends the cursor's String form.
func (c Cursor) AppendText(text []byte) ([]byte, error) { return c.appendText(text), nil }

func (c Cursor) appendText(text []byte) []byte {
	if c == Latest {
		return append(text, latestText...)
	}
	text = strconv.AppendUint(text, c.Seq, 10)
	if c == (Cursor{Seq: c.Seq}) {
		return text
	}
	text = hex.AppendEncode(append(text, '@'), c.Site[:])
	text = strconv.AppendUint(append(text, '.'), uint64(c.Term.Count), 10)
	return strconv.AppendUint(append(text, '.'), c.Term.Nonce, 16)
}

// MarshalText gives the cursor's String form.
func (c Cursor) MarshalText() ([]byte, error) { return c.AppendText(nil) }

// UnmarshalText reads the cursor's String form.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	*c, err = ParseCursor(string(text))
	return err
}

// ParseCursor reads a cursor's String form.
func ParseCursor(text string) (Cursor, error) {
	if text == latestText {
		return Latest, nil
	}
	var c Cursor
	seq, history, whole := strings.Cut(text, "@")
	var seqErr, siteErr, countErr, nonceErr error
	c.Seq, seqErr = strconv.ParseUint(seq, 10, 64)
	if whole {
		site, term, _ := strings.Cut(history, ".")
		count, nonce, _ := strings.Cut(term, ".")
		if siteErr = hex.ErrLength; len(site) == hex.EncodedLen(len(c.Site)) {
			_, siteErr = hex.Decode(c.Site[:], []byte(site))
		}
		var wide uint64
		wide, countErr = strconv.ParseUint(count, 10, 32)
		c.Term.Count = uint32(wide)
		c.Term.Nonce, nonceErr = strconv.ParseUint(nonce, 16, 64)
	}
	if errors.Join(seqErr, siteErr, countErr, nonceErr) != nil {
		return Cursor{}, fmt.Errorf("%.100q is not a cursor: want a number or SEQ@SITE.TERM.NONCE", text)
	}
	return c, nil
}

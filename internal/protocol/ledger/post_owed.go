package ledger

import (
	"bytes"
	"slices"

	"tidecast/internal/protocol/ledger/stretch"
)

// owedRoom keeps the state small.
const owedRoom = 8 * stretch.Size

// noteOwed keeps on disk what is still to come back from branches, so that an export does not pass for the whole
// record. A claim ends when its holder leaves, but the debt does not.
func (p *post) noteOwed() {
	l, claims := p.l, p.l.shelf.Claims
	if len(l.state.Owed)+len(claims.Claimed) == 0 {
		return
	}
	owed := stretch.Decode(l.state.Owed)
	if p.rescuer.Stranded() > 0 {
		owed = stretch.Join(append(owed, claims.Claimed...))
	} else {
		owed = owed.Minus(claims.Claimed)
	}
	withheld := func(s stretch.Stretch) bool { return l.keys.Void(s.Branch) && !claims.Claimed.Covers(s) }
	owed = slices.DeleteFunc(l.View().Outside(owed.Minus(claims.Settled)), withheld)
	if encoded := owed.Encode(owedRoom); !bytes.Equal(encoded, l.state.Owed) {
		l.state.Owed = encoded
		l.saveState(nil)
	}
}

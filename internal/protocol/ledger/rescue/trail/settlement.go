package trail

import (
	"bytes"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// maxSettlements bounds what a node remembers. One that is forgotten only has its stretch claimed again.
const maxSettlements = 256

// Settlement is the post's word that a stretch need not be claimed any more. It is only a hint: it is not
// saved, it counts only in a history that includes the new copies, and it lets nobody delete anything.
type Settlement struct {
	message.Settlement
	raw []byte
}

// Settle takes a signed settlement, and passes it to those who claim any of its stretch.
func (t *Trail) Settle(raw []byte) {
	heard, _, ok := message.Decode[message.Settlement](raw)
	if !ok || !heard.Valid() || t.IsSettled(heard.Stretch) || !t.host.Shares(heard.Term, heard.Packets) || !t.host.SignedByPost(heard.Term, raw) {
		return
	}
	kept := slices.DeleteFunc(t.settlements, func(s *Settlement) bool { return heard.Covers(s.Stretch) })
	t.settlements = append(kept[max(0, len(kept)+1-maxSettlements):], &Settlement{heard, bytes.Clone(raw)})
	t.Review()
}

// Settlements lists those that count now. The caller must not keep the slice.
func (t *Trail) Settlements() []*Settlement { return t.settlements }

// IsSettled reports whether one settlement covers a claim. Two will not do: an update may lie across their seam.
func (t *Trail) IsSettled(claim stretch.Stretch) bool {
	return slices.ContainsFunc(t.settlements, func(s *Settlement) bool { return s.Covers(claim) })
}

func (t *Trail) tellSettlements(p *peer) {
	var told []*Settlement
	for _, s := range t.settlements {
		if !slices.Contains(p.settled, s) {
			if p.place.Term != t.place.Term || !slices.ContainsFunc(p.claim, s.Overlaps) {
				continue
			}
			t.tell(p, s.Stretch, s.raw, control.Now)
		}
		told = append(told, s)
	}
	p.settled = told
}

package claims

import (
	"bytes"
	"slices"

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
func (c *Claims) Settle(raw []byte) {
	heard, _, ok := message.Decode[message.Settlement](raw)
	if !ok || !heard.Valid() || c.IsSettled(heard.Stretch) || !c.node.Shares(heard.Term, heard.Packets) || !c.node.SignedByPost(heard.Term, raw) {
		return
	}
	kept := slices.DeleteFunc(c.settlements, func(s *Settlement) bool { return heard.Covers(s.Stretch) })
	c.settlements = append(kept[max(0, len(kept)+1-maxSettlements):], &Settlement{heard, bytes.Clone(raw)})
	c.Review()
}

// Settlements lists those that count now. The caller must not keep the slice.
func (c *Claims) Settlements() []*Settlement { return c.settlements }

// IsSettled reports whether one settlement covers a claim. Two will not do: an update may lie across their seam.
func (c *Claims) IsSettled(claim stretch.Stretch) bool {
	return slices.ContainsFunc(c.settlements, func(s *Settlement) bool { return s.Covers(claim) })
}

func (c *Claims) tellSettlements(p *peer) {
	var told []*Settlement
	for _, s := range c.settlements {
		if !slices.Contains(p.settled, s) {
			if p.round.Term != c.round.Term || !slices.ContainsFunc(p.claimed, s.Overlaps) {
				continue
			}
			c.tell(p, s.Stretch, s.raw)
		}
		told = append(told, s)
	}
	p.settled = told
}

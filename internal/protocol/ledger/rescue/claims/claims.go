// Package claims tells the post which stranded packets there are, so that it can fetch them, and tells their
// holders when it has published them again.
//
// Each node tells its neighbours all the claims that it has heard in the present round, so they flood, and
// outlast their holders. The post starts the next round with a settlement, which says what it has published. Then
// each holder that is still there claims whatever else it has. All of it is state on links, with no timer: a
// mesh that has nothing stranded, or has lost its post, says nothing.
package claims

import (
	"bytes"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// Room is what a claim or a settlement has left for its stretches.
const Room = control.MaxMessage - control.MaxRider

// Claims is one node's part.
type Claims struct {
	// Latest is the settlement that began the present round.
	Latest message.Settlement
	// Claimed is the longest stretches heard of in that round.
	Claimed stretch.Set
	// Settled is all that this node has heard to be settled in its term. It is only a hint: it is not saved,
	// and it lets nobody delete anything.
	Settled stretch.Set

	signed       []byte // Latest, as the post sent it
	stranded     func() stretch.Set
	signedByPost func(term packet.Term, raw []byte) bool
	outbox       control.Outbox
	peers        []*peer
}

// peer is the other end of a joined link.
type peer struct {
	port control.Port
	// claim and claimed are the latest that it said, perhaps for a term which this node is not in yet.
	claim   message.Claim
	claimed stretch.Set
	// told is the latest claim to it, with no serial, or nil.
	told   []byte
	serial uint32
}

// New returns the claims of a node that is in no term. stranded lists its own packets that are not in its history.
func New(stranded func() stretch.Set, signedByPost func(term packet.Term, raw []byte) bool, outbox control.Outbox) *Claims {
	return &Claims{stranded: stranded, signedByPost: signedByPost, outbox: outbox}
}

// Enter starts afresh in a term, whose history may lack what was settled in another.
func (c *Claims) Enter(term packet.Term) {
	c.Latest, c.Claimed, c.Settled = message.Settlement{Round: message.Round{Term: term}}, nil, nil
	c.Review()
}

// Joined says that a link is authenticated.
func (c *Claims) Joined(port control.Port) {
	c.peers = append(c.peers, &peer{port: port})
	c.Review()
}

// Left says that a joined link has ended.
func (c *Claims) Left(port control.Port) {
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool { return p.port == port })
}

// Heard takes a Claim from a joined link, and ignores anything else.
func (c *Claims) Heard(port control.Port, raw []byte) {
	from := c.peers[slices.IndexFunc(c.peers, func(p *peer) bool { return p.port == port })]
	if claim, tail, ok := message.Decode[message.Claim](raw); ok && claim.Serial > from.claim.Serial {
		from.claim, from.claimed = claim, stretch.Decode(tail)
		c.Review()
	}
}

// Settle takes a Settlement, and reports whether it was a true one that began a new round.
func (c *Claims) Settle(raw []byte) bool {
	heard, tail, ok := message.Decode[message.Settlement](raw)
	if !ok || heard.Term != c.Latest.Term || heard.Count <= c.Latest.Count || !c.signedByPost(heard.Term, raw) {
		return false
	}
	if heard.Damage != c.Latest.Damage {
		c.Settled = nil
	}
	c.Latest, c.signed = heard, bytes.Clone(raw)
	c.Claimed, c.Settled = nil, stretch.Join(append(stretch.Decode(tail), c.Settled...))
	c.Review()
	return true
}

// Own is what this node claims. It leaves out only whole runs, since an update may lie across any seam.
func (c *Claims) Own() stretch.Set { return slices.DeleteFunc(c.stranded(), c.Settled.Covers) }

// Review works out what is claimed again, and tells each peer what has changed for it.
func (c *Claims) Review() {
	round, all := c.Latest.Round, append(c.Own(), c.Claimed...)
	for _, p := range c.peers {
		if p.claim.Round == round {
			all = append(all, p.claimed...)
		}
	}
	tail := stretch.Join(all).Encode(Room)
	c.Claimed = stretch.Decode(tail)
	news := message.Encode(message.Claim{Round: round}, tail)
	for _, p := range c.peers {
		inTerm := p.claim.Serial > 0 && p.claim.Term == round.Term
		if inTerm && p.claim.Count < round.Count {
			c.outbox.Tell(p.port, uint64(message.KindSettlement), c.signed, control.Now)
		}
		// An empty claim shows the peer which round this node is in.
		if (len(tail) > 0 || inTerm) && !bytes.Equal(news, p.told) {
			p.told, p.serial = news, p.serial+1
			c.outbox.Tell(p.port, uint64(message.KindClaim), message.Encode(message.Claim{Serial: p.serial, Round: round}, tail), control.Now)
		}
	}
}

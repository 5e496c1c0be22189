// Package claims tells the post which stranded packets there are, so that it can fetch them, and tells their
// holders when it has published them again.
//
// Each node tells its neighbours all the claims that it has heard in the present round, so they flood. A claim
// outlasts its holder. When the post cannot find what was claimed it starts a new round, in which only those
// that are still there claim again. All of it is state on links, with no timer: a mesh that has nothing
// stranded, or has lost its post, says nothing.
package claims

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// claimRoom is what a message.Claim has left for its tail.
const claimRoom = control.MaxMessage - control.MaxRider

// Node is what Claims need of the node that they are in.
type Node interface {
	// Stranded lists the node's own packets that are not in its history.
	Stranded() []stretch.Stretch
	// SignedByPost checks a message against a term's key.
	SignedByPost(term packet.Term, raw []byte) bool
	// Shares reports whether the node's history includes the first packets of a term's.
	Shares(term packet.Term, packets uint64) bool
}

// Claims is one node's part.
type Claims struct {
	node   Node
	outbox control.Outbox
	// round is the newest heard of in the node's term. Round 0 has no signature.
	round message.Claim
	// claimed is the longest stretches heard of in it, less each that one settlement covers.
	claimed stretch.Set
	// settlements hold in the node's history. None covers another.
	settlements []*Settlement
	peers       []*peer
}

// peer is the other end of a joined link.
type peer struct {
	port control.Port
	// round and claimed are the latest that it said, perhaps for a term which this node is not in yet.
	round   message.Claim
	claimed stretch.Set
	// told is the latest message to it, with no serial, or nil.
	told   []byte
	serial uint32
	// settled lists the settlements that it was sent in this term.
	settled []*Settlement
}

// New returns the claims of a node that is in no term.
func New(node Node, outbox control.Outbox) *Claims { return &Claims{node: node, outbox: outbox} }

// Enter starts afresh in a term. Settlements that its history does not include no longer count.
func (c *Claims) Enter(term packet.Term) {
	c.round, c.claimed = message.Claim{Round: message.Round{Term: term}}, nil
	c.settlements = slices.DeleteFunc(c.settlements, func(s *Settlement) bool { return !c.node.Shares(s.Term, s.Packets) })
	for _, p := range c.peers {
		p.settled = nil
	}
	c.Review()
}

// Renew starts the next round. Only the post can sign it.
func (c *Claims) Renew(sign func(message.Fields) []byte) {
	next := message.Round{Term: c.round.Term, Count: c.round.Count + 1}
	signed := sign(next)
	c.round, c.claimed = message.Claim{Round: next, Signature: [ed25519.SignatureSize]byte(signed[len(signed)-ed25519.SignatureSize:])}, nil
	c.Review()
}

// Claimed is what some node has said that it holds, and is not known to be settled.
func (c *Claims) Claimed() stretch.Set { return c.claimed }

// Joined says that a link is authenticated.
func (c *Claims) Joined(port control.Port) {
	c.peers = append(c.peers, &peer{port: port})
	c.Review()
}

// Left says that a joined link has ended.
func (c *Claims) Left(port control.Port) {
	c.peers = slices.DeleteFunc(c.peers, func(p *peer) bool { return p.port == port })
}

// Heard takes a Claim or Settlement from a joined link, and ignores one that is malformed or forged.
func (c *Claims) Heard(port control.Port, raw []byte) {
	from := c.peers[slices.IndexFunc(c.peers, func(p *peer) bool { return p.port == port })]
	if round, tail, ok := message.Decode[message.Claim](raw); ok && round.Serial > from.round.Serial {
		if round.Term != from.round.Term {
			from.settled = nil
		}
		from.round, from.claimed = round, stretch.Decode(tail)
		c.Review()
	} else {
		c.Settle(raw)
	}
}

// Review works out what is claimed again, and tells each peer what has changed for it.
func (c *Claims) Review() {
	c.followRound()
	all := append(c.node.Stranded(), c.claimed...)
	for _, p := range c.peers {
		if p.round.Round == c.round.Round {
			all = append(all, p.claimed...)
		}
	}
	tail := stretch.Join(slices.DeleteFunc(all, c.IsSettled)).Encode(claimRoom)
	c.claimed = slices.DeleteFunc(stretch.Decode(tail), c.IsSettled)
	news := message.Encode(c.round, tail)
	for _, p := range c.peers {
		if (len(tail) > 0 || c.round.Count > 0) && !bytes.Equal(news, p.told) {
			round := c.round
			p.told, p.serial, round.Serial = news, p.serial+1, p.serial+1
			c.tell(p, stretch.Stretch{}, message.Encode(round, tail))
		}
		c.tellSettlements(p)
	}
}

// followRound goes on to the newest round that a peer can prove.
func (c *Claims) followRound() {
	for _, p := range c.peers {
		switch heard := p.round; {
		case heard.Term != c.round.Term || heard.Count <= c.round.Count:
		case c.node.SignedByPost(heard.Term, message.Encode(heard.Round, heard.Signature[:])):
			c.round, c.claimed = message.Claim{Round: heard.Round, Signature: heard.Signature}, nil
		default:
			p.round.Round = message.Round{}
		}
	}
}

// tell sends raw in place of any earlier message of the same kind about the same first packet.
func (c *Claims) tell(to *peer, about stretch.Stretch, raw []byte) {
	c.outbox.Tell(to.port, (about.Branch.Nonce+about.From)<<8|uint64(message.KindOf(raw)), raw, control.Now)
}

// Package trail brings the packets of stranded branches to the post, over all the ways that lead there.
//
// A node that has some and knows no way says that it is lost, and that floods. The post answers with a
// search, which floods back and gives each node a height: its hops from the post, then its number. Claims
// go down every link that leads lower, wants go up the links that claimed them, and pieces return the way
// that they were wanted. Heights only fall along a trail, so none has a loop. All of it is state on links,
// with no timer: a mesh that has nothing stranded, or has lost its post, says nothing.
package trail

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"math"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// claimRoom is what a message.Claim has left for its tail.
	claimRoom = control.MaxMessage - control.MaxRider
	// holderHops is the least height of a node with stranded packets. It puts holders above every node
	// that has a way round them, so that each link out of their island leads down, however far it is.
	holderHops = 1 << 15
)

// Host is the node that a Trail runs in.
type Host interface {
	// Stranded lists the node's own packets that are not in its history.
	Stranded() []stretch.Stretch
	// Packet returns one of them, or nil.
	Packet(branch packet.Term, n uint64) []byte
	// Fetched hands the post a packet that it wanted. It may be false, and is valid only during the call.
	Fetched(now time.Duration, branch packet.Term, n uint64, raw []byte)
	// SignedByPost checks a message against a term's key.
	SignedByPost(term packet.Term, raw []byte) bool
	// Shares reports whether the node's history includes the first packets of a term's.
	Shares(term packet.Term, packets uint64) bool
}

// Trail is one node's part.
type Trail struct {
	host   Host
	outbox control.Outbox
	id     site.ID
	// place is this node's own, in its own term. Hops is 0 at the post, and everywhere in round 0.
	place message.Claim
	// claim is what lies at or behind this node, less each stretch that one settlement covers.
	claim stretch.Set
	// settlements hold in the node's history. None covers another.
	settlements []*Settlement
	peers       []*peer
	wants       []want // oldest first
}

// peer is the other end of a joined link.
type peer struct {
	port control.Port
	id   site.ID
	// place and claim are the latest that it said, perhaps for a term which this node is not in yet.
	place message.Claim
	claim stretch.Set
	// told is the latest message to it, with no serial, or nil.
	told   []byte
	serial uint32
	// doubtedUntil is when a want that it failed to meet stops counting against it.
	doubtedUntil time.Duration
	// settled lists the settlements that it was sent in this term.
	settled []*Settlement
}

// New returns a trail in no term.
func New(id site.ID, host Host, outbox control.Outbox) *Trail {
	return &Trail{host: host, outbox: outbox, id: id}
}

// Enter starts afresh in a term. Settlements that its history does not include no longer count.
func (t *Trail) Enter(term packet.Term) {
	t.place, t.wants = message.Claim{Search: message.Search{Term: term}}, nil
	t.settlements = slices.DeleteFunc(t.settlements, func(s *Settlement) bool { return !t.host.Shares(s.Term, s.Packets) })
	for _, p := range t.peers {
		p.settled = nil
	}
	t.Review()
}

// NextSearch is the search that the post should sign and Start, if any node is lost.
func (t *Trail) NextSearch() (search message.Search, needed bool) {
	return message.Search{Term: t.place.Term, Round: t.place.Round + 1}, t.place.Lost
}

// Start floods a signed search from the post.
func (t *Trail) Start(signed []byte) {
	search, _, _ := message.Decode[message.Search](signed)
	t.place = message.Claim{Search: search, Signature: [ed25519.SignatureSize]byte(signed[len(signed)-ed25519.SignatureSize:])}
	t.Review()
}

// Claimed is what can be had from this node and those behind it, and is not known to be settled.
func (t *Trail) Claimed() stretch.Set { return t.claim }

// Joined says that a link is authenticated.
func (t *Trail) Joined(port control.Port, id site.ID) {
	t.peers = append(t.peers, &peer{port: port, id: id})
	t.Review()
}

// Left says that a joined link has ended.
func (t *Trail) Left(now time.Duration, port control.Port) {
	p := t.peerAt(port)
	t.peers = slices.DeleteFunc(t.peers, func(other *peer) bool { return other == p })
	t.Review()
	t.reroute(now, p)
}

func (t *Trail) peerAt(port control.Port) *peer {
	return t.peers[slices.IndexFunc(t.peers, func(p *peer) bool { return p.port == port })]
}

// Heard takes a message from a joined link, and ignores one that is malformed or forged.
func (t *Trail) Heard(now time.Duration, port control.Port, raw []byte) {
	from := t.peerAt(port)
	if place, tail, ok := message.Decode[message.Claim](raw); ok && place.Serial > from.place.Serial {
		if place.Term != from.place.Term {
			from.settled = nil
		}
		from.place, from.claim = place, stretch.Decode(tail)
		t.Review()
	} else if w, _, ok := message.Decode[message.Request](raw); ok {
		t.serve(now, from, stretch.Stretch{Branch: w.Branch, From: w.From, To: w.From + uint64(w.Count)})
	} else if piece, body, ok := message.Decode[message.Piece](raw); ok {
		t.heardPiece(now, from, piece, body)
	} else {
		t.Settle(raw)
	}
}

// slope is below 0 if a peer is nearer the post, above 0 if it is farther, and 0 if it is not in this round.
func (t *Trail) slope(p *peer) int {
	if t.place.Round == 0 || p.place.Search != t.place.Search {
		return 0
	}
	return cmp.Or(cmp.Compare(p.place.Hops, t.place.Hops), cmp.Compare(p.id, t.id))
}

// Review works out the node's place and claim again, and tells each peer what has changed for it.
func (t *Trail) Review() {
	claims := slices.DeleteFunc(t.host.Stranded(), t.IsSettled)
	t.followSearch(len(claims) > 0)
	led := t.place.Round > 0 && t.place.Hops == 0
	for _, p := range t.peers {
		if led = led || t.slope(p) < 0; t.slope(p) > 0 {
			claims = append(claims, p.claim...)
		}
		t.place.Lost = t.place.Lost || p.place.Lost && p.place.Search == t.place.Search
	}
	t.claim = stretch.Join(slices.DeleteFunc(claims, t.IsSettled))
	t.place.Lost = t.place.Lost || len(t.claim) > 0 && !led
	for _, p := range t.peers {
		t.tellPlace(p)
		t.tellSettlements(p)
	}
}

// followSearch takes the lowest place that any peer offers in the newest round. It never rises within one.
func (t *Trail) followSearch(holder bool) {
	for _, p := range t.peers {
		heard, hops := p.place, p.place.Hops+1
		if holder {
			hops = max(hops, holderHops)
		}
		switch {
		case heard.Term != t.place.Term || heard.Round < t.place.Round || heard.Hops == math.MaxUint16:
		case heard.Round == t.place.Round:
			t.place.Hops = min(t.place.Hops, hops)
		case t.host.SignedByPost(heard.Term, message.Encode(heard.Search, heard.Signature[:])):
			t.place = message.Claim{Search: heard.Search, Signature: heard.Signature, Hops: hops}
		default:
			p.place.Search = message.Search{}
		}
	}
}

func (t *Trail) tellPlace(p *peer) {
	if t.place.Round == 0 && !t.place.Lost {
		return
	}
	var claim []byte
	if t.slope(p) < 0 {
		claim = t.claim.Encode(claimRoom)
	}
	place := t.place
	if news := message.Encode(place, claim); !bytes.Equal(news, p.told) {
		p.told, p.serial = news, p.serial+1
		place.Serial = p.serial
		t.tell(p, stretch.Stretch{}, message.Encode(place, claim), control.Now)
	}
}

// tell sends raw in place of any earlier message of the same kind about the same first packet.
func (t *Trail) tell(to *peer, about stretch.Stretch, raw []byte, urgency control.Urgency) {
	t.outbox.Tell(to.port, (about.Branch.Nonce+about.From)<<8|uint64(message.KindOf(raw)), raw, urgency)
}

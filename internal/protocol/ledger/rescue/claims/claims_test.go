package claims

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

var (
	term, branch = packet.Term{Count: 2, Nonce: 22}, packet.Term{Count: 1, Nonce: 11}
	signature    = bytes.Repeat([]byte{7}, ed25519.SignatureSize)
)

func settlement(count uint32, signature []byte, settled ...stretch.Stretch) []byte {
	fields := message.Settlement{Round: message.Round{Term: term, Count: count}}
	return message.Encode(fields, append(stretch.Set(settled).Encode(Room), signature...))
}

func signedByPost(_ packet.Term, raw []byte) bool { return bytes.HasSuffix(raw, signature) }

// ring is nodes that each have a link to the next, on the port of its number. Node 0 is the post.
type ring struct {
	nodes []*node
	air   []func()
}

type node struct {
	*Claims
	ring *ring
	port control.Port
	held stretch.Set
}

func (*node) Waiting(control.Port) int { return 0 }

func (n *node) Tell(port control.Port, _ uint64, raw []byte, _ control.Urgency) {
	n.ring.air = append(n.ring.air, func() {
		n.ring.nodes[port].Heard(n.port, raw)
		n.ring.nodes[port].Settle(raw)
	})
}

func newRing() *ring {
	const size = 5
	r := new(ring)
	for i := range control.Port(size) {
		n := &node{ring: r, port: i}
		n.Claims = New(func() stretch.Set { return slices.Clone(n.held) }, signedByPost, n)
		n.Enter(term)
		n.Joined((i + 1) % size)
		n.Joined((i + size - 1) % size)
		r.nodes = append(r.nodes, n)
	}
	return r
}

func (r *ring) strand(node int, stretches ...stretch.Stretch) {
	r.nodes[node].held = stretches
	r.nodes[node].Review()
}

// expect delivers messages, the newest first, until the ring is quiet. The post must then know of just those claims.
func (r *ring) expect(t *testing.T, want ...stretch.Stretch) {
	t.Helper()
	for sent := 0; len(r.air) > 0; sent++ {
		if sent > 1000 {
			t.Fatal("the ring never falls quiet")
		}
		next := r.air[len(r.air)-1]
		r.air = r.air[:len(r.air)-1]
		next()
	}
	if got := r.nodes[0].Claimed; !slices.Equal(got, want) {
		t.Fatalf("the post has the claims %v, not %v", got, want)
	}
}

func part(from, to uint64) stretch.Stretch {
	return stretch.Stretch{Branch: branch, From: from, To: to}
}

func TestClaimsAddUpAndOutlastTheirHolderUntilTheNextRound(t *testing.T) {
	r := newRing()
	r.strand(2, part(0, 100))
	r.strand(3, part(64, 200), part(300, 400))
	r.expect(t, part(0, 200), part(300, 400))
	r.strand(3)
	r.expect(t, part(0, 200), part(300, 400))
	r.nodes[0].Settle(settlement(1, signature))
	r.expect(t, part(0, 100))
}

func TestOnlyThePostEndsAClaim(t *testing.T) {
	r := newRing()
	r.strand(2, part(0, 100))
	r.expect(t, part(0, 100))
	r.nodes[1].Settle(settlement(1, make([]byte, ed25519.SignatureSize), part(0, 100)))
	r.nodes[3].Heard(4, message.Encode(message.Claim{Serial: 99, Round: message.Round{Term: term, Count: 9}}, nil))
	if r.expect(t, part(0, 100)); r.nodes[1].Latest.Count != 0 || r.nodes[3].Latest.Count != 0 || len(r.nodes[1].Settled) > 0 {
		t.Fatal("a forgery was believed")
	}
	r.nodes[0].Settle(settlement(1, signature, part(0, 100)))
	if r.expect(t); !r.nodes[2].Settled.Covers(part(0, 100)) {
		t.Error("the holder has not heard")
	}
	r.strand(3, part(0, 64))
	if r.expect(t); !r.nodes[3].Settled.Covers(part(0, 64)) {
		t.Error("a holder that came late has not heard")
	}
	r.nodes[0].Settle(settlement(2, signature))
	r.expect(t) // holders remember
}

func TestAClaimCrossesNodesThatHaveForgottenTheRound(t *testing.T) {
	r := newRing()
	r.nodes[0].Settle(settlement(1, signature))
	r.strand(2, part(0, 10))
	r.expect(t, part(0, 10))
	for _, port := range []control.Port{1, 4} {
		n := r.nodes[port]
		n.Claims = New(n.stranded, signedByPost, n)
		n.Enter(term)
		for _, peer := range []control.Port{port - 1, (port + 1) % 5} {
			n.Joined(peer)
			r.nodes[peer].Left(port)
			r.nodes[peer].Joined(port)
		}
	}
	r.strand(2, part(0, 100))
	r.expect(t, part(0, 100))
}

func TestAClaimWaitsForANodeToEnterItsTerm(t *testing.T) {
	r, next := newRing(), packet.Term{Count: 3}
	r.nodes[1].Enter(next)
	r.strand(1, part(0, 100))
	r.expect(t)
	r.nodes[0].Enter(next)
	r.expect(t, part(0, 100))
}

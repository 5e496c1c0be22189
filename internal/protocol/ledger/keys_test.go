package ledger

import (
	"crypto/ed25519"
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/quorum"
)

// revokeAt does what `tidecast site revoke` does at a node that hears the post.
func (m *mesh) revokeAt(at, id int) {
	authority, _ := testSite(m.t, len(m.nodes))
	l := m.nodes[at].ledger
	member := m.nodes[id].identity.Member
	inventory := site.Inventory{Key: member.SignKey, Facts: l.keys.FactsBy(member.SignKey)}
	for _, statement := range append(authority.SignAll(l.Revocation(member)), authority.SignInventory(inventory)...) {
		must(m.t, l.Revoke(m.now, statement))
	}
	m.nodes[at].step()
}

// campsWithSpare has node 5 as a spare, and some updates everywhere.
func campsWithSpare(t *testing.T) (*mesh, *publisher) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	p := m.publisher('a')
	p.publish(20)
	m.settle(p)
	return m, p
}

func TestAnAppointmentIsOfNoUseToAnotherTablet(t *testing.T) {
	m, p := campsWithSpare(t)
	term := m.status(0).Term
	m.crash(4)
	m.nodes[4].identity.Post, m.nodes[4].identity.Roster = m.nodes[5].identity.Post, m.nodes[5].identity.Roster
	m.start(4)
	m.promote(4)
	m.run(time.Minute)
	p.publish(5)
	if m.status(0).Term != term || m.nodes[4].ledger.Leads() {
		t.Errorf("the post was disturbed\n%s", m)
	}
}

func TestARevokedSparePromotedOutOfReachFencesNobody(t *testing.T) {
	for name, island := range map[string][]int{"beside one tablet": {4, 5}, "with a quorum.Size": {3, 4, 5}} {
		t.Run(name, func(t *testing.T) {
			m, p := campsWithSpare(t)
			term := m.status(0).Term
			m.partition(island...)
			m.revokeAt(1, 5)
			m.promote(5)
			m.run(10 * time.Second)
			if len(island) > quorum.Size {
				if outcome := m.offer(5, 'x', 1, []byte("x from a thief")); outcome.Verdict != Accepted {
					t.Fatalf("%+v", outcome)
				}
				m.run(3 * time.Second)
			}
			p.publish(20)
			m.crash(5)
			m.partition()
			p.publish(20)
			m.settle(p) // which fails on any update that p did not publish
			m.powerLoss(1, 4)
			m.wipe(2)
			m.start(1, 2, 4)
			p.publish(20)
			m.run(time.Minute)
			m.settle(p)
			if m.status(0).Term != term {
				t.Errorf("the post was disturbed\n%s", m)
			}

			// The tablets that promised the void term still answer the post's next poll.
			m.wipe(0)
			m.start(0)
			p.publish(5)
			m.settle(p)
		})
	}
}

func TestAPostFencedByAVoidBallotResumesUnaided(t *testing.T) {
	m, p := campsWithSpare(t)
	m.partition(4, 5)
	m.promote(5)
	m.run(time.Second)
	m.crash(5)
	m.partition()
	m.awaitState(0, StateFenced)
	m.revokeAt(3, 5)
	p.publish(5)
	m.settle(p)
}

func TestRevokingThePostKeepsItsHistoryAndEndsItsTerm(t *testing.T) {
	m, p := campsWithSpare(t)
	m.partition(3, 4, 5)
	m.crash(0)
	m.start(0)
	p.publish(20)
	m.partition(4, 5)
	m.run(time.Second)
	m.partition(0, 1, 2)
	p.publish(20) // the revoking node knows of this term, but not of these updates
	m.revokeAt(3, 0)
	m.partition()
	m.await("the post to stand down", time.Minute, func() bool { return !m.nodes[0].ledger.Leads() })
	if err := m.nodes[0].ledger.Promote(m.now); !errors.Is(err, election.ErrRevoked) {
		t.Errorf("promoting it gave %v", err)
	}
	m.wipe(0, 3)
	m.start(3)
	m.run(time.Minute)
	m.promote(5)
	m.run(time.Minute)
	m.expectWithheld(1, kept{0, 20})
	must(t, m.rule(5, 0, true))
	m.settle(p)
	p.post = 5
	p.publish(20)
	if recovered := m.settle(p); recovered != 20 {
		t.Errorf("%d updates changed their numbers", recovered)
	}
}

func TestARevokedPostCannotOutbidTheNextByRestarting(t *testing.T) {
	m, p := campsWithSpare(t)
	m.makeSpare(2)
	m.partition(3, 4, 5)
	m.promote(2)
	m.promote(5) // into the same tenure
	m.awaitState(2, StateAccepting)
	m.awaitState(5, StateAccepting)
	m.partition()
	m.run(10 * time.Second)
	loser := 7 - int(m.status(1).Post)
	m.partition(loser, 4)
	m.revokeAt(1, loser)
	m.run(10 * time.Second)
	thief := m.nodes[loser]
	ballot := message.Ballot{Term: TermID{Count: 2 * tenureLength, Nonce: math.MaxUint64}, Holder: site.ID(loser)}
	m.nodes[4].ledger.Adopt(m.now, thief.ledger.notary.Sign(thief.identity.SignSecret, ballot, thief.identity.Post.Appointment))
	m.crash(loser)
	m.partition()
	m.run(10 * time.Second)
	p.post = 7 - loser
	p.publish(5)
	m.settle(p)
}

func TestARevokedKeyCannotTakeAnothersTerm(t *testing.T) {
	m, p := campsWithSpare(t)
	thief, live := m.nodes[5], m.nodes[0].ledger.term.Opening
	live.Holder = 5
	claim := thief.ledger.notary.Sign(thief.identity.SignSecret, live, thief.identity.Post.Appointment)
	m.revokeAt(0, 5)
	m.wipe(4, 5)
	m.start(4)
	m.nodes[4].ledger.Adopt(m.now, claim) // before it has heard anything true
	p.publish(5)
	m.settle(p)
}

func TestPromotionsOutOfReachUseUpNoTerms(t *testing.T) {
	m, p := campsWithSpare(t)
	m.partition(5)
	facts := len(m.nodes[0].ledger.facts.All())
	for i := range 4400 {
		if i%100 == 0 {
			m.crash(5)
			m.start(5)
		}
		m.promote(5)
		m.run(4 * syncTime)
	}
	m.partition()
	m.awaitState(5, StateAccepting)
	if count := m.status(5).Term.Count; count > (emptyTenures+1)*tenureLength {
		t.Errorf("the term is %d", count)
	}
	if grown := len(m.nodes[0].ledger.facts.All()) - facts; grown > 44+emptyTenures+1 {
		t.Errorf("every node must keep %d more facts", grown)
	}
	m.promote(0)
	p.publish(5)
	m.settle(p)
}

// The released version could leave such a ballot behind, and then wrapped round.
func TestPromotionWorksAfterABallotNearTheTop(t *testing.T) {
	m, p := campsWithSpare(t)
	spare := m.nodes[5]
	ballot := message.Ballot{Term: TermID{Count: 4_294_000_001, Nonce: 1}, Holder: 5}
	m.nodes[4].ledger.Adopt(m.now, spare.ledger.notary.Sign(spare.identity.SignSecret, ballot, spare.identity.Post.Appointment))
	m.awaitState(0, StateFenced)
	for _, id := range []int{0, 5, 0} {
		m.promote(id)
		p.post = id
		p.publish(5)
		m.settle(p)
	}
}

// twinOf enrols another tablet under a number that is taken, as an old copy of the site's folder would.
func twinOf(t *testing.T, id int) (*site.Authority, *site.Identity) {
	old, _ := testSite(t, id)
	twins, err := old.Enrol(rand.NewChaCha8([32]byte{2}), []string{"twin"})
	must(t, err)
	return old, twins[0]
}

func TestRevokingOneOfTwoWithOneNumberSparesTheOther(t *testing.T) {
	m := running(t, triangle)
	old, twin := twinOf(t, 2)
	post := m.nodes[0].ledger
	must(t, post.Revoke(m.now, old.Revoke(twin.ID)))
	if !post.keys.Shuns(&twin.Member) || post.keys.Shuns(&m.nodes[2].identity.Member) || post.keys.Revoked(2) {
		t.Error("the wrong one is revoked")
	}
	m.publisher('a').publish(5) // which takes node 2's receipts
}

func TestATabletWithAnothersNumberBearsNoWitnessInItsName(t *testing.T) {
	m := newMesh(t, 1, triangle)
	m.startAll()
	m.awaitState(0, StateAccepting)
	m.crash(2)
	_, m.nodes[2].identity = twinOf(t, 2)
	m.start(2)
	m.run(time.Second)
	if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict == Accepted {
		t.Error("a post that lost its log would not have waited for this witness")
	}
}

// sharedKeyMesh is a site as version 1 made it, with nodes 2 and 5 as spares.
func sharedKeyMesh(t *testing.T) (*mesh, ed25519.PublicKey) {
	m := newMesh(t, 1, twoCamps)
	secret := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, n := range m.nodes {
		n.identity.SharedKey = secret.Public().(ed25519.PublicKey)
	}
	for _, id := range []int{0, 2, 5} {
		m.nodes[id].identity.Post, m.nodes[id].identity.Roster = &site.Post{SharedSecret: secret}, m.nodes[0].identity.Roster
	}
	m.startAll()
	return m, m.nodes[0].identity.SharedKey
}

func TestTheSharedKeyIsRetiredUnderLoad(t *testing.T) {
	m, shared := sharedKeyMesh(t)
	authority, _ := testSite(t, len(m.nodes))
	p := m.publisher('a')
	p.publish(20)
	m.partition(3, 4, 5)
	m.crash(2)
	m.partition(4, 5)
	p.total += 200
	m.run(50 * time.Millisecond)
	at := m.nodes[1].ledger
	must(t, at.Revoke(m.now, authority.Sign(site.Revocation{ID: site.Nobody, Key: shared, Known: at.keys.KnownTerms(shared)})))
	m.run(time.Second)
	for _, id := range []int{0, 2} {
		must(t, at.Appoint(m.now, authority.Appoint(m.nodes[id].identity.Member)))
	}
	m.promote(5) // not appointed, and out of reach
	m.start(2)
	m.run(5 * time.Second)
	m.partition()
	m.settle(p)
	if key := at.keys.PostKey(m.status(1).Term); !key.Equal(m.nodes[0].identity.SignKey) {
		t.Errorf("the post does not sign with its own key\n%s", m)
	}
	if err := m.nodes[5].ledger.Promote(m.now); !errors.Is(err, election.ErrSharedKey) {
		t.Errorf("the shared key alone gave %v", err)
	}

	// The folders are still the old ones, so each post learns its appointment again from the mesh.
	m.wipe(0)
	m.start(0)
	p.publish(5)
	m.wipe(2)
	m.start(2)
	m.promote(2)
	p.post = 2
	p.publish(5)
	m.settle(p)
}

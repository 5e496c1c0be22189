package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/quorum"
)

// twoCliques has nodes 0 to 3 in the west, and 4 to 7 in the east.
var twoCliques = [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}, {4, 5}, {4, 6}, {4, 7}, {5, 6}, {5, 7}, {6, 7}, {2, 4}, {3, 5}}

// leadApart has a spare promoted, and accept that many updates.
func (m *mesh) leadApart(spare int, name byte, count uint64) *publisher {
	m.promote(spare)
	p := m.publisher(name)
	p.post = spare
	p.publish(count)
	m.run(time.Second)
	return p
}

// crewOnThief has spare 7 revoked in the west. In the east its thief leads and leaves, and the crew's spare 6 carries on from there.
func crewOnThief(t *testing.T) (m *mesh, west, thief, crew *publisher) {
	m = running(t, twoCliques)
	for _, id := range []int{1, 6, 7} {
		m.makeSpare(id)
	}
	west = m.publisher('a')
	west.publish(20)
	m.settle(west)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	thief = m.leadApart(7, 'x', 70)
	m.crash(7)
	return m, west, thief, m.leadApart(6, 'c', 30)
}

// settleWithout fails if the stream gains anything else in the next minute.
func (m *mesh) settleWithout(publishers ...*publisher) {
	m.t.Helper()
	m.run(time.Minute)
	m.settle(publishers...)
}

// expectNoneStranded needs no disk to take withheld updates for ones that a post has yet to publish again.
func (m *mesh) expectNoneStranded() {
	m.t.Helper()
	for id, n := range m.nodes {
		if n.ledger != nil && n.ledger.View().Stranded() > 0 {
			m.t.Errorf("node %d counts %d updates as stranded", id, n.ledger.View().Stranded())
		}
	}
}

func TestAPromotionOnTopOfAThiefsTermLetsNothingOfItIn(t *testing.T) {
	for _, away := range []bool{false, true} {
		t.Run(fmt.Sprint("the crew's post is off at the heal: ", away), func(t *testing.T) {
			m, west, thief, crew := crewOnThief(t)
			if away {
				m.crash(6)
			}
			m.partition()
			m.run(10 * time.Second)
			m.start(6)
			crew.publish(5)
			m.settleWithout(west, crew)
			m.expectWithheld(1, kept{7, 0})
			must(t, m.rule(6, 7, true))
			m.settle(west, crew, thief)
		})
	}
}

func TestTheRescueOfABranchPassesOverAThiefsPartOfIt(t *testing.T) {
	m, west, thief, crew := crewOnThief(t)
	for _, id := range []int{1, 0, 1} {
		m.promote(id)
		m.awaitState(id, StateAccepting)
		m.run(time.Second)
	}
	m.crash(6)
	m.partition()
	m.settleWithout(west, crew)
	m.expectWithheld(4, kept{7, 70})
	m.expectNoneStranded()
	must(t, m.rule(1, 7, true))
	m.settle(west, crew, thief)
}

func TestARulingOnOneMemberAdmitsNothingOfAnothers(t *testing.T) {
	m, west, _, crew := crewOnThief(t)
	m.crash(6)
	m.revokeAt(0, 6)
	m.partition()
	m.run(10 * time.Second)
	must(t, m.rule(0, 6, true))
	m.settleWithout(west, crew)
	m.expectWithheld(4, kept{7, 70})
}

func TestARulingAdmitsOnlyWhatWasKnownOfWhenItWasMade(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	crew := m.leadApart(7, 'c', 10)
	m.partition(5, 6, 7)
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, true))
	m.await("the crew's updates", time.Minute, func() bool { return m.status(0).Delivered == 10 })
	later := m.leadApart(7, 'x', 3)
	m.crash(7)
	m.partition()
	m.settleWithout(crew)
	m.expectWithheld(5, kept{7, 3})
	must(t, m.rule(0, 7, true))
	m.settle(crew, later)
}

func TestADismissalTakesBackARulingToPublish(t *testing.T) {
	m, west := campsWithSpare(t)
	m.acceptApart()
	m.revokeAt(0, 5)
	m.crash(5)
	m.partition()
	m.makeSpare(4)
	m.run(10 * time.Second)
	m.partition(3, 4)
	must(t, m.rule(4, 5, true))
	if r, _ := m.nodes[4].ledger.keys.RulingOn(m.nodes[4].ledger.keys.Suspects()[1].Term); r.Packets == 0 {
		t.Fatal("the ruling admits nothing")
	}
	must(t, m.rule(4, 5, false))
	m.partition()
	m.settleWithout(west)
}

// The post is stolen and revoked, and then started beside tablets that have not heard.
func TestWhatARevokedPostAcceptsAfterARestartIsWithheld(t *testing.T) {
	for _, unsure := range []bool{false, true} {
		m, p := campsWithSpare(t)
		m.partition(3, 4, 5)
		tail := m.publisher('y')
		tail.publish(10) // in the term that the others know, but beyond what they know of it
		m.crash(0)
		m.promote(5)
		m.awaitState(5, StateAccepting)
		authority, _ := testSite(t, len(m.nodes))
		at, key := m.nodes[5].ledger, m.nodes[0].identity.SignKey
		must(t, at.Revoke(m.now, authority.Sign(site.Revocation{Key: key, Known: at.keys.KnownTerms(key), Unsure: unsure})))
		m.start(0)
		thief := m.publisher('x')
		thief.publish(5)
		m.crash(0)
		m.partition()
		m.settleWithout(p)
		m.expectWithheld(1, kept{0, 15})
		must(t, m.rule(5, 0, true))
		m.settle(p, tail, thief)
	}
}

func TestAnUnsureRevocationLeavesATermThatTheSiteFollows(t *testing.T) {
	m, p := campsWithSpare(t)
	m.crash(0)
	m.start(0)
	p.publish(20)
	m.settle(p)
	m.crash(0)
	authority, _ := testSite(t, len(m.nodes))
	must(t, m.nodes[4].ledger.Revoke(m.now, authority.Revoke(0)))
	if recovered := m.settle(p, m.leadApart(5, 'b', 5)); recovered != 0 {
		t.Errorf("%d updates changed their numbers", recovered)
	}
	m.expectWithheld(5)
}

// The post never ran, so a thief's is the only history that there is.
func TestASiteWhoseEveryTermIsVoidStartsAfresh(t *testing.T) {
	m := newMesh(t, 1, twoCamps)
	m.start(1, 2, 3, 4, 5)
	m.makeSpare(5)
	m.makeSpare(2)
	m.leadApart(5, 'x', quorum.Size)
	m.crash(5)
	authority, _ := testSite(t, len(m.nodes))
	must(t, m.nodes[1].ledger.Revoke(m.now, authority.Sign(site.Revocation{ID: 5, Key: m.nodes[5].identity.SignKey})))
	m.run(10 * time.Second)
	m.powerLoss(3)
	m.start(3)
	m.settleWithout(m.leadApart(2, 'a', 5))
	m.expectWithheld(3, kept{5, quorum.Size})
}

func TestARulingOutlastsItsSignersRevocation(t *testing.T) {
	m, west, thief, crew := crewOnThief(t)
	m.partition()
	m.settleWithout(west, crew)
	must(t, m.rule(0, 7, true))
	m.settle(west, crew, thief)
	m.crash(0)
	m.revokeAt(6, 0)
	m.run(10 * time.Second)
	m.expectWithheld(6)
}

// The stolen device is got back, and is given another spare's keys beside its old log.
func TestASpareOnAThiefsDiskDoesNotVouchForTheThiefsTerm(t *testing.T) {
	for _, heard := range []bool{false, true} {
		m := running(t, twoCliques)
		m.makeSpare(6)
		m.makeSpare(7)
		west := m.publisher('a')
		west.publish(5)
		m.settle(west)
		m.crash(6)
		m.partition(4, 5, 7)
		m.leadApart(7, 'x', 10)
		if m.revokeAt(0, 7); heard {
			m.revokeAt(7, 7)
			m.run(time.Second)
		}
		m.crash(7)
		m.partition()
		m.nodes[6].disk = m.nodes[7].disk
		m.start(6)
		if m.settleWithout(west); !m.nodes[0].ledger.Leads() {
			t.Errorf("the post was disturbed\n%s", m)
		}
	}
}

// Nobody in the east has heard of the revocation, so the crew's post there recovers the thief's branch.
func TestAThiefsUpdatesStayOutThoughAnHonestPostHasRecoveredThem(t *testing.T) {
	for _, winner := range []int{6, 1} {
		m := running(t, twoCliques)
		for _, id := range []int{1, 6, 7} {
			m.makeSpare(id)
		}
		west := m.publisher('a')
		west.publish(20)
		m.settle(west)
		m.partition(4, 5, 6, 7)
		m.revokeAt(0, 7)
		m.crash(3, 6)
		thief := m.leadApart(7, 'x', 70)
		m.crash(4, 5, 7)
		m.start(6)
		m.promote(6)
		for range 2 { // its ballots reach nobody, and leave it ahead of the thief
			m.run(time.Second)
			m.restart(6)
		}
		m.run(time.Second)
		m.wipe(4, 5)
		m.nodes[4].reader, m.nodes[5].reader = reader{}, reader{}
		m.start(3, 4, 5)
		crew := m.leadApart(6, 'c', 30)
		m.start(7)
		m.await("the thief's updates in the east", time.Minute, func() bool { return m.status(4).Delivered == 120 })
		m.crash(7)
		for i := 0; winner == 1 && i < 5; i++ {
			m.promote(1 - i%2)
			m.awaitState(1-i%2, StateAccepting)
			m.run(time.Second)
		}
		m.partition()
		m.settleWithout(west, crew)
		m.expectNoneStranded()
		must(t, m.rule(1, 7, true))
		m.settle(west, crew, thief)
	}
}

func TestRepublishingWhatAWarningCountsLeavesDismissedUpdatesOut(t *testing.T) {
	m := running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	m.leadApart(7, 'x', 10)
	m.partition(5, 6, 7)
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, false))
	m.crash(7)
	m.start(7)
	crew := m.leadApart(7, 'c', 3)
	m.crash(7)
	m.partition()
	m.run(10 * time.Second)
	m.expectWithheld(5, kept{7, 3})
	must(t, m.rule(0, 7, true))
	m.settleWithout(crew)
}

func TestASpareOnAThiefsDiskDoesNotRecallTheThiefsPromotion(t *testing.T) {
	for _, heard := range []bool{false, true} {
		m := running(t, twoCliques)
		m.wallClock = func() time.Time { return time.Unix(1_800_000_000, 0).Add(m.now) }
		for _, id := range []int{1, 6, 7} {
			m.makeSpare(id)
		}
		m.crash(0, 6)
		m.leadApart(1, 'a', 5)
		m.run(10 * time.Second)
		m.partition(4, 5, 7)
		m.leadApart(7, 'x', 10)
		if m.revokeAt(1, 7); heard {
			authority, _ := testSite(t, len(m.nodes))
			must(t, m.nodes[7].ledger.Revoke(m.now, authority.Sign(m.nodes[1].ledger.Revocation(m.nodes[7].identity.Member))))
			m.nodes[7].step()
			m.run(time.Second)
		}
		m.crash(7)
		m.partition()
		m.run(time.Minute) // so that no call of the thief's is left
		m.nodes[6].disk = m.nodes[7].disk
		m.start(6)
		m.run(30 * time.Second)
		m.restart(1)
		if m.run(time.Minute); !m.nodes[1].ledger.Leads() {
			t.Errorf("had it heard of its revocation: %v; the post was deposed\n%s", heard, m)
		}
	}
}

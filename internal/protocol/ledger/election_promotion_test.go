package ledger

import (
	"testing"
	"time"
)

// threeCamps has node 0 by itself, a spare in each of two triangles, and node 7 in reach of both.
var threeCamps = [][2]int{{0, 1}, {0, 4}, {1, 2}, {1, 3}, {2, 3}, {3, 6}, {4, 5}, {4, 6}, {5, 6}, {2, 7}, {5, 7}}

func (m *mesh) trueClock() time.Time { return time.Unix(1e9, 0).Add(m.now) }

// promotedApart has node 1 promoted and restarted, so that its term is the higher, and later node 4.
func promotedApart(t *testing.T) *mesh {
	m := running(t, threeCamps)
	m.wallClock = m.trueClock
	m.makeSpare(1)
	m.makeSpare(4)
	m.publisher('a').publish(10)
	m.crash(0)
	m.partition(1, 2, 3)
	m.promote(1)
	m.awaitState(1, StateAccepting)
	m.restart(1)
	m.awaitState(1, StateAccepting)
	m.run(10 * time.Second)
	m.promote(4)
	if m.awaitState(4, StateAccepting); m.status(4).Term.After(m.status(1).Term) {
		t.Fatal("the later promotion would win by its term alone")
	}
	return m
}

func (m *mesh) expectPostAfterHeal(post, fenced int) {
	m.t.Helper()
	m.partition()
	m.run(30 * time.Second)
	m.expectState(post, StateAccepting)
	m.expectState(fenced, StateFenced)
}

// The winner's updates have the later places, and it keeps its term, so none of its own is numbered again.
func TestTheHighestTermWinsUntilTheOperatorSaysOtherwise(t *testing.T) {
	m := promotedApart(t)
	highest := m.status(1).Term
	if m.expectPostAfterHeal(1, 4); m.status(1).Term != highest {
		t.Errorf("the winner has left its term\n%s", m)
	}
	m.promote(4)
	m.expectPostAfterHeal(4, 1)
	m.awaitSureTerm(4)
}

// withClocksAndASpare is twoCamps, with node 5 for the spare.
func withClocksAndASpare(t *testing.T) *mesh {
	m := newMesh(t, 1, twoCamps)
	m.wallClock = m.trueClock
	m.startAll()
	m.makeSpare(5)
	m.awaitState(0, StateAccepting)
	return m
}

func TestAPromotionAtAPostThatIsOutOfReachStands(t *testing.T) {
	m := withClocksAndASpare(t)
	m.partition(0)
	m.promote(5)
	m.run(time.Minute)
	m.promote(0)
	m.expectPostAfterHeal(0, 5)
}

func TestAPostsOwnOldBallotsAreNoRival(t *testing.T) {
	m := running(t, triangle)
	for range 60 {
		m.crash(0)
		m.start(0)
		m.awaitState(0, StateAccepting)
	}
	facts := m.nodes[1].ledger.View().Facts()
	m.wipe(0)
	m.partition(0)
	m.start(0)
	for _, fact := range facts { // the oldest first, as over a slow link
		m.nodes[0].ledger.Adopt(m.now, fact)
		m.nodes[0].step()
		m.run(50 * time.Millisecond)
	}
	m.partition()
	m.awaitState(0, StateAccepting)
}

func TestARebuiltPostOpensAHigherTerm(t *testing.T) {
	for seed := range uint64(8) { // either may draw the higher nonce
		m := newMesh(t, seed, triangle)
		m.startAll()
		m.publisher('a').publish(1)
		m.wipe(0)
		m.start(0)
		if m.awaitState(0, StateAccepting); m.status(0).Term.Count != 2 {
			t.Errorf("seed %d: it opened term %v", seed, m.status(0).Term)
		}
	}
}

func TestAPostThatOpensOverAHoleDeliversPastItAtOnce(t *testing.T) {
	s := newStory(t, [][2]int{{0, 1}, {0, 2}, {1, 3}, {2, 3}}, 3)
	s.crash(3)
	s.publishAt(0, 310)
	s.run(3 * time.Second)
	s.crash(0, 1, 2)
	for n := range uint64(128) {
		s.rot(64+n, 1, 2)
	}
	s.start(1, 2, 3)
	s.promote(3)
	for !s.nodes[3].ledger.Leads() && s.now < time.Hour {
		s.run(s.events[0].at - s.now)
	}
	if delivered := s.status(3).Delivered; delivered != 310 {
		t.Errorf("it goes on after update %d", delivered)
	}
}

// promoteInTurn has node 1 take over as first does it, and later node 4. It reports whether the later has the later places.
func promoteInTurn(t *testing.T, first func(*mesh)) bool {
	m := running(t, threeCamps)
	m.wallClock = m.trueClock
	m.makeSpare(1)
	m.makeSpare(4)
	m.crash(0)
	m.partition(1, 2, 3)
	first(m)
	m.awaitState(1, StateAccepting)
	m.run(10 * time.Second)
	m.promote(4)
	m.awaitState(4, StateAccepting)
	return m.status(4).Term.After(m.status(1).Term)
}

func TestAWordThatIsRepeatedDoesNotOutrankALaterPromotion(t *testing.T) {
	if !promoteInTurn(t, func(m *mesh) {
		for _, pause := range []time.Duration{0, 2 * time.Second, 0} {
			m.promote(1)
			m.run(pause)
		}
	}) {
		t.Error("the earlier promotion has the later places")
	}
}

func TestTheLatestWordOrdersThePlaces(t *testing.T) {
	for _, latest := range []int{0, 1} { // a post that is cut off, and a spare whose first word found no tablets
		m := running(t, threeCamps)
		m.wallClock = m.trueClock
		m.makeSpare(1)
		m.makeSpare(4)
		if m.partition(latest); latest == 1 {
			m.promote(1)
		}
		m.run(10 * time.Second)
		m.promote(4)
		m.awaitState(4, StateAccepting)
		earlier := m.status(4).Term
		m.promote(latest)
		m.run(time.Second)
		if bid := m.nodes[latest].ledger.promise(); !bid.After(earlier) {
			t.Errorf("node %d was promoted last, and has term %v against %v", latest, bid, earlier)
		}
	}
}

func TestAPromotionAtAWorkingPostStandsThoughItsRivalIsOff(t *testing.T) {
	m := withClocksAndASpare(t)
	m.partition(3, 4, 5)
	m.promote(5)
	m.run(time.Minute)
	m.promote(0)
	m.run(time.Minute)
	m.crash(5)
	m.partition()
	if m.run(time.Minute); !m.nodes[0].ledger.Leads() {
		t.Errorf("it is fenced\n%s", m)
	}
}

func TestTheLaterValueStandsThoughTheEarlierPromotionWins(t *testing.T) {
	s := &story{mesh: promotedApart(t)}
	s.say(1, valueOf(1, 1, "road", "open"))
	s.run(time.Second)
	s.say(4, valueOf(2, 1, "road", "closed"))
	s.expectPostAfterHeal(1, 4)
	s.run(10 * time.Second)
	s.expectValue("road", "closed")
}

func TestTheLaterOfTwoPromotionsGetsTheRoleThoughTheEarlierHasRestarted(t *testing.T) {
	s := &story{mesh: promotedApart(t)}
	s.takeover = true
	for _, id := range []int{4, 1} {
		s.restart(id)
		s.awaitState(id, StateAccepting)
	}
	s.say(1, valueOf(1, 1, "road", "open"))
	s.run(time.Second)
	s.say(4, valueOf(2, 1, "road", "closed"))
	s.expectPostAfterHeal(4, 1)
	handedBack := s.status(4)
	if s.run(20 * time.Minute); !handedBack.Sure || handedBack.StandIn || s.status(4).Term != handedBack.Term {
		t.Errorf("it was forced, only stood in, or did not keep the role: %+v\n%s", handedBack, s.mesh)
	}
	s.expectValue("road", "closed")
}

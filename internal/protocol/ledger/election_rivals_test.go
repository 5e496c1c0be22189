package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// outrank promotes a spare, and restarts it until its term is higher than any that the old post's word and restart can give.
func (m *mesh) outrank(spare int) {
	m.promote(spare)
	for range 4 {
		m.awaitState(spare, StateAccepting)
		m.restart(spare)
	}
	m.awaitState(spare, StateAccepting)
}

func TestAPromotionYieldsToARivalThatHasWhatCameAfterIt(t *testing.T) {
	for _, opensATerm := range []bool{false, true} {
		m := running(t, twoCamps)
		var lost time.Duration
		m.wallClock = func() time.Time { return time.Unix(1e9, 0).Add(m.now - lost) }
		m.makeSpare(5)
		m.restart(0)
		m.awaitState(0, StateAccepting)
		m.promote(0)
		if m.run(time.Second); opensATerm {
			m.restart(0)
			m.awaitState(0, StateAccepting)
		} else {
			m.publisher('a').publish(1)
		}
		m.run(3 * time.Second)
		m.crash(0)
		off := m.now
		m.outrank(5)
		m.run(50 * time.Second)
		lost = m.now - off // its clock stood still, so its word looks the younger
		m.start(0)
		m.expectPostAfterHeal(5, 0)
	}
}

// restartWithClockReset has a post come back unable to tell how old its promotion is.
func (m *mesh) restartWithClockReset(post int) {
	m.awaitState(post, StateAccepting)
	m.wallClock = func() time.Time { return time.Unix(0, 0).Add(m.now) }
	m.restart(post)
	m.awaitState(post, StateAccepting)
}

func TestAResetClockCostsNothingToAPostThatHasWhatCameAfterTheOtherPromotion(t *testing.T) {
	m := running(t, twoCamps)
	m.wallClock = m.trueClock
	m.makeSpare(5)
	m.restart(5)
	m.promote(0)
	m.publisher('a').publish(10)
	m.run(3 * time.Second)
	m.partition(0)
	m.promote(5)
	m.restartWithClockReset(5)
	m.expectPostAfterHeal(5, 0)
}

func TestAPromotionThatGaveWayToAThiefsCountsAgainOnceHeIsRevoked(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		m := running(t, twoCliques)
		m.wallClock = m.trueClock
		for _, id := range []int{1, 6, 7} {
			m.makeSpare(id)
		}
		m.crash(0)
		m.restart(1, 6, 7)
		m.partition(4, 5, 6, 7)
		for _, id := range []int{1, 6, 7} {
			m.promote(id)
			m.awaitState(id, StateAccepting)
			m.run(10 * time.Second)
		}
		if m.crash(7); restarts {
			m.restart(6)
		}
		m.revokeAt(1, 7)
		for _, fact := range m.nodes[1].ledger.facts.All() {
			if message.KindOf(fact) == message.KindRevocation {
				m.nodes[6].ledger.Adopt(m.now, fact)
			}
		}
		m.nodes[6].step()
		m.awaitState(6, StateAccepting)
		m.expectPostAfterHeal(6, 1)
	}
}

package ledger

import (
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// upgradedWithHoldersOff has revoked spare 7 accept 10 updates and then 5 more. Node 4 has only the first, and nodes 5 and 6 stay off after the upgrade.
// With byRevocation, only the revocation shows the earlier release, as at a post that was off until then.
func upgradedWithHoldersOff(t *testing.T, inTwoTerms, byRevocation bool) (m *mesh, first, second *publisher) {
	m = running(t, twoCliques)
	m.makeSpare(7)
	m.partition(4, 5, 6, 7)
	if byRevocation {
		m.revokeAsOfOld(7, 0, 0, 1, 2, 3)
		m.start(0, 1, 2, 3)
	} else {
		m.revokeAt(0, 7)
	}
	first = m.leadApart(7, 'c', 10)
	m.run(3 * time.Second)
	m.crash(4)
	if inTwoTerms {
		m.restart(7)
		m.awaitState(7, StateAccepting)
	}
	second = m.publisher('d')
	second.post = 7
	second.publish(5)
	m.run(3 * time.Second)
	m.crash(7)
	m.partition(5, 6)
	for _, fact := range m.nodes[5].ledger.facts.All() {
		m.nodes[0].ledger.Adopt(m.now, fact)
	}
	m.start(4)
	m.run(10 * time.Second)
	m.crash(5, 6)
	m.partition()
	for _, n := range m.nodes[:5] { // as an earlier release saved it
		n.ledger.state.Marks, n.ledger.state.KeepsMarks = nil, byRevocation
		n.ledger.saveState(nil)
	}
	m.nightOff(0)
	m.run(10 * time.Second)
	return m, first, second
}

func TestARulingAfterAnUpgradeEndsNoWarningUntilEveryTabletHasAnswered(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct{ inTwoTerms, byRevocation bool }{{true, false}, {false, false}, {true, true}} {
		m, first, second := upgradedWithHoldersOff(t, c.inTwoTerms, c.byRevocation)
		must(t, m.rule(0, 7, true))
		m.await("the first updates", time.Minute, func() bool { return m.status(0).Delivered == 10 })
		m.run(time.Minute)
		m.expectWithheld(0, kept{7, 0})
		m.nightOff(0)
		m.expectWithheld(0, kept{7, 0})

		m.start(5, 6)
		m.run(20 * time.Second)
		m.expectWithheld(0, kept{7, 0})
		must(t, m.rule(0, 7, true))
		m.settleWithout(first, second)
		m.expectWithheld(0)
		m.nightOff(0, 5, 6)
		m.expectWithheld(0)
	}
}

func TestADismissalEndsAWarningThatWaitsForTabletsAfterAnUpgrade(t *testing.T) {
	m, _, _ := upgradedWithHoldersOff(t, true, false)
	must(t, m.rule(0, 7, true))
	m.run(time.Minute)
	must(t, m.rule(0, 7, false))
	m.expectWithheld(0)
}

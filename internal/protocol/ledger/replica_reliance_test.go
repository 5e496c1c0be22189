package ledger

import (
	"testing"
	"time"
)

// dismissedInTheEast has the updates of spare 7's thief dismissed, and held in the east. Nodes 5 and 6 are spares there.
func dismissedInTheEast(t *testing.T) (m *mesh, thief *publisher) {
	m = running(t, twoCliques)
	for _, id := range []int{5, 6, 7} {
		m.makeSpare(id)
	}
	m.partition(4, 5, 6, 7)
	m.revokeAt(0, 7)
	thief = m.leadApart(7, 'x', 10)
	m.crash(7)
	m.partition()
	m.run(10 * time.Second)
	must(t, m.rule(0, 7, false))
	m.run(time.Second)
	return m, thief
}

func TestWhatAnHonestPostRecoversOnAThiefsRulingStaysOut(t *testing.T) {
	m, _ := dismissedInTheEast(t)
	m.partition(2, 4, 5, 6)
	crew := m.leadApart(6, 'c', 10)
	m.revokeAt(0, 5)
	must(t, m.rule(5, 7, true))
	m.await("the thief's updates in the east", time.Minute, func() bool { return m.status(4).Delivered == 20 })
	m.crash(5)
	m.partition()
	m.settleWithout(crew)
}

func TestATermOutlastsTheSpareOnWhoseRulingItRests(t *testing.T) {
	m, admitted := dismissedInTheEast(t)
	must(t, m.rule(5, 7, true))
	m.run(10 * time.Second)
	m.settle(admitted)
	must(t, m.rule(5, 7, false))
	m.run(time.Second)
	m.crash(5)
	term := m.status(0).Term
	m.revokeAt(0, 5)
	if m.settleWithout(admitted); m.status(0).Term != term {
		t.Errorf("the post's term is undone\n%s", m)
	}
}

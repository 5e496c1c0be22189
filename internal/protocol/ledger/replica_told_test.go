package ledger

import (
	"slices"
	"testing"
	"time"
)

// tell waits as a reader of bare numbers does for the node's last update, and returns how long that took.
func (m *mesh) tell(id int) time.Duration {
	m.t.Helper()
	began, l := m.now, m.nodes[id].ledger
	last := l.Newest()
	m.await("leave to tell it", time.Minute, func() bool {
		may, _ := l.MayTell(m.now, last, func() {})
		return may
	})
	return m.now - began
}

func TestATabletThatLosesPowerAndChangesSidesKnowsTheNumbersThatItTold(t *testing.T) {
	m := running(t, append(slices.Clone(twoCamps), [2]int{1, 6}, [2]int{3, 6}))
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(5 * time.Second)
	m.partition(0, 1, 2, 6)
	m.promote(5)
	east.post = 5
	east.publish(40)
	west.publish(20)
	m.await("the branch", time.Second, func() bool { return m.status(6).Delivered == 30 })
	m.tell(6)
	m.nodes[6].reader.paused = true
	for range 2 { // it must still know when it has told the winner's numbers too
		m.powerLoss(6)
		m.partition(0, 1, 2)
		m.start(6)
		m.await("the winner's updates", time.Minute, func() bool { return m.status(6).Delivered == 50 })
		m.expectSentBack(30, 10, false, 6)
		m.expectServed(10, 6)
		m.expectServed(31, 6)
		m.tell(6)
	}
}

func TestAPowerCutMakesNoBranchOfTheNumbersThatWereTold(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.publish(10)
	m.await("the updates", time.Second, func() bool { return m.status(1).Delivered == 10 })
	m.tell(1)
	m.powerLoss(0, 1, 2)
	m.startAll()
	p.publish(10)
	m.run(5 * time.Second)
	for number := range uint64(20) {
		m.expectServed(number, 1)
	}
}

func TestAReaderOfBareNumbersWaitsOnlyForADiskThatWorks(t *testing.T) {
	for name, trial := range map[string]struct {
		spoil func(*mesh)
		most  time.Duration
	}{
		"sound":   {func(*mesh) {}, toldGap},
		"hung":    {func(m *mesh) { m.nodes[3].busyTill = m.now + time.Hour }, toldPatience + hop},
		"failing": {func(m *mesh) { m.failSyncs(3, stateName) }, toldGap},
	} {
		m := running(t, append(slices.Clone(triangle), [2]int{1, 3}))
		m.run(5 * time.Second)
		trial.spoil(m)
		p, waited := m.publisher('a'), time.Duration(0)
		for round := range uint64(3) {
			p.publish(1)
			m.run(time.Second)
			if m.status(3).Delivered != round+1 {
				t.Fatalf("%s: the tablet is behind\n%s", name, m)
			}
			if waited += m.tell(3); m.tell(3) > 0 {
				t.Errorf("%s: it waits twice for one update", name)
			}
		}
		if waited == 0 || waited > trial.most {
			t.Errorf("%s: it has waited for %v", name, waited)
		}
	}
}

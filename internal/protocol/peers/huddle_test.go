package peers

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// lossyCorridor has two gateways that spend their slots on each other. Swaps stall at 434, and the checker's search finds 547.
func lossyCorridor(t *testing.T, load, events string) *mesh {
	return newMesh(t, fmt.Sprintf("{seed: 102, nodes: 80, layout: {kind: corridor}, radio: {loss: 0.2}, duration: 1h, load: [{pps: %s}], events: [%s]}", load, events))
}

func TestAHuddleWidensACutThatNoSwapCan(t *testing.T) {
	m := lossyCorridor(t, "max", "")
	m.expect(55, 540)
	m.expectCalm(120)
}

// Each figure is what the checker's search finds from nothing, knowing the whole site.
func TestALongCorridorBeatsTheCheckersLinksAndThenRests(t *testing.T) {
	longtest.Only(t)
	for seed, found := range map[int]float64{1: 720, 2: 1040, 41: 913, 7712: 939} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			m := newMesh(t, fmt.Sprintf("{seed: %d, nodes: 600, layout: {kind: corridor, width: 24000, height: 300}, duration: 1h, load: [{pps: max}],"+
				" radio: {loss: 0.01, jitter: 2ms, rate_by_range: [[120, 400], [600, 40]]}}", seed))
			m.expect(55, found)
			m.expectCalm(80)
		})
	}
}

func TestNobodyHuddlesWhileTheLoadFits(t *testing.T) {
	m := lossyCorridor(t, "100", "")
	if m.expect(60, 100); m.huddled > 0 {
		t.Errorf("%d messages were told for huddles", m.huddled)
	}
}

func TestAmongNodesOfAnEarlierReleaseTheLinksAreNoWorse(t *testing.T) {
	longtest.Middling(t)
	for _, every := range []int{1, 2, 3, 10} {
		t.Run(fmt.Sprint("one in ", every), func(t *testing.T) {
			t.Parallel()
			m := lossyCorridor(t, "max", "")
			for i, n := range m.nodes {
				n.earlier = i%every == 0
			}
			m.expect(60, 430)
			m.expectCalm(90)
		})
	}
}

// caller runs on until a node has called a huddle, and has answers from many.
func (m *mesh) caller(after float64) *node {
	for at := after; at < 60; at += 0.05 {
		m.runTo(at)
		for _, n := range m.nodes[1:] {
			if h := &n.chooser.huddle; h.via == control.Here && h.awaitsPlan(m.now, h.topic) && len(h.answers) > 10 {
				return n
			}
		}
	}
	m.t.Fatal("nobody called a huddle")
	return nil
}

func TestAHuddleWhoseCallerGivesUpHoldsNobody(t *testing.T) {
	m := lossyCorridor(t, "max", "")
	m.caller(5).chooser.huddle.boundTo = 0
	m.expect(60, 540)
}

// The rogue asks a neighbour again and again to give up a link, for one that it cannot make.
func TestFalsePlansCostANodeOnlyAFewLinks(t *testing.T) {
	m := lossyCorridor(t, "max", "")
	m.runTo(60)
	c, obeyed := m.nodes[40].chooser, 0
	for count := range uint64(20) {
		from, given, about := c.slots[0], c.slots[len(c.slots)-1], topic{9999, count}
		c.heardCall(m.now, from.port, call{topic: about})
		c.heardPlan(m.now, from.port, rewiring{about, [][2]site.ID{{40, given.id}}, [][2]site.ID{{40, 9999}}})
		if c.slotOf(given.addr) == nil {
			obeyed++
		}
		m.runTo((m.now + 5*time.Second).Seconds())
	}
	if obeyed == 0 || obeyed > 7 || m.stream.detached > 0 {
		t.Errorf("it gave up %d links, and %d tablets are detached", obeyed, m.stream.detached)
	}
}

// The load passes the cut long after the last change, and by too little to count as a surge.
func TestHuddlesStartWhenALoadCreepsPastTheCut(t *testing.T) {
	longtest.Middling(t)
	m := newMesh(t, "{seed: 1, nodes: 200, layout: {kind: corridor, width: 8000, height: 300}, duration: 1h, load: [{pps: 50}],"+
		" radio: {loss: 0.01, rate_by_range: [[120, 400], [600, 40]]}}")
	for second := 30.0; second < 110; second++ {
		m.runTo(second)
		m.scenario.Load[0].PPS *= 1.045
	}
	m.expect(125, 1090)
}

// Two crews are joined by one link. A huddle in the large one would fill up with its own members.
func TestADenseCrewLeavesItsCrossingsToSwaps(t *testing.T) {
	longtest.Only(t)
	m := newMesh(t, "{seed: 502, nodes: 300, layout: {kind: crews}, duration: 1h, load: [{pps: max}], radio: {loss: 0.01, jitter: 2ms, rate_by_range: [[120, 400], [600, 40]]}}")
	m.expect(55, 185)
}

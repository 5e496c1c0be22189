package overview_test

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

// stale runs until that second, and returns a node's staleness in seconds.
func (m mesh) stale(second, index int) (float64, bool) {
	m.t.Helper()
	m.runTo(second)
	node, now := m.Node(index)
	stale, _ := node.Stale(now)
	return stale.Age.Seconds(), stale.Known
}

func (m mesh) wantFresh(from, to int) {
	m.t.Helper()
	for second := from; second <= to; second++ {
		for index := range m.roster {
			if stale, known := m.stale(second, index); stale >= 5 || !known {
				m.t.Fatalf("at %d s node %d is %.1f s stale (known: %v)", second, index, stale, known)
			}
		}
	}
}

func TestAHealthyMeshIsFreshIdleOrBusy(t *testing.T) {
	longtest.Only(t)
	simulate(t, `{duration: 80s, nodes: 40, layout: {kind: corridor}, radio: {loss: 0.1},
	  load: [{at: 0s, pps: 0}, {at: 40s, pps: 30}, {at: 55s, pps: 0}]}`, sim.Options{}).wantFresh(25, 80)
}

func TestTheFarEndOfALongLossyChainIsFreshWhileIdle(t *testing.T) {
	longtest.Only(t)
	var links []string
	for i := range 79 {
		links = append(links, fmt.Sprintf("[%d,%d,200]", i, i+1))
	}
	simulate(t, "{duration: 150s, nodes: 80, radio: {loss: 0.05}, load: [{at: 0s, pps: 0}], links: ["+strings.Join(links, ",")+"]}", sim.Options{}).wantFresh(60, 150)
}

func TestStalenessGrowsWhileThePostIsUnheard(t *testing.T) {
	m := simulate(t, "{duration: 130s, "+crews+`load: [{at: 0s, pps: 20}, {at: 15s, pps: 0}], events: [{at: 20s, do: crash, nodes: [0]},
	  {at: 40s, do: crash, nodes: [7]}, {at: 45s, do: restart, nodes: [7]}, {at: 100s, do: restart, nodes: [0]}]}`, sim.Options{})
	m.wantFresh(10, 19)
	if stale, known := m.stale(95, 5); stale < 70 || stale > 77 || !known {
		t.Errorf("75 s after the post died, a tablet with neighbours is %.1f s stale (known: %v)", stale, known)
	}
	if stale, known := m.stale(95, 7); stale < 49 || known {
		t.Errorf("a tablet that started among them 50 s ago is %.1f s stale (known: %v)", stale, known)
	}
	m.wantFresh(115, 125)
}

func TestATabletThatHearsThePostButLagsIsStale(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, `{duration: 60s, nodes: 5, links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [3,4,40]],
	  load: [{at: 0s, pps: 200}]}`, sim.Options{MinRate: 100})
	if stale, _ := m.stale(50, 4); stale < 20 {
		t.Errorf("a tablet that gets under half of the stream is %.1f s stale after 50 s", stale)
	}
}

// The simulator itself fails a node that claims to have been current since the order.
func TestAFarTabletThatLacksAnOrderDoesNotClaimToHaveBeenCurrentSince(t *testing.T) {
	longtest.Only(t)
	m := line(t, 101, roughRadio+`load: [{at: 0s, pps: 0}, {at: 50s, pps: 1}, {at: 52s, pps: 0}], events: [{at: 50s, do: partition, nodes: [0, 1, 2]}]`)
	m.wantFresh(45, 50)
	for second := 54; second < 70; second++ {
		if stale, _ := m.stale(second, 100); m.Accepted() == 0 || stale < float64(second-50) {
			t.Fatalf("%d s after the line broke, and after %d orders, its end is %.1f s stale", second-50, m.Accepted(), stale)
		}
	}
}

func TestFramesThatWaitedForAFrozenTabletDoNotMakeItFresh(t *testing.T) {
	m := simulate(t, "{duration: 60s, "+tail+`load: [{at: 0s, pps: 5}],
	  events: [{at: 20s, do: pause, nodes: [3]}, {at: 21s, do: partition, nodes: [3]}, {at: 24s, do: resume, nodes: [3]}]}`, sim.Options{})
	if stale, _ := m.stale(25, 3); stale < 4 {
		t.Errorf("4 s after it was cut off, it is %.1f s stale", stale)
	}
}

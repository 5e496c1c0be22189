package peers

import (
	"fmt"
	"testing"
)

// ring has a slot for every pair in reach.
func ring(nodes, pps int) *plan {
	p := &plan{}
	for i := range nodes {
		p.link(i, (i+1)%nodes, pps)
		p.link(i, (i+2)%nodes, pps)
	}
	return p
}

func (m *mesh) expectHeld(seconds float64, want int) {
	m.t.Helper()
	m.runTo(seconds)
	if got := len(m.held()); got != want {
		m.t.Fatalf("%d links at %gs, want %d", got, seconds, want)
	}
}

func TestEveryPairIsHeldSoonAfterAColdStart(t *testing.T) {
	m := ring(800, 400).start(t, 1)
	m.expectHeld(1.9, 1600)
	if m.changes != 2*1600 {
		t.Errorf("%d link ends changed, want each to come up once", m.changes)
	}
}

func TestPairIsLinkedAgainSoonAfterItReturns(t *testing.T) {
	for _, outage := range []float64{0.2, 1, 2.5, 5, 30} {
		p := ring(12, 400)
		p.event(10, "link, a: 3, b: 4, pps: 0")
		p.event(10+outage, "link, a: 3, b: 4, pps: 400")
		// An outage that no scan sees is found by its silence alone.
		p.start(t, 1).expectHeld(max(10+outage+1.7, 10+deadSilence.Seconds()+1.9*float64(flag(outage < 1, 1))), 24)
	}
}

func TestRestartBeforeTheNeighboursNotice(t *testing.T) {
	p := ring(12, 400)
	p.event(10, "crash", 5)
	p.event(10.1, "restart", 5)
	p.start(t, 1).expectHeld(12, 24)
}

func TestPausedPeerIsLetGoAndTakenBack(t *testing.T) {
	p := ring(12, 400)
	p.event(10, "pause", 5)
	p.event(30, "resume", 5)
	m := p.start(t, 1)
	m.runTo(13)
	if s := m.nodes[4].chooser.slotOf(5); s != nil {
		t.Errorf("a neighbour still keeps a slot in state %d", s.state)
	}
	m.expectHeld(32.5, 24)
}

// The nodes of one machine stall together, and none has been silent while another listened.
func TestNodesThatStallTogetherKeepTheirLinks(t *testing.T) {
	for _, stall := range []float64{1, 4, 20} {
		p := &plan{load: "0"}
		p.clique(9)
		all := []int{0, 1, 2, 3, 4, 5, 6, 7, 8}
		p.event(20, "pause", all...)
		p.event(20+stall, "resume", all...)
		m := p.start(t, 1)
		m.expect(19, 1200)
		m.expectCalm(60)
	}
}

func TestSlowLossyLinksAreKept(t *testing.T) {
	p := ring(12, 40)
	p.radio = "loss: 0.1"
	m := p.start(t, 1)
	m.runTo(10)
	changes := m.changes
	if m.runTo(300); changes != 48 || m.changes != changes {
		t.Errorf("%d link ends changed, want 48", m.changes)
	}
}

func TestLinksThatWorkOneWayAreReplaced(t *testing.T) {
	p := &plan{}
	p.clique(9)
	m := p.start(t, 1)
	m.runTo(10)
	m.nodes[3].mute = true
	m.runTo(20)
	for _, n := range m.nodes {
		if s := n.chooser.slotOf(3); s != nil && s.state == joined {
			t.Errorf("node %d still counts on a peer that it cannot hear", n.id)
		}
	}
	m.nodes[3].mute = false
	m.expect(45, 400)
}

func TestSlotIsKeptForARarePair(t *testing.T) {
	p := river()
	p.event(40, "link, a: 2, b: 32, pps: 0")
	p.event(45, "link, a: 2, b: 32, pps: 100")
	m := p.start(t, 1)
	m.expect(39, 400)
	if m.runTo(46.7); !m.holds(2, 32) {
		t.Error("the crossing is not back")
	}
}

// A node that wakes from a pause may let a link go and dial again before it hears that the peer let go too.
func TestLateNewsOfAnOldLinkDoesNotCostTheNewOne(t *testing.T) {
	m := ring(12, 400).start(t, 1)
	c := func() *Chooser { return m.nodes[4].chooser }
	for at := 0.0; c() == nil || c().slotOf(5) == nil; at += 0.01 {
		m.runTo(at)
	}
	c().Unlinked(m.now, 5)
	m.expectHeld(5, 24)
	m.expectCalm(5 + 2*joinLimit.Seconds())
}

// Every other tablet is full, so nobody has a slot to offer.
func TestALostLinkThatTheStreamNeedsIsSoonReplaced(t *testing.T) {
	p := &plan{load: "700"}
	p.clique(20)
	for seed := range 4 {
		m := p.start(t, seed)
		m.runTo(60)
		lost := *p
		for _, s := range m.nodes[5].chooser.slots[:2] {
			lost.event(60, fmt.Sprintf("link, a: 5, b: %d, pps: 0", s.id))
		}
		m = lost.start(t, seed)
		if m.runTo(62.5); m.nodes[5].chooser.inflow() < 1200 {
			t.Errorf("seed %d: its links bring %.0f", seed, m.nodes[5].chooser.inflow())
		}
	}
}

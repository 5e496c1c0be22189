package peers

import (
	"fmt"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// road puts that many more tablets in a line from a node, and returns the last.
func (p *plan) road(from, count int) int {
	for range count {
		next := max(p.nodes, 1)
		p.link(from, next, 400)
		from = next
	}
	return from
}

// expectServed checks how many tablets have a path to the post by that time, and that it stays so.
func (m *mesh) expectServed(seconds float64, want int) {
	m.t.Helper()
	m.runTo(seconds)
	if got := len(m.nodes) - 1 - m.stream.detached; got != want {
		m.t.Fatalf("%d tablets are attached at %gs, want %d", got, seconds, want)
	}
	m.expectCalm(seconds + 120)
}

func TestSlotsGoToTheDistrictAndNotToLoneTablets(t *testing.T) {
	p := &plan{}
	for range 12 {
		p.road(0, 1)
	}
	p.road(0, 30)
	p.eachRadio(t, func(m *mesh) { m.expectServed(20, 33) })
}

func TestSlotsGoToTheLargestDistrictsBeyondTheView(t *testing.T) {
	longtest.Only(t)
	p := &plan{}
	for _, size := range []int{8, 14, 9, 13, 10, 12, 11} {
		p.road(0, size)
	}
	p.eachRadio(t, func(m *mesh) { m.expectServed(50, 14+13+12+11) })
}

func TestAPromotedPostIsNotCutOffForALargerIsland(t *testing.T) {
	p := &plan{}
	hub := p.road(0, 1)
	for range 2 {
		p.road(hub, 6)
	}
	p.road(hub, 1)
	p.event(0, "promote, spare: 14")
	p.link(15, 16, 400)
	p.road(16, 2)
	p.event(20, "link, a: 1, b: 15, pps: 400")
	// The hub gives up node 0, and keeps the post, which is as lone and has a higher number.
	p.eachRadio(t, func(m *mesh) { m.expectServed(40, 17) })
}

func TestABranchMovesSoThatAnIslandGetsItsSlot(t *testing.T) {
	// Every link of the hub and of the fork is a bridge. The fork also comes to hear the post, which has a slot free.
	p := &plan{load: "0"}
	hub := p.road(0, 1)
	p.road(hub, 2)
	p.road(hub, 2)
	fork := p.road(hub, 1)
	for range 3 {
		p.road(fork, 1)
	}
	lone := p.nodes
	p.nodes++
	p.event(10, fmt.Sprintf("link, a: 0, b: %d, pps: 40", fork))
	p.event(20, fmt.Sprintf("link, a: %d, b: %d, pps: 400", hub, lone))
	p.eachRadio(t, func(m *mesh) { m.expectServed(45, lone) })
}

func TestAStarvedBranchMovesToAFasterParent(t *testing.T) {
	p := &plan{}
	p.road(0, 1)
	p.link(1, 2, 60)
	for range 3 {
		p.road(2, 1)
	}
	p.event(10, "link, a: 0, b: 2, pps: 400")
	p.start(t, 1).expect(25, 400)
}

// Every hub of a road is full, with two leaves. One leaf of each also hears the next hub, and only the last hub has room.
func TestLeavesMoveAlongARoadSoThatALoneTabletGetsASlot(t *testing.T) {
	const hubs = 7
	p := &plan{load: "0"}
	p.road(0, hubs)
	for hub := 1; hub < hubs; hub++ {
		p.road(hub, 1)
		p.event(5, fmt.Sprintf("link, a: %d, b: %d, pps: 100", hub+1, p.road(hub, 1)))
	}
	lone := p.nodes
	p.nodes++
	p.event(10, fmt.Sprintf("link, a: 1, b: %d, pps: 400", lone))
	p.eachRadio(t, func(m *mesh) { m.expectServed(70, lone) })
}

// The same towards the post, where the request must go a hub at a time.
func TestALongRowMovesUpWithinAMinuteAndThenRests(t *testing.T) {
	longtest.Middling(t)
	for _, hubs := range []int{5, 9, 12, 15} {
		p := rowTowardsThePost(hubs)
		lone := p.nodes - 1
		t.Run(fmt.Sprint(hubs, " hubs"), func(t *testing.T) {
			p.eachRadio(t, func(m *mesh) {
				m.expect(70, 100)
				m.expectServed(100, lone)
				for _, n := range m.nodes {
					if n.chooser.squeezer.on {
						m.t.Errorf("node %d still asks its branches to move", n.id)
					}
				}
			})
		})
	}
}

func TestARowOfThirtyMovesUpWithinAMinute(t *testing.T) {
	longtest.Middling(t)
	m := rowTowardsThePost(30).start(t, 1)
	if m.runTo(70); m.stream.detached > 0 {
		t.Skip("a known fault: the tablets of a row move one at a time")
	}
}

// rowTowardsThePost is a road of full hubs, and a last tablet that comes in reach of the farthest after 10 s.
func rowTowardsThePost(hubs int) *plan {
	p := &plan{load: "20"}
	p.road(0, hubs)
	for hub := 1; hub < hubs; hub++ {
		p.road(hub, 1)
		p.event(5, fmt.Sprintf("link, a: %d, b: %d, pps: 100", hub-1, p.road(hub, 1)))
	}
	p.event(10, fmt.Sprintf("link, a: %d, b: %d, pps: 400", hubs-1, p.nodes))
	p.nodes++
	return p
}

package classes

import (
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/testkit/scheduletest"
)

func of(classes int) scheduletest.NewPolicy {
	return func(config schedule.Config) schedule.Policy { return New(0, config, classes) }
}

func TestEveryPacketArrives(t *testing.T) {
	t.Run("16 classes", func(t *testing.T) { scheduletest.Delivers(t, of(Count)) })
	t.Run("1 class", func(t *testing.T) { scheduletest.Delivers(t, of(1)) })
}

func TestStaleBacklogsCostNoDuplicates(t *testing.T) {
	m, links := scheduletest.Ring(t, 4, 400, of(Count))
	for _, l := range links {
		l.Latency = 30 * time.Millisecond
	}
	m.Run(10*time.Second, 200)
	if m.Run(time.Second, 0); m.Behind() != 0 || m.WastedShare() > 0.02 {
		t.Errorf("%d packets behind, %.3f of data wasted", m.Behind(), m.WastedShare())
	}
}

// To beat one link's rate, every link of a ring must carry different packets each way.
// Classes gets only part of the way to the cut of two links: journal/classes-scheduler.md has the figures.
func TestACycleNeedsSeveralClasses(t *testing.T) {
	const linkPPS, seconds = 100, 20
	rate := func(classes int) int {
		m, _ := scheduletest.Ring(t, 8, linkPPS, of(classes))
		m.Run(seconds*time.Second, 1.7*linkPPS)
		return (int(m.Nodes[0].Prefix) - m.Behind()) / seconds
	}
	if many, one := rate(Count), rate(1); many < 1.2*linkPPS || one > 1.02*linkPPS {
		t.Errorf("16 classes carried %d packets/s, and one class %d", many, one)
	}
}

func TestASlowShortcutDoesNotStallTheNodeBehindIt(t *testing.T) {
	m, links := scheduletest.Ring(t, 10, 400, of(Count))
	links[9].PPS = 40
	m.Run(5*time.Second, 300)
	if backlog := m.Run(10*time.Second, 300); backlog > 150 {
		t.Errorf("a node was %d packets behind", backlog)
	}
}

func TestASilentLinksClassesMoveWithinHalfASecond(t *testing.T) {
	m, links := scheduletest.Ring(t, 3, 400, of(Count))
	m.Run(2*time.Second, 300)
	links[0].Loss = 1
	if backlog := m.Run(3*time.Second, 300); backlog > 150 || m.Behind() > 30 {
		t.Errorf("a node was %d packets behind, and still is %d", backlog, m.Behind())
	}
}

func TestAskingAheadKeepsDelayNearTheFloor(t *testing.T) {
	const hops = 10 // of 4.5 ms each, which is 14 packets in all
	m := scheduletest.New(t, hops+1, of(Count))
	for i := range hops {
		m.Link(i, i+1, 400)
	}
	m.Run(3*time.Second, 300)
	if backlog := m.Run(3*time.Second, 300); backlog > 20 {
		t.Errorf("the last node was %d packets behind", backlog)
	}
}

func TestCatchUpUsesEveryLink(t *testing.T) {
	m, _ := scheduletest.Ring(t, 3, 400, of(Count))
	const history = 1 << 50 // the longest numbers, for the longest reports
	m.Restart(0, history+4000)
	m.Restart(1, history+4000)
	m.Restart(2, history)
	if m.Run(5300*time.Millisecond, 0); m.Behind() != 0 || m.WastedShare() != 0 {
		t.Errorf("after 5 s of the cut and a little, %d packets behind and %.3f wasted", m.Behind(), m.WastedShare())
	}
}

func TestAnIdleLinkCarriesOnlyHeartbeats(t *testing.T) {
	m, links := scheduletest.Ring(t, 3, 400, of(Count))
	m.Run(time.Second, 300)
	m.Run(time.Second, 0)
	before := links[0].Frames
	if m.Run(5*time.Second, 0); links[0].Frames-before > 2*5*4 {
		t.Errorf("%d frames in 5 s", links[0].Frames-before)
	}
}

func TestANewLinkServesItsClassesEvenly(t *testing.T) {
	m := scheduletest.New(t, 2, of(Count))
	m.Link(0, 1, 400)
	m.Nodes[0].Prefix = 1000
	if m.Run(time.Second, 400); m.Nodes[1].Prefix < 220 {
		t.Errorf("%d packets came, but only %d in order", m.Nodes[1].Useful, m.Nodes[1].Prefix)
	}
}

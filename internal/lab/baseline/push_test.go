package baseline

import (
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/testkit/scheduletest"
)

func by(rule Rule) scheduletest.NewPolicy {
	return func(config schedule.Config) schedule.Policy { return New(config, rule) }
}

func TestEveryPacketArrives(t *testing.T) {
	for name, rule := range map[string]Rule{"oldest": Oldest, "random": Random, "plain": Plain} {
		t.Run(name, func(t *testing.T) { scheduletest.Delivers(t, by(rule)) })
	}
}

// A baseline that wasted frames here would be losing by a bug, not by its rule.
func TestALineWastesNothing(t *testing.T) {
	for _, rule := range []Rule{Oldest, Random, Plain} {
		m := scheduletest.New(t, 4, by(rule))
		for i := range 3 {
			m.Link(i, i+1, 400).Loss = 0.01
		}
		if backlog := m.Run(5*time.Second, 300); backlog > 100 || m.WastedShare() != 0 {
			t.Errorf("rule %d: %d packets behind, %.3f wasted", rule, backlog, m.WastedShare())
		}
	}
}

// The far corner of a square hears from both sides at once, before either can hear of the other.
func TestStaleBacklogsSendTheSamePacketTwice(t *testing.T) {
	m, _ := scheduletest.Ring(t, 4, 400, by(Oldest))
	m.Run(5*time.Second, 200)
	if far := m.Nodes[2]; far.Wasted < far.Useful*9/10 {
		t.Errorf("%d duplicates of %d packets", far.Wasted, far.Useful)
	}
}

func TestOldestFirstGetsOneLinkOfACutAndRandomMore(t *testing.T) {
	rate := func(rule Rule) int {
		m, _ := scheduletest.Ring(t, 8, 100, by(rule))
		m.Run(40*time.Second, 200)
		return (int(m.Nodes[0].Prefix) - m.Behind()) / 40
	}
	if oldest, random := rate(Oldest), rate(Random); oldest < 90 || oldest > 105 || random < 115 {
		t.Errorf("of a cut of 200 packets/s, oldest first got %d and random %d", oldest, random)
	}
}

func TestPlainWaitsForALongerQueueAhead(t *testing.T) {
	sentInto := func(rule Rule) int {
		m := scheduletest.New(t, 3, by(rule))
		fast := m.Link(0, 1, 400)
		m.Link(1, 2, 40)
		m.Run(2*time.Second, 200)
		return fast.Data
	}
	// Of 400 packets 80 pass the slow link, and back-pressure splits the rest between the two queues.
	if plain, pushed := sentInto(Plain), sentInto(Oldest); plain < 230 || plain > 250 || pushed < 395 {
		t.Errorf("the fast link carried %d packets under back-pressure, and %d without", plain, pushed)
	}
}

package coded

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

func widthAt(n *scheduletest.Node) uint64 { return n.Policy.(*Scheduler).windows[0].width }

// overASatellite is a chain whose first link is long. The last node has only a short one to go by.
func overASatellite(t *testing.T) *scheduletest.Mesh {
	m := scheduletest.New(t, 3, policy)
	long := m.Link(0, 1, 4000)
	long.Latency, long.Loss = 400*time.Millisecond, 0.02
	m.Link(1, 2, 4000)
	return m
}

func TestWindowsWidenBehindALongLinkAndNarrowWhenTheStreamSlows(t *testing.T) {
	const pps = 1800
	m := overASatellite(t)
	m.Run(20*time.Second, pps)
	if behind := m.Run(10*time.Second, pps); behind > 3*pps || m.WastedShare() > 0.01 {
		t.Errorf("a node fell %d behind, and %.3f of the data was wasted", behind, m.WastedShare())
	}
	m.Run(time.Minute, 10)
	for i, n := range m.Nodes {
		if widthAt(n) != windowBlocks {
			t.Errorf("node %d still takes %d blocks", i, widthAt(n))
		}
	}
}

func TestHistoryFillsALongLink(t *testing.T) {
	m := overASatellite(t)
	m.Restart(0, 30_000)
	if m.Run(25*time.Second, 0); m.Behind() != 0 || m.WastedShare() > 0.01 {
		t.Errorf("a node still lacks %d packets, and %.3f of the data was wasted", m.Behind(), m.WastedShare())
	}
}

func TestWordOfAHugeBacklogDoesNotWidenAWindow(t *testing.T) {
	m := scheduletest.New(t, 2, policy)
	m.Link(0, 1, 400)
	m.Restart(0, 1<<30)
	if m.Run(3*time.Second, 0); widthAt(m.Nodes[1]) != windowBlocks {
		t.Errorf("behind a link of 400, it takes %d blocks", widthAt(m.Nodes[1]))
	}
}

func TestAWideWindowDoesNotFloodTheStoreOnceItsHoleIsFilled(t *testing.T) {
	const packets = 400 * mix.Size
	store := &scheduletest.Store{T: t}
	view := &schedule.View{Head: packets, Links: []schedule.LinkView{{Goodput: 20_000, GoodputIn: 20_000, UsefulIn: 20_000}}}
	s := New(0, schedule.Config{Store: store, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
	s.Joined(0, 0)
	s.Step(tick)
	for i := range uint64(packets) {
		n := (i + 1) % packets
		s.Received(tick, 0, append(appendHeader(nil, n/mix.Size, byte(n%mix.Size)), scheduletest.Content(n)...))
	}
	for now := tick; now < time.Second; now += tick {
		if s.Step(now); now < 200*time.Millisecond && store.Prefix > packets/2 {
			t.Fatalf("the store was given %d packets in %v", store.Prefix, now-tick)
		}
	}
	if store.Prefix != packets {
		t.Errorf("after a second the store has %d packets", store.Prefix)
	}
}

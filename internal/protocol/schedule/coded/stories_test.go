package coded

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

func policy(config schedule.Config) schedule.Policy { return New(0, config) }

func TestEveryPacketArrives(t *testing.T) { scheduletest.Delivers(t, policy) }

// Each side of a ring can carry half of the stream, and hears of the other's choices a lap later. In-order
// delivery on a graph with cycles is what Sinha and others leave open; here mixtures and quotas do it.
func TestALoop(t *testing.T) {
	m, links := scheduletest.Ring(t, 12, 100, policy)
	for _, l := range links {
		l.Latency = 40 * time.Millisecond
	}
	if behind := m.Run(30*time.Second, 195); behind > 300 || m.WastedShare() > 0.03 {
		t.Errorf("at 195 of a cut of 200, a node fell %d behind, and %.3f of the data was wasted", behind, m.WastedShare())
	}
}

// The far corner of a square hears from both sides at once, before either can hear of the other. Reports
// are too stale to stop that, so the links learn from their acks that less is enough.
func TestAStaleBacklog(t *testing.T) {
	m, links := scheduletest.Ring(t, 4, 400, policy)
	for _, l := range links {
		l.Latency = 30 * time.Millisecond
	}
	m.Run(3*time.Second, 200)
	corner := m.Nodes[2]
	corner.Useful, corner.Wasted = 0, 0
	if behind := m.Run(10*time.Second, 200); behind > 2*mix.Size || corner.Wasted > corner.Useful/3 {
		t.Errorf("it fell %d behind, and %d frames taught it nothing for %d that did", behind, corner.Wasted, corner.Useful)
	}
}

// A slow shortcut reaches a node long before the fast way does. The node waits for neither, and uses both.
func TestASlowLink(t *testing.T) {
	m, links := scheduletest.Ring(t, 6, 400, policy)
	for _, l := range links {
		l.Latency = 20 * time.Millisecond
	}
	links[5].PPS = 40
	if behind := m.Run(10*time.Second, 300); behind > 2*mix.Size {
		t.Errorf("with room on the fast way, a node fell %d behind", behind)
	}
	if behind := m.Run(20*time.Second, 425); behind > 4*mix.Size {
		t.Errorf("at 425 of a cut of 440, a node fell %d behind", behind)
	}
}

// A link that has had nothing to add takes over when the one that brought everything goes silent.
func TestASpareLinkTakesOver(t *testing.T) {
	m, links := scheduletest.Ring(t, 3, 400, policy)
	m.Run(5*time.Second, 300)
	links[0].Loss = 1
	if behind := m.Run(5*time.Second, 300); behind > 200 || m.Behind() > mix.Size {
		t.Errorf("a node fell %d behind, and is still %d behind", behind, m.Behind())
	}
}

// A node that is far behind splits its backlog among all its links, by their rates.
func TestHistoryComesOverEveryLinkWithHardlyARepeat(t *testing.T) {
	m, links := scheduletest.Ring(t, 3, 400, policy)
	links[0].Loss, links[1].PPS = 0.2, 100
	m.Nodes[0].Prefix = 4000
	m.Restart(0, 4000)
	m.Restart(2, 4000)
	if m.Run(10500*time.Millisecond, 0); m.Behind() != 0 || m.WastedShare() > 0.03 {
		t.Errorf("over links of 320 and 100 it still lacks %d, and %.3f of the data was wasted", m.Behind(), m.WastedShare())
	}
}

func TestAfterAForgeryOnlyWhatIsAskedForAndVouchedForIsBelieved(t *testing.T) {
	m, _ := scheduletest.Ring(t, 3, 400, policy)
	m.Run(time.Second, 100)
	victim := m.Nodes[1]
	fail := func() {
		victim.Prefix, victim.Forged = mix.Size, victim.Forged+1
		victim.Policy.Reset(m.Now)
	}
	fail()
	if victim.Policy.Received(m.Now, 0, append(appendHeader(nil, 1, 0), scheduletest.Content(mix.Size)...)) {
		t.Error("it took a packet that nobody vouched for")
	}
	if m.Run(500*time.Millisecond, 0); m.Behind() != 0 || len(victim.Convicted) > 0 {
		t.Fatalf("it lacks %d packets, and has convicted %v for what they only passed on", m.Behind(), victim.Convicted)
	}
	if fail(); len(victim.Convicted) != 1 {
		t.Errorf("it convicted %v when a block that one neighbour vouched for failed", victim.Convicted)
	}
}

// lenient is a store that takes anything for the packet that it lacks.
type lenient struct{ scheduletest.Store }

func (l *lenient) Put(now time.Duration, n uint64, _ []byte) {
	l.Store.Put(now, n, scheduletest.Content(n))
}

func FuzzPeer(f *testing.F) {
	f.Add([]byte{0, 0, 0, 2, 3 | askFollows, 9, 0}, []byte{1, mixtureMark, 1, 7, 2, 0, 'h', 'i'})
	f.Add([]byte{flagTwoWindows | flagWary, 0, 0, 1, 0xff, 0xff, 90, 200, 40}, []byte{1, 63, 'x'})
	f.Add([]byte{0, 1, 0, 1, askFollows, 9}, []byte{1, 35, 'x'})
	f.Add([]byte{0, 0, 0, wideFollows | 2, 8, 100, 1, askFollows, 9, 7}, []byte{1, 35, 'x'})
	f.Add([]byte{0, 1, 0, 1, askFollows, 9}, []byte{1, mixtureMark, 1, 7, 2, 'h', 'i'})
	f.Fuzz(func(t *testing.T, report, data []byte) {
		view := &schedule.View{Pace: 300, Links: []schedule.LinkView{{Goodput: 100, GoodputIn: 100}}}
		const held = 100
		s := New(0, schedule.Config{Store: &lenient{scheduletest.Store{T: t, Prefix: held}}, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
		s.Joined(0, 0)
		for now := tick; now < 10*tick; now += tick {
			s.Reported(now, 0, report)
			s.Received(now, 0, data)
			s.Step(now)
			if out, _ := s.Next(now, 0, nil); len(out) > schedule.MaxData || len(s.Report(now, 0, nil)) > schedule.MaxReport {
				t.Fatal("a frame would not fit")
			}
		}
		for n := range uint64(held) {
			b, i := s.block(time.Second, n/mix.Size), int(n%mix.Size)
			if b.Plain()>>i&1 == 0 || !bytes.Equal(b.Packet(i), scheduletest.Content(n)) {
				t.Fatalf("held packet %d changed", n)
			}
		}
	})
}

// A neighbour that dies while it is ahead is asked for its part of a block, and must not hold the block up.
func TestADeadNeighbourIsSoonPassedOver(t *testing.T) {
	m := scheduletest.New(t, 4, policy)
	m.Link(0, 1, 400)
	m.Link(0, 2, 400)
	dying, late := m.Link(1, 3, 400), m.Link(2, 3, 100)
	m.Run(time.Second, 64)
	dying.Loss, late.Loss = 0.97, 1
	m.Run(2*time.Second, 64)
	dying.Loss, late.Loss = 1, 0
	if m.Run(3*time.Second, 0); m.Behind() != 0 {
		t.Errorf("it still lacks %d packets", m.Behind())
	}
}

// With mixtures, every node of a full ring would wait for each block's end.
func TestARingIsReadPacketByPacket(t *testing.T) {
	m, _ := scheduletest.Ring(t, 6, 40, policy)
	m.Run(5*time.Second, 76)
	if behind := m.Run(10*time.Second, 76); behind > mix.Size/2 || m.WastedShare() > 0.05 {
		t.Errorf("a node fell %d behind, and %.3f of the data was wasted", behind, m.WastedShare())
	}
}

// The half of a block that comes the long way round is not asked of the near side, however long the lap.
func TestALargeGapIsNotAskedForWhileOlderBlocksFlow(t *testing.T) {
	for name, mark := range map[string]byte{"the far side is on its way": 0, "older blocks are only being repaired": promptedBit} {
		t.Run(name, func(t *testing.T) {
			near := schedule.LinkView{Goodput: 100, GoodputIn: 100, RoundTrip: 2 * tick}
			view := &schedule.View{Head: 2 * mix.Size, Pace: 200, Links: []schedule.LinkView{near, near}}
			s := New(0, schedule.Config{Store: &scheduletest.Store{T: t}, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
			s.Joined(0, 0)
			s.Joined(0, 1)
			s.Reported(0, 0, []byte{0, 2, 2, 0}) // it has both blocks
			now := time.Duration(0)
			for place := range byte(mix.Size / 2) {
				now += tick
				s.Received(now, 1, append(appendHeader(nil, 0, mark|place), scheduletest.Content(uint64(place))...))
				s.Step(now)
			}
			asked := func() bool { return s.windows[0].entry(1).asked[0] > 0 }
			if asked() != (mark == promptedBit) {
				t.Errorf("asked for the second block: %v", asked())
			}
			if s.Step(now + 10*tick); !asked() {
				t.Error("it did not ask once the far side had stopped")
			}
		})
	}
}

package air

import (
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

const ms = time.Millisecond

// rig is the smallest driver: one sorted queue for all ends.
type rig struct {
	t     *testing.T
	world *world.World
	now   time.Duration
	queue []Message
	nodes []*node
}

// node notes what its radio tells it, and accepts every ask unless it is told otherwise.
type node struct {
	*End
	told     []string
	arrivals []time.Duration
	order    []byte
	onAsked  func(peer radio.Addr)
	held     map[int]bool
}

func newRig(t *testing.T, text string) *rig {
	s, err := scenario.Parse([]byte("{duration: 1h, " + text + "}"))
	if err != nil {
		t.Fatal(err)
	}
	r := &rig{t: t, world: world.New(s)}
	rules := NewRules(s, r.world)
	for i := range s.Nodes {
		n := &node{End: rules.NewEnd(i, r, 0), held: map[int]bool{}}
		n.onAsked = func(peer radio.Addr) { n.Answer(peer, true) }
		n.Start(n)
		r.nodes = append(r.nodes, n)
	}
	return r
}

// linkedPair has nodes 0 and 1 linked, at 1 s.
func linkedPair(t *testing.T, more string) (r *rig, a, b *node) {
	r = newRig(t, "nodes: 2, links: [[0, 1, 100]], "+more)
	a, b = r.nodes[0], r.nodes[1]
	a.Dial(1)
	r.run(time.Second)
	r.expect(a, "500ms linked 1")
	r.expect(b, "4.5ms asked 0", "500ms linked 0")
	return r, a, b
}

func (r *rig) Now() time.Duration           { return r.now }
func (r *rig) Held(node, peer int, up bool) { r.nodes[node].held[peer] = up }

func (r *rig) Carry(m *Message) {
	kept := *m
	if m.From != m.To {
		var err error
		if kept, err = Decode(m.Append(nil)); err != nil || m.At < r.now+r.nodes[0].rules.Lookahead() {
			r.t.Fatalf("%+v, sent at %v, beats the lookahead or does not decode: %v", m, r.now, err)
		}
	}
	r.queue = append(r.queue, kept)
	slices.SortStableFunc(r.queue, func(a, b Message) int { return int(a.At - b.At) })
}

func (r *rig) run(until time.Duration) {
	for {
		next := r.world.Next()
		if len(r.queue) > 0 && r.queue[0].At < min(next, until+1) {
			m := r.queue[0]
			r.queue, r.now = r.queue[1:], m.At
			r.nodes[m.To].Deliver(&m)
			continue
		}
		if r.now = min(next, until); next > until {
			return
		}
		for _, change := range r.world.Advance(next) {
			r.nodes[change.A].Changed(change)
			r.nodes[change.B].Changed(change)
		}
	}
}

func (r *rig) expect(n *node, want ...string) {
	r.t.Helper()
	if !slices.Equal(n.told, want) {
		r.t.Errorf("node %d was told %q, want %q", n.node, n.told, want)
	}
	n.told = nil
}

func (n *node) note(now time.Duration, what ...any) {
	n.told = append(n.told, strings.TrimSpace(fmt.Sprintln(append([]any{now}, what...)...)))
}

func (n *node) Scan(now time.Duration, seen []radio.Sighting) { n.note(now, "scan", seen) }
func (n *node) Linked(now time.Duration, peer radio.Addr)     { n.note(now, "linked", peer) }
func (n *node) Unlinked(now time.Duration, peer radio.Addr)   { n.note(now, "unlinked", peer) }

func (n *node) Asked(now time.Duration, peer radio.Addr) {
	n.note(now, "asked", peer)
	n.onAsked(peer)
}

func (n *node) Receive(now time.Duration, _ radio.Addr, frame []byte) {
	n.arrivals, n.order = append(n.arrivals, now), append(n.order, frame[0])
}

func (n *node) burst(peer radio.Addr, frames int) {
	for i := range frames {
		n.Send(peer, []byte{byte(i)})
	}
}

func TestEachDirectionQueues32FramesAtItsRate(t *testing.T) {
	r, a, b := linkedPair(t, "")
	a.burst(1, 40)
	b.burst(0, 2)
	b.Send(0, make([]byte, radio.MaxFrame+1))
	r.run(1105 * ms)
	if got := a.TakeTraffic(nil); !slices.Equal(got, []Traffic{{1, 10}}) {
		t.Errorf("carried %v in 105 ms", got)
	}
	r.run(2 * time.Second)
	if len(b.arrivals) != 32 || b.arrivals[0] != 1012*ms || b.arrivals[31] != 1322*ms || !slices.IsSorted(b.order) {
		t.Errorf("arrivals: %v", b.arrivals)
	}
	if !slices.Equal(a.arrivals, []time.Duration{1012 * ms, 1022 * ms}) || a.TakeTraffic(nil)[0].Frames != 22 {
		t.Errorf("the other way: %v", a.arrivals)
	}
}

func TestByteShareMakesShortFramesCheaper(t *testing.T) {
	r := newRig(t, "nodes: 2, links: [[0, 1, 100]], radio: {byte_share: 0.8}")
	a, b := r.nodes[0], r.nodes[1]
	a.Dial(1)
	r.run(time.Second)
	for _, bytes := range []int{1400, 700, 175} {
		a.Send(1, make([]byte, bytes))
	}
	r.run(2 * time.Second)
	if want := []time.Duration{1012 * ms, 1018 * ms, 1021 * ms}; !slices.Equal(b.arrivals, want) {
		t.Errorf("arrivals %v, want %v", b.arrivals, want)
	}
}

func TestLostFramesUseAirTimeAndJitterReorders(t *testing.T) {
	r, a, b := linkedPair(t, "radio: {loss: 0.25, jitter: 30ms}")
	for range 100 {
		b.order = nil
		a.burst(1, 32)
		r.run(r.now + 400*ms)
	}
	if share := float64(len(b.arrivals)) / 3200; math.Abs(share-0.75) > 0.03 || a.TakeTraffic(nil)[0].Frames != 3200 || slices.IsSorted(b.order) {
		t.Errorf("%.3f arrived, the last in the order %v", share, b.order)
	}
}

func TestDialsNeedASlotAtBothEnds(t *testing.T) {
	r := newRig(t, "nodes: 4, radio: {max_links: 1}, links: [[0, 1, 400], [1, 2, 400], [0, 2, 400]]")
	a, b, c, alone := r.nodes[0], r.nodes[1], r.nodes[2], r.nodes[3]
	a.Dial(1)
	b.Dial(0)
	a.Dial(2)
	c.Dial(1)
	alone.Dial(0)
	r.run(2 * time.Second)
	r.expect(a, "4.5ms unlinked 2", "500ms linked 1")
	r.expect(b, "4.5ms asked 2", "9ms unlinked 2", "500ms linked 0")
	r.expect(c, "9ms unlinked 1")
	r.expect(alone, "1s unlinked 0")

	b.onAsked = func(peer radio.Addr) { b.Drop(0); b.Answer(peer, true) }
	c.Dial(1)
	r.run(3 * time.Second)
	r.expect(a, "2.009s unlinked 1")
	r.expect(b, "2.0045s asked 2", "2.5s linked 2")
	r.expect(c, "2.5s linked 1")
}

func TestAnUnansweredDialExpiresAndALateAnswerFails(t *testing.T) {
	r := newRig(t, "nodes: 2, links: [[0, 1, 400]]")
	a, b := r.nodes[0], r.nodes[1]
	b.onAsked = func(radio.Addr) {}
	a.Dial(1)
	r.run(2 * time.Second)
	b.Answer(0, true)
	r.run(3 * time.Second)
	r.expect(a, "1s unlinked 1")
	r.expect(b, "4.5ms asked 0", "2.0045s unlinked 0")
}

func TestLeavingReachIsSilentAndFinal(t *testing.T) {
	r, a, b := linkedPair(t, "events: [{at: 1050ms, do: link, a: 0, b: 1, pps: 0}, {at: 1060ms, do: link, a: 0, b: 1, pps: 100}]")
	a.burst(1, 20)
	r.run(2 * time.Second)
	a.burst(1, 20)
	r.run(3 * time.Second)
	r.expect(a)
	r.expect(b)
	if len(b.arrivals) != 4 || a.held[1] || !slices.Equal(a.TakeTraffic(nil), []Traffic{{1, 5}}) {
		t.Errorf("arrivals: %v", b.arrivals)
	}
}

func TestDeathIsSilentAndLosesQueuedFrames(t *testing.T) {
	r, a, b := linkedPair(t, "")
	a.burst(1, 20)
	r.run(1025 * ms)
	a.Start(a)
	r.run(2 * time.Second)
	r.expect(b)
	if len(b.arrivals) != 2 || b.held[0] {
		t.Errorf("arrivals: %v", b.arrivals)
	}
	a.Dial(1)
	r.run(3 * time.Second)
	r.expect(b, "2.0045s unlinked 0", "2.0045s asked 0", "2.5s linked 0")
}

func TestScansShowSignalAndBeaconOfRunningNodesInReach(t *testing.T) {
	r := newRig(t, "nodes: 7, links: [[0, 1, 40], [0, 2, 85], [0, 3, 400], [0, 4, 400], [0, 5, 400], [1, 6, 400]]")
	r.nodes[2].SetBeacon([]byte{7, 8})
	r.nodes[4].Pause(true)
	r.nodes[5].Stop()
	scanner := Scanner{Beacon: func(node int) ([]byte, bool) { return r.nodes[node].Beacon() }}
	scanner.Scan(r.nodes[0].End)
	scanner.Scan(r.nodes[4].End)
	r.nodes[0].Dial(4)
	r.run(2 * time.Second)
	r.expect(r.nodes[0], "0s scan [{1 0 []} {2 1 [7 8]} {3 7 []}]", "1s unlinked 4")
	r.expect(r.nodes[4])
	if first := r.nodes[0].NextScan(0); first <= 0 || first > ScanEvery || r.nodes[0].NextScan(first) != first+ScanEvery {
		t.Errorf("the first scan is at %v", first)
	}
}

func TestBothEndsAgreeAfterAnyMixOfCalls(t *testing.T) {
	for seed := range uint64(300) {
		r := newRig(t, fmt.Sprintf(`seed: %d, nodes: 3, radio: {max_links: 2, connect_time: %dms},
			links: [[0, 1, 400], [1, 2, 400], [0, 2, 400]], events: [{at: 100ms, do: churn, for: 30ms, share: 0.5}]`, seed, seed%3*10))
		random := rand.New(rand.NewPCG(seed, 0))
		for _, n := range r.nodes {
			n.onAsked = func(radio.Addr) {}
		}
		for range 100 {
			n, peer := r.nodes[random.IntN(3)], radio.Addr(random.IntN(4))
			switch choice := random.IntN(20); {
			case choice < 8:
				n.Dial(peer)
			case choice < 16:
				n.Answer(peer, choice < 14)
			case choice < 19:
				n.Drop(peer)
			default:
				n.Start(n)
			}
			r.run(r.now + time.Duration(random.IntN(4))*ms)
		}
		r.run(r.now + time.Second)
		for a, n := range r.nodes {
			for b, peer := range r.nodes {
				peer.arrivals = nil
				n.burst(radio.Addr(b), 1)
				r.run(r.now + 50*ms)
				if n.held[b] != peer.held[a] || n.held[b] != (len(peer.arrivals) == 1) {
					t.Fatalf("seed %d: %d holds %v, %d holds %v, and %d frames passed", seed, a, n.held, b, peer.held, len(peer.arrivals))
				}
			}
		}
	}
}

func TestDecodeTakesOnlyWhatPassesBetweenEnds(t *testing.T) {
	sent := Message{At: 5, From: 1, To: 2, Kind: Accept, FromLink: 3, ToLink: 4, Up: 6, Frame: []byte{9}}
	if got, err := Decode(sent.Append(nil)); err != nil || !reflect.DeepEqual(got, sent) {
		t.Errorf("got %+v, %v", got, err)
	}
	for _, data := range [][]byte{nil, (&Message{Kind: connect}).Append(nil), make([]byte, HeaderSize+radio.MaxFrame+1)} {
		if _, err := Decode(data); err == nil {
			t.Errorf("%d bad bytes were taken", len(data))
		}
	}
}

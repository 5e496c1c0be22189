package air

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

func (n *node) Overhear(now time.Duration, from radio.Addr, _ []byte) { n.note(now, "overheard", from) }

// linkedRig has those pairs linked, at 1 s.
func linkedRig(t *testing.T, text string, pairs ...[2]int) *rig {
	r := newRig(t, text)
	for _, pair := range pairs {
		r.nodes[pair[0]].Dial(radio.Addr(pair[1]))
	}
	r.run(time.Second)
	for _, n := range r.nodes {
		n.told = nil
	}
	return r
}

// pass takes all that has been sent through the channels.
func (r *rig) pass() {
	r.nodes[0].rules.Channels().Pass(r.now+time.Minute, r.Carry)
	r.run(r.now + time.Minute)
}

func TestACellSlowsOnlyTheFramesWithinIt(t *testing.T) {
	r := linkedRig(t, "nodes: 5, links: [[0, 1, 100]], cells: [{nodes: [1, 2, 3], pps: 50}, {nodes: [3, 4], pps: 20}]", [2]int{1, 0}, [2]int{1, 2}, [2]int{3, 2}, [2]int{3, 4})
	for _, pair := range [][2]int{{1, 0}, {3, 2}, {1, 2}, {3, 4}} {
		r.nodes[pair[0]].Send(radio.Addr(pair[1]), []byte{byte(pair[0])})
	}
	r.pass()
	// In a cell a frame takes its time on its link, and again on the channel.
	for node, want := range map[int][]time.Duration{0: {1012 * ms}, 2: {1042 * ms, 1062 * ms}, 4: {1102 * ms}} {
		if got := r.nodes[node].arrivals; !slices.Equal(got, want) {
			t.Errorf("node %d got frames at %v, want %v", node, got, want)
		}
	}
	if got := r.nodes[2].order; !slices.Equal(got, []byte{1, 3}) {
		t.Errorf("frames of one moment passed in the order %v, which must not follow who ran first", got)
	}
}

func TestAGroupFrameReachesAllThatCanHearIt(t *testing.T) {
	const site = "nodes: 6, links: [[0, 4, 0], [0, 5, 100]], cells: [{nodes: [0, 1, 2, 3, 4], pps: 1000, group: "
	for group, want := range map[string][]string{
		"{pps: 100, deaf: [3]}":              {"1.013s overheard 0"},
		"{pps: 100, deaf: [3], hold: 300ms}": {"1.21s overheard 0"},
		"{pps: 0}":                           nil,
		"{loss: 1}":                          nil,
	} {
		r := linkedRig(t, site+group+"}]", [2]int{0, 1}, [2]int{0, 5})
		for _, peer := range []radio.Addr{1, 2, 5} { // only the first is both linked and in the cell
			r.nodes[0].Speak(peer, []byte{1})
		}
		r.pass()
		for number, n := range r.nodes {
			if number == 1 || number == 2 {
				r.expect(n, want...)
			} else {
				r.expect(n)
			}
		}
	}
}

func TestEachNodeMissesGroupFramesByItsOwnDraw(t *testing.T) {
	r := linkedRig(t, "nodes: 3, links: [], cells: [{nodes: [0, 1, 2], pps: 1000, queue: 1000, group: {loss: 0.2}}]", [2]int{0, 1})
	for range 1200 {
		r.nodes[0].Speak(1, []byte{1})
	}
	r.pass()
	one, other := r.nodes[1].told, r.nodes[2].told
	if min(len(one), len(other)) < 750 || max(len(one), len(other)) > 850 || slices.Equal(one, other) {
		t.Errorf("of the 1,000 that fit in the queue, they heard %d and %d", len(one), len(other))
	}
	if got := r.nodes[0].TakeTraffic(nil); !slices.Equal(got, []Traffic{{1, 1200}}) {
		t.Errorf("the speaker's traffic is %v", got)
	}
}

func TestAPairHasItsOwnLatencyAndJitter(t *testing.T) {
	r := newRig(t, `nodes: 3, links: [[0, 1, 100, 600ms], [0, 2, 100, 0s]],
		events: [{at: 5s, do: link, a: 1, b: 0, pps: 100, jitter: 50ms}, {at: 9s, do: link, a: 0, b: 1, pps: 100, latency: 1ms, jitter: 0s}]`)
	post, far, near := r.nodes[0], r.nodes[1], r.nodes[2]
	post.Dial(1)
	post.Dial(2)
	r.run(2 * time.Second)
	r.expect(post, "500ms linked 2", "1.205s linked 1")
	post.Send(2, []byte{0})
	for _, at := range []time.Duration{2 * time.Second, 6 * time.Second, 10 * time.Second, time.Minute} {
		r.run(at)
		post.Send(1, []byte{0})
	}
	if got := far.arrivals; len(got) != 3 || got[0] != 2610*ms || got[1] <= 6610*ms || got[1] > 6660*ms || got[2] != 10011*ms {
		t.Errorf("the far node got frames at %v", got)
	}
	if !slices.Equal(near.arrivals, []time.Duration{2010 * ms}) {
		t.Errorf("the near one at %v", near.arrivals)
	}
}

func TestEachCellIsAGroupEvenIfItDropsGroupFrames(t *testing.T) {
	r := newRig(t, "nodes: 5, links: [[0, 3, 100]], cells: [{nodes: [1, 2, 3], pps: 50}, {nodes: [3, 4], pps: 20, group: {pps: 0}}]")
	for peer, want := range map[radio.Addr]int{0: 0, 1: 1, 2: 1, 4: 2, 1 << 40: 0} {
		if got := radio.SpeakerOf(r.nodes[3]).GroupOf(peer); got != want {
			t.Errorf("peer %d is in group %d, want %d", peer, got, want)
		}
	}
}

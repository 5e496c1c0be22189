package air

import (
	"slices"
	"testing"
	"time"
)

func TestAllLinksShareAChannelsRateAndQueue(t *testing.T) {
	r := newRig(t, "nodes: 4, links: [[0, 1, 1000], [2, 3, 1000]], radio: {channel: {pps: 100, queue: 5}}")
	r.nodes[0].Dial(1)
	r.nodes[2].Dial(3)
	r.run(time.Second)
	for range 4 {
		r.nodes[0].Send(1, []byte{1})
		r.nodes[3].Send(2, []byte{2})
	}
	channel := r.nodes[0].rules.Channels()
	channel.Pass(2*time.Second, r.Carry)
	r.run(2 * time.Second)
	// The first frame takes 1 ms on its link and 10 on the channel, and the latency is 2.
	for node, want := range map[int][]time.Duration{1: {1013 * ms, 1033 * ms, 1053 * ms}, 2: {1023 * ms, 1043 * ms}} {
		if got := r.nodes[node].arrivals; !slices.Equal(got, want) {
			t.Errorf("node %d got frames at %v, want %v", node, got, want)
		}
	}
	if got, want := channel.Traffic(), (ChannelTraffic{Offered: 8, Dropped: 3, Busy: 50 * time.Millisecond, Chatter: 50 * time.Millisecond}); got != want {
		t.Errorf("the channel counted %+v, want %+v", got, want)
	}
}

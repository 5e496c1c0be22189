package sim

import "testing"

// Node 3 takes over two minutes to fetch the one update, and its reader has nothing until then.
func TestARunGoesOnWhileALogGains(t *testing.T) {
	t.Parallel()
	keepsPromises(t, start(t, `duration: 10s, nodes: 4, links: [[0,1,400], [0,2,400], [2,3,8]],
		load: [{at: 0s, pps: 0}, {at: 2s, pps: 1, bytes: [1000000,1000000]}, {at: 2500ms, pps: 0}],
		events: [{at: 1s, do: crash, nodes: [3]}, {at: 9s, do: restart, nodes: [3]}]`, Options{}), 1)
}

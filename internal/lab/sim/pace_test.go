package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestThePostStopsInTimeWhenTheCutCollapses(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `nodes: 5, duration: 100s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: max}],
		links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [1,4,350], [2,4,350]],
		events: [{at: 15s, do: link, a: 1, b: 4, pps: 40}, {at: 15s, do: link, a: 2, b: 4, pps: 0}]`, Options{StandIn: true}), 10_000)
}

func TestTheLoadMayLeapPastAStripOfNarrowCuts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `nodes: 32, duration: 85s, layout: {kind: levee, pps: 200}, radio: {loss: 0.01, jitter: 2ms},
		load: [{pps: 2}, {at: 62s, pps: max}]`, Options{StandIn: true}), 4000)
}

func TestTheCutMayFallAtTheEndOfALongLadder(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	keepsPromises(t, start(t, `seed: 7, nodes: 17, duration: 130s, radio: {loss: 0.02, latency: 45ms}, load: [{pps: max}],
		links: [[0,1,380],[0,2,380],[1,2,320],[3,4,320],[5,6,320],[7,8,320],[9,10,320],[11,12,320],[13,14,320],[15,16,320],
			[1,3,380],[2,4,380],[3,5,380],[4,6,380],[5,7,380],[6,8,380],[7,9,380],[8,10,380],[9,11,380],[10,12,380],
			[11,13,380],[12,14,380],[13,15,380],[14,16,380]],
		events: [{at: 35s, do: link, a: 11, b: 13, pps: 40}, {at: 35s, do: link, a: 12, b: 14, pps: 0}]`, Options{StandIn: true}), 20_000)
}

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

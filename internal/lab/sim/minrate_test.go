package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestAMinRateThatIsSetWhileThePostRunsOutlastsIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, spares: [1], links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [1,3,400], [2,3,400], [3,4,40]], duration: 1h, load: [{at: 0s, pps: 100}],
		events: [{at: 9s, do: crash, nodes: [1]}, {at: 14s, do: restart, nodes: [1]}, {at: 25s, do: power_loss, nodes: [0]}]`, Options{StandIn: true})
	set := func(at int, rate float64, set bool) {
		node, now := run.Node(at)
		if err := node.Ledger().SetMinRate(now, rate, set); err != nil {
			t.Fatal(err)
		}
	}
	accepts := func(from, to, least, most float64) {
		t.Helper()
		runUntil(t, run, from)
		before := run.Accepted()
		runUntil(t, run, to)
		if rate := float64(run.Accepted()-before) / (to - from); rate < least || rate > most {
			t.Errorf("from %v s it accepts %v a second", from, rate)
		}
	}
	accepts(8, 12, 0, 60)
	set(0, 80, true)
	accepts(18, 24, 90, 1000)
	accepts(40, 46, 90, 1000)
	set(1, 0, false)
	accepts(110, 120, 0, 45)
}

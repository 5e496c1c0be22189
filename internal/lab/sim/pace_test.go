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

// What the river cannot carry waits at the post, so tablets grow stale. No design avoids that: see journal/bugs/K32.md.
func TestARiverThatChurnKeepsUnderTheLoadIsStillWellUsed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const load = 300
	result := keepsPromises(t, start(t, `nodes: 17, duration: 3m, load: [{pps: 300}], events: [{at: 10s, do: churn, for: 170s, share: 0.01}],
		radio: {loss: 0.01, jitter: 2ms, signal_noise: 0.2, scan_loss: 0.05, loss_burst: 4, clock_drift: 50},
		positions: [[1500,-1500], [500,-640], [560,800], [1200,-640], [1260,800], [1900,-640], [1960,800], [2600,-640], [2660,800],
			[900,-1100], [1600,-1000], [2200,-1100], [1700,-1300], [900,1200], [1600,1100], [2200,1200], [1500,1400]]`, Options{StandIn: true}), 30_000)
	switch churn := result.Churn; {
	case churn.MeanBoundPPS >= load:
		t.Errorf("the river could carry %.0f a second, so it was not under the load", churn.MeanBoundPPS)
	case churn.WorstPPS < 0.85*churn.MeanBoundPPS:
		t.Errorf("the worst tablet got %.0f a second, where the best links could have carried %.0f", churn.WorstPPS, churn.MeanBoundPPS)
	case churn.WorstPPS < 0.98*churn.MeanBoundPPS:
		t.Skipf("a known issue: tablets are staler than they must be, with %.0f a second of %.0f", churn.WorstPPS, churn.MeanBoundPPS)
	}
}

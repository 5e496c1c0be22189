package main

import (
	"io"
	"math"
	"slices"
	"testing"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/anysite"
)

func TestAnUngovernedPostTakesWhatTheCutCannotCarry(t *testing.T) {
	site, err := scenario.Parse([]byte("{duration: 30s, nodes: 4, links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [2, 3, 50]]}"))
	if err != nil {
		t.Fatal(err)
	}
	// A cut that is overstated makes even the lighter load twice the real one.
	jobs := failure{baselines: []string{"push"}}.jobs(site, 100/failureLoads[0])[:3]
	outcomes, err := newLab(t.Context(), options{cores: 2}, io.Discard).runAll(jobs)
	if err != nil {
		t.Fatal(err)
	}
	for i, o := range outcomes {
		if tookAll := o.Accepted > 2950; tookAll != (i > 0) || o.Policy != jobs[i].policy {
			t.Errorf("%s, ungoverned %v, accepted %d of 3000", o.Policy, jobs[i].ungoverned, o.Accepted)
		}
	}
}

func TestTheSweepShowsItsWorstSite(t *testing.T) {
	var runs sweep
	for seed := range uint64(2) {
		sites, err := anysite.All(seed, 0)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range sites {
			o := &outcome{Result: check.Result{Scenario: s.Name, Settled: &check.Settled{Share: 0.99, P99S: 1}}}
			switch s.Name {
			case "lake-far-1":
				o.Settled.Share, o.Why = 0.5, map[string][]string{"rate": {"too slow"}}
			case "lake-far-0":
				o.Settled.P99S = 4
			}
			runs = append(runs, o)
		}
	}
	wantAll(t, runs.byShape(), "| `lake` | 0.990, 1.00 s | 0.990, 1.00 s | 0.500, 4.00 s | 0.990, 1.00 s |")
	if worst, _, _ := runs.spread(byShare); worst.Scenario != "lake-far-1" || !slices.Equal(runs.misses(), sweep{worst}) {
		t.Errorf("the worst is %s, and %s kept every promise", worst.Scenario, runs.kept())
	}
	runs[7].Settled = nil
	if worst, _, _ := runs.spread(byShare); !math.IsNaN(byShare(worst)) || len(runs.misses()) != 2 {
		t.Errorf("a run that was not judged is hidden behind %s", worst.Scenario)
	}
}

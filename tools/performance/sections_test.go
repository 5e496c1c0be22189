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
	twiceTheCut := loaded(site, 100)
	jobs := []job{{twiceTheCut, defaultPolicy, false}, {twiceTheCut, defaultPolicy, true}, {twiceTheCut, "push", true}}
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
			if s.Name == "lake-far-1" {
				o.Settled.Share, o.Promises.Rate, o.Why = 0.5, new(false), map[string][]string{"rate": {"too slow"}}
			}
			runs = append(runs, o)
		}
	}
	wantAll(t, runs.verdict(), "111 of 112 keep every promise. `lake-far-1` **breaks** `rate`.\n")
	if worst, _, _ := runs.spread(byShare); worst.Scenario != "lake-far-1" || !slices.Equal(runs.misses(), sweep{worst}) {
		t.Errorf("the worst is %s, and %s kept every promise", worst.Scenario, runs.kept())
	}
	runs[7].Settled = nil
	if worst, _, _ := runs.spread(byShare); !math.IsNaN(byShare(worst)) || len(runs.misses()) != 2 {
		t.Errorf("a run that was not judged is hidden behind %s", worst.Scenario)
	}
}

func TestEveryKindOfReturnIsDrawn(t *testing.T) {
	t.Chdir("../..")
	l := newLab(t.Context(), options{}, io.Discard)
	for _, r := range returns {
		if s, err := l.drawReturn(r.kind, 1, r.nodes); err != nil || s.Nodes != r.nodes || len(s.Events) == 0 {
			t.Errorf("%s: %v", r.kind, err)
		}
	}
}

package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast/bench/internal/trial"
)

func TestMain(m *testing.M) {
	workIfAsked()
	m.Run()
}

// Node 3 is behind a link of 100 frames a second, which holds 137 updates at 1,400 bytes a frame.
const narrowSite = `
name: narrow
duration: 1s
nodes: 4
links: [[0, 1, 400], [0, 2, 400], [2, 3, 100]]
load: [{at: 0s, pps: 1}]
`

var shortTerms = trial.Terms{WarmUp: 2 * time.Second, Judged: 3 * time.Second}

func TestVirtualSystemsKeepUpOnlyWithinTheirLinks(t *testing.T) {
	for _, name := range []string{tidecast, gossipSub} {
		for rate, want := range map[float64]bool{40: true, 160: false} {
			o, err := runInWorker(t.Context(), trial.Trial{
				Site: []byte(narrowSite), System: name, Tuning: tunings[name][0], Rule: trial.ByTheByte, Rate: rate, Terms: shortTerms,
			})
			if err != nil || o.KeptUp != want {
				t.Errorf("%s at %g updates/s: %+v, error %v", name, rate, o, err)
			}
		}
	}
}

func TestTidecastFitsMoreThanAnUpdateAFrameOnlyByTheByte(t *testing.T) {
	for rule, want := range map[trial.Rule]bool{trial.ByTheByte: true, trial.ByTheFrame: false} {
		terms := trial.Terms{WarmUp: 15 * time.Second, Judged: 10 * time.Second}
		o, err := runInWorker(t.Context(), trial.Trial{Site: []byte(narrowSite), System: tidecast, Rule: rule, Rate: 108, Terms: terms})
		if err != nil || o.KeptUp != want {
			t.Errorf("by %s: %+v, error %v", rule, o, err)
		}
	}
}

func TestARerunReplacesOnlyItsOwnSearchesAndOnlyOnTheSameLinks(t *testing.T) {
	site, out := filepath.Join(t.TempDir(), "site.yaml"), filepath.Join(t.TempDir(), "results.json")
	run := func(text string, searches ...search) (*results, error) {
		if err := os.WriteFile(site, []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
		all, err := (&comparison{terms: shortTerms}).run(t.Context(), []string{site}, out)
		if err != nil {
			return nil, err
		}
		for _, s := range searches {
			all.Rows[0].keep(s)
		}
		return all, all.write(out)
	}
	if _, err := run(narrowSite,
		search{System: tidecast, Rule: trial.ByTheByte, Rate: 400}, search{System: tidecast, Rule: trial.ByTheFrame, Rate: 200},
		search{System: jetStream, Rule: trial.ByTheByte, Rate: 80}, search{System: gossipSub, Rule: trial.ByTheByte, Tuning: "a", Rate: 100},
		search{System: gossipSub, Rule: trial.ByTheByte, Tuning: "b", Rate: 50},
	); err != nil {
		t.Fatal(err)
	}
	again, err := run(narrowSite, search{System: tidecast, Rule: trial.ByTheByte, Rate: 300})
	if err != nil {
		t.Fatal(err)
	}
	// The peers have no rates by the frame, so that table is left out.
	if got := again.Tables; len(got) != 2 || got[0].Mean != 3 || got[1].Mean != 2 {
		t.Errorf("tables %+v, want means of 3 and 2", got)
	}
	if _, err := run(strings.Replace(narrowSite, "100", "101", 1)); err == nil {
		t.Error("kept figures for other links")
	}
}

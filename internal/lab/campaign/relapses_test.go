package campaign

import (
	"flag"
	"fmt"
	"path/filepath"
	"testing"

	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

var allTrials = flag.Bool("all-trials", false, "whether TestTrialsThatOnceBrokeAPromise also runs those in testdata/long")

func TestReturnsThatOnceBrokeAPromise(t *testing.T) {
	longtest.Only(t)
	for seed, cause := range map[uint64]string{
		300112: "links to tablets behind it were taken for supply",
		300080: "a quick restart elsewhere was not taken for a change",
		300113: "repairs of history were taken for a full cut",
		300119: "a slow tablet's prefix moved in lumps",
		300082: "the post took a follower's links for the cut",
		310301: "the post leapt past a slow tablet as it became current",
		320132: "the restraint took a guess for a cut",
		330169: "a slow ring wasted frames, so the post slowed too much",
		320378: "a burst from a neighbour that was cut off too was taken for the intake",
	} {
		t.Run(fmt.Sprint(seed, " ", cause), func(t *testing.T) {
			t.Parallel()
			drawAbsence(seed).play(t, sim.Options{})
		})
	}
}

// Each file's first line says why it failed.
func TestTrialsThatOnceBrokeAPromise(t *testing.T) {
	longtest.Only(t)
	pattern := "testdata/quick/*.yaml"
	if *allTrials {
		pattern = "testdata/*/*.yaml"
	}
	paths, err := filepath.Glob(pattern)
	if err != nil || len(paths) == 0 {
		t.Fatalf("no trials: %v", err)
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			trial, err := Read(path)
			if err != nil {
				t.Fatal(err)
			}
			trial.keepsPromises(t)
		})
	}
}

func (t Trial) keepsPromises(test *testing.T) {
	result, err := t.judge(test.Context(), "")
	if err == nil {
		err = result.Broken()
	}
	if err != nil {
		test.Error(err)
	}
}

func TestATabletKeepsUpBesideNeighboursThatKeepHalfASecond(t *testing.T) {
	if !*allTrials {
		t.Skip("needs -all-trials")
	}
	t.Parallel()
	trial, err := Read("testdata/50007339.yaml")
	if err != nil {
		t.Fatal(err)
	}
	trial.keepsPromises(t)
}

func TestATrialThatLostItsLastCopyIsStillJudgedOnRateAndDelay(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial, err := Read("testdata/long/41001000.yaml")
	if err != nil {
		t.Fatal(err)
	}
	trial.Scenario.Duration += judgedTail
	result, err := trial.judge(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	if result.Broken() != nil || result.Promises.Rate == nil || result.Promises.Delay == nil {
		t.Error(result.Summary())
	}
}

func TestNeighboursThatKeepASecondOfTheStreamLoseNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial, err := Read("testdata/a-second-of-history.yaml")
	if err != nil {
		t.Fatal(err)
	}
	trial.keepsPromises(t)
}

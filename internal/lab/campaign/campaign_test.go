package campaign

import (
	"bytes"
	"flag"
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds TestCampaign, TestMatching and TestVariants try")

func TestCampaign(t *testing.T) {
	var tried uint64
	count := longtest.Seeds(*seeds)
	err := Campaign{Count: count}.Run(t.Context(), func(failure *Failure) {
		if tried++; failure != nil {
			t.Error(failure)
		}
	})
	if err != nil || tried != count {
		t.Errorf("%d seeds were tried: %v", tried, err)
	}
}

func TestTrialsSurviveTheirFilesAndCoverEveryFault(t *testing.T) {
	longtest.Only(t)
	events, faults := map[scenario.Kind]bool{}, map[FaultKind]bool{}
	for seed := range uint64(2000) {
		if isAimed(seed) && seed > 50 {
			seed += unstaged // an aimed trial is run as it is drawn
		}
		if seed%(2*crowdOneIn) == 2 {
			seed |= crowded
		}
		trial := Draw(seed)
		text, err := trial.Encode()
		if err != nil {
			t.Fatal(err)
		}
		read, err := parse(text)
		if err == nil {
			_, err = read.Options()
		}
		if err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, text)
		}
		if !bytes.Equal(trial.Scenario.Encode(), Draw(seed).Scenario.Encode()) || fmt.Sprint(read.Conditions) != fmt.Sprint(Draw(seed).Conditions) {
			t.Fatalf("seed %d changed in its file, or when drawn again:\n%s", seed, text)
		}
		for _, event := range trial.Scenario.Events {
			events[event.Do] = true
		}
		for _, fault := range trial.Faults {
			faults[fault.Do] = true
		}
	}
	if len(events) != 13 || len(faults) != 24 {
		t.Errorf("only these occur: %v, %v", events, faults)
	}
}

func TestAMistakeInATrialsFileIsNamed(t *testing.T) {
	const site = "nodes: 3\nduration: 1s\nlinks: [[0,1,400],[0,2,400]]\n---\n"
	for conditions, want := range map[string]string{
		"fualts: []":                            "line 5",
		"faults: [{do: flood}]":                 `unknown kind "flood"`,
		"faults: [{do: full_disk, node: 3}]":    "names a node",
		"faults: [{do: import, node: 1}]":       "needs a stick",
		"faults: [{do: crowded_disk, node: 1}]": "needs free",
		"faults: [{do: slow_card, by: 1s}]":     "needs until",
	} {
		trial, err := parse([]byte(site + conditions))
		if err == nil {
			_, err = trial.Options()
		}
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %s", conditions, err, want)
		}
	}
}

func TestAStagedSeedKeepsItsDrawnTrialToo(t *testing.T) {
	for _, seed := range []uint64{takeoverOneIn - 1, theftOneIn - 1} {
		staged, drawn := Draw(seed).Scenario, Draw(seed+unstaged).Scenario
		drawn.Name = staged.Name
		if drawn.Seed != seed || bytes.Equal(staged.Encode(), drawn.Encode()) {
			t.Errorf("seed %d, unstaged, draws:\n%s", seed, drawn.Encode())
		}
	}
}

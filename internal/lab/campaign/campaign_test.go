package campaign

import (
	"bytes"
	"flag"
	"testing"

	"tidecast/internal/lab/scenario"
)

var seeds = flag.Uint64("seeds", 12, "how many seeds TestCampaign tries")

func TestCampaign(t *testing.T) {
	var tried uint64
	err := Campaign{Count: *seeds}.Run(t.Context(), func(failure *Failure) {
		if tried++; failure != nil {
			t.Error(failure)
		}
	})
	if err != nil || tried != *seeds {
		t.Errorf("%d seeds were tried: %v", tried, err)
	}
}

func TestTrialsAreValidRepeatableAndCoverEveryEvent(t *testing.T) {
	kinds := map[scenario.Kind]bool{}
	for seed := range uint64(2000) {
		s := Draw(seed).Scenario
		if _, err := scenario.Parse(s.Encode()); err != nil || !bytes.Equal(s.Encode(), Draw(seed).Scenario.Encode()) {
			t.Fatalf("seed %d: %v\n%s", seed, err, s.Encode())
		}
		for _, event := range s.Events {
			kinds[event.Do] = true
		}
	}
	if len(kinds) != 13 {
		t.Errorf("only these events occur: %v", kinds)
	}
}

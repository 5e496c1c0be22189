package sim

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// Six tablets can just hear the edge of a large camp, so those slow pairs look like a river's crossings. Ten relays join them to it well.
func TestATabletOnTheRimOfACampGivesUpSlowLinksThatAreTheCut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	text, err := os.ReadFile("testdata/rim-of-a-camp.yaml")
	if err != nil {
		t.Fatal(err)
	}
	for _, seed := range []uint64{1, 4} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			site, err := scenario.Parse(bytes.Replace(text, []byte("seed: 1"), fmt.Append(nil, "seed: ", seed), 1))
			if err != nil {
				t.Fatal(err)
			}
			run, err := New(site, Options{StandIn: true, Workers: 2})
			if err != nil {
				t.Fatal(err)
			}
			const offered, onTheirWay = 40*20 + 45*600, 600 / 4
			if runUntil(t, run, 85); run.Accepted() < offered-onTheirWay {
				t.Errorf("the post has accepted %d of %d, so a pile is left", run.Accepted(), offered)
			}
		})
	}
}

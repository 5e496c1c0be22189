package sim

import (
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
	site, err := scenario.Parse(text)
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
}

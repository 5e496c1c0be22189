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
	runUntil(t, run, 80)
	before := run.Accepted()
	if runUntil(t, run, 85); run.Accepted()-before < 3000 {
		t.Errorf("the post accepted %d in 5 s, under a load of 600", run.Accepted()-before)
	}
}

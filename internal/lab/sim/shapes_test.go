package sim

import (
	"flag"
	"testing"

	"tidecast/internal/lab/scenario/anysite"
)

var allShapes = flag.Bool("all-shapes", false, "run TestAnySite on every shape and radio")

func TestALoopIsFilledFromBothSides(t *testing.T) {
	t.Parallel()
	settled := keepsPromises(t, start(t, `nodes: 8, duration: 82s, radio: {loss: 0.01, latency: 40ms}, load: [{pps: max}],
		links: [[0,1,100], [1,2,100], [2,3,100], [3,4,100], [4,5,100], [5,6,100], [6,7,100], [7,0,100]]`, quick), 14_000).Settled
	if settled.Share < 0.93 {
		t.Errorf("the worst tablet got %.3f of the cut; one side alone is 0.5", settled.Share)
	}
}

func TestAnySite(t *testing.T) {
	if !*allShapes {
		t.Skip("needs -all-shapes")
	}
	sites, err := anysite.All(1, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, site := range sites {
		t.Run(site.Name, func(t *testing.T) {
			t.Parallel()
			run, err := New(site, quick)
			if err != nil {
				t.Fatal(err)
			}
			keepsPromises(t, run, 1000)
		})
	}
}

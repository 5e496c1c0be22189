package sim

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/lab/scenario/anysite"
	"tidecast/internal/testkit/longtest"
)

var allShapes = flag.Bool("all-shapes", false, "run TestAnySite on every shape and radio")

func TestALoopIsFilledFromBothSides(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	settled := keepsPromises(t, start(t, `nodes: 8, duration: 82s, radio: {loss: 0.01, latency: 40ms}, load: [{pps: max}],
		links: [[0,1,100], [1,2,100], [2,3,100], [3,4,100], [4,5,100], [5,6,100], [6,7,100], [7,0,100]]`, quick), 14_000).Settled
	if settled.Share < 0.93 {
		t.Errorf("the worst tablet got %.3f of the cut; one side alone is 0.5", settled.Share)
	}
}

// The search overloads so far a site for seconds, and it then carries half of its cut.
func TestASearchIsNotMisledByTheJamThatItMakes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	var links []string
	for node := range 20 {
		links = append(links, fmt.Sprintf("[%d,%d,96]", node, node+4))
	}
	for node := range 24 {
		if node%4 < 3 {
			links = append(links, fmt.Sprintf("[%d,%d,400]", node, node+1))
		}
	}
	keepsPromises(t, start(t, `seed: 1, nodes: 24, duration: 85s, radio: {latency: 80ms, jitter: 20ms, loss: 0.02}, disk: {sync_time: 100ms},
		load: [{pps: max}], links: [`+strings.Join(links, ",")+"]", quick), 1000)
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

// Every shape on the near radio. The figures page has the whole sweep, and its misses.
func TestUnevenDays(t *testing.T) {
	longtest.Only(t)
	days, err := anysite.Days(1)
	if err != nil {
		t.Fatal(err)
	}
	for _, day := range days {
		if day.Radio.Latency > anysite.Radios[0].Latency {
			continue
		}
		t.Run(day.Name, func(t *testing.T) {
			t.Parallel()
			run, err := New(day, quick)
			if err != nil {
				t.Fatal(err)
			}
			if result, err := run.Judge(t.Context()); err != nil || !result.OK() || result.Settled == nil {
				t.Errorf("%v, %v", result, err)
			}
		})
	}
}

func TestABoatThatPassesCostsTheOthersNothing(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 4, links: [[0,1,400], [0,2,400], [1,2,400], [2,3,40]], duration: 60s, load: [{pps: 200}], events: [
		{at: 0s, do: link, a: 2, b: 3, pps: 0}, {at: 20s, do: link, a: 2, b: 3, pps: 40}, {at: 40s, do: link, a: 2, b: 3, pps: 0}]`, quick)
	for second := 20.0; second < 55; second++ {
		if runUntil(t, run, second); float64(run.Cursor(1).Seq) < 200*(second-0.5) {
			t.Fatalf("at %v s a tablet ashore had %d updates of %v", second, run.Cursor(1).Seq, 200*second)
		}
	}
	if run.Cursor(3).Seq < 15*40 {
		t.Errorf("the boat got %d updates in 20 s", run.Cursor(3).Seq)
	}
}

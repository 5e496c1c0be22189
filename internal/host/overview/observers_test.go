package overview_test

import (
	"slices"
	"testing"

	"tidecast/internal/host/overview"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

func TestAnObserverIsShownAndIsNotBlamedForThePace(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	o := simulate(t, `{duration: 60s, nodes: 7, observers: [4, 5], links: [[0,1,400], [0,2,400], [1,2,400], [2,3,100], [0,4,28], [1,5,400], [5,6,400]],
	  load: [{pps: 300}]}`, sim.Options{}).at(50, 0)
	for _, row := range o.Tablets {
		if row.Observer != (row.Name == "n4" || row.Name == "n5") || row.Needed != (row.Name == "n5") || (row.State == overview.Observing) != (row.Name == "n4") {
			t.Errorf("a row is %+v", row)
		}
	}
	if o.Counts[overview.Behind] > 0 || !slices.Equal(o.Narrowest.Beyond, []string{"n3"}) {
		t.Errorf("the counts are %v, and the narrowest place is %+v", o.Counts, o.Narrowest)
	}
}

func TestAnObserverThatKeepsUpWithASlowCrewIsNotNamedBesideIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	m := simulate(t, "{duration: 60s, nodes: 5, observers: [4], links: ["+triangle+", [1,3,60], [2,4,62]], load: [{pps: 100}]}", sim.Options{})
	pageOf(t, m.at(20, 0), 0).Await("The narrowest place is the link to n3", "Let n3 fall behind")
}

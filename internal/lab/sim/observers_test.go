package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

// boatsAt200 has nodes 0 to 3, and a cut of 200. Headquarters is node 4.
const boatsAt200 = "[0,1,400], [0,2,400], [1,2,400], [1,3,100], [2,3,100]"

func acceptedRate(t *testing.T, run *Sim, from, to float64) float64 {
	t.Helper()
	runUntil(t, run, from)
	before := run.Accepted()
	runUntil(t, run, to)
	return float64(run.Accepted()-before) / (to - from)
}

func TestAnObserverSlowsNobodyAndHasOrdersAndTheStateFirst(t *testing.T) {
	t.Parallel()
	run := start(t, "nodes: 5, observers: [4], links: ["+boatsAt200+", [0,4,28]], duration: 1h, load: [{pps: 150, subjects: 20}]", Options{StandIn: true, UrgentEvery: 301})
	run.ReadUrgent(4)
	if rate := acceptedRate(t, run, 10, 20); rate < 140 {
		t.Errorf("the post accepts %v a second", rate)
	}
	run.ReadState(4)
	runUntil(t, run, 35)
	if delays := orderDelays(t, run.recorder.Take(), 4, 30*time.Second); len(delays) < 14 || slices.Max(delays) > 5*time.Second {
		t.Errorf("it got its orders after %v", delays)
	}
	if values, read := len(run.hosts[4].stateReader.watched.values), run.Cursor(4).Seq; values != 21 || read > run.Accepted()/4 {
		t.Errorf("it has %d values, and %d of %d updates", values, read, run.Accepted())
	}
}

func TestAnObserverStaysOneThroughATakeoverASplitAndALostDisk(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 6, spares: [1], observers: [4], links: ["+boatsAt200+`, [2,5,400], [1,5,400], [3,4,28]], duration: 1h, load: [{pps: 120}],
		events: [{at: 15s, do: power_loss, nodes: [0]}, {at: 40s, do: partition, nodes: [4]}, {at: 50s, do: heal},
			{at: 70s, do: restart, nodes: [4], disk: empty}, {at: 130s, do: restart, nodes: [0], disk: kept}]`, Options{StandIn: true})
	for _, from := range []float64{25, 52, 72, 120, 160} { // a tablet that is behind asks the post to slow after 45 s
		if rate := acceptedRate(t, run, from, from+10); rate < 110 {
			t.Errorf("from %v s the post accepts %v a second", from, rate)
		}
	}
	if post, _ := run.Node(0); !post.Ledger().Leads() {
		t.Error("the role has not been handed back")
	}
}

func TestTabletsKeepEveryPromiseBesideAndBehindObservers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const gateway = "nodes: 6, observers: [4], links: [" + boatsAt200 + ", [0,4,60], [4,5,400]]"
	for name, c := range map[string]struct {
		site string
		cut  float64
	}{
		"beside one with two links":      {"nodes: 5, observers: [4], links: [" + boatsAt200 + ", [0,4,80], [3,4,40]]", 200},
		"beside two behind one link":     {"nodes: 6, observers: [4, 5], links: [" + boatsAt200 + ", [0,4,80], [4,5,400]]", 200},
		"in a ring with one":             {"nodes: 5, observers: [1], links: [[0,1,80], [1,2,80], [2,3,80], [3,4,80], [4,0,80]]", 160},
		"behind one":                     {gateway, 60},
		"back behind one":                {gateway + ", events: [{at: 10s, do: crash, nodes: [5]}, {at: 25s, do: restart, nodes: [5]}]", 60},
		"behind one, and before another": {"nodes: 7, observers: [4, 6], links: [" + boatsAt200 + ", [0,4,100], [4,5,400], [5,6,60]]", 100},
		"with one as the third disk":     {"nodes: 3, observers: [2], links: [[0,1,400], [0,2,40]]", 40},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := start(t, fmt.Sprintf("%s, radio: {loss: 0.01}, duration: 110s, load: [{pps: max}]", c.site), Options{StandIn: true})
			if cut := keepsPromises(t, run, 3000).Settled.CutPPS; cut < 0.98*c.cut || cut > c.cut {
				t.Errorf("the promises were judged on a cut of %v", cut)
			}
		})
	}
}

func TestThePostTakesItsThirdDiskFromTheBestLinkedObserver(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 4, observers: [2, 3], links: [[0,1,400], [0,2,28], [0,3,400]], duration: 1h, load: [{pps: 200}]", Options{StandIn: true})
	if rate := acceptedRate(t, run, 60, 70); rate < 190 {
		t.Errorf("the post accepts %v a second", rate)
	}
}

func TestAnObserverThatIsFarBehindHearsTheCrewsWhileThePostIsDown(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 5, observers: [4], links: ["+boatsAt200+`, [2,4,40]], duration: 60s, load: [{pps: 150}],
		reports: [{every: 700ms, until: 40s, bytes: 200, nodes: [1, 3]}], events: [{at: 20s, do: crash, nodes: [0]}]`, Options{StandIn: true})
	if result, err := run.Judge(t.Context()); err != nil || result.Broken() != nil || result.Heard.Due == 0 {
		t.Fatal(result.Summary(), err)
	}
}

func TestATabletBehindAnObserverIsAsPromptAsBehindAnyRelay(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 6, observers: [4], links: ["+boatsAt200+", [0,4,40], [4,5,400]], duration: 85s, load: [{pps: max}]", Options{StandIn: true})
	if p99 := keepsPromises(t, run, 3000).Settled.P99S; p99 > 1.5 {
		t.Errorf("the p99 delay is %v s", p99)
	}
}

// The map keeps jumping to the present, and fetches pages of the state there.
func TestAnObserversReaderOfTheStreamHasItsShareBesideAMap(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, "nodes: 5, observers: [4], links: ["+boatsAt200+`, [0,4,400]], duration: 1h, load: [{pps: 100, subjects: 20}],
		events: [{at: 10s, do: link, a: 0, b: 4, pps: 40}]`, Options{StandIn: true, UrgentEvery: 301})
	run.ReadUrgent(4)
	run.ReadState(4)
	if read, _ := pace(t, run, 4, 70, 270); read < 0.05*40 {
		t.Error("it is due 7% of a link of 40")
	}
}

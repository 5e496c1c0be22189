package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/check"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/places"
)

func survey(t testing.TB, rate float64, points ...scenario.Point) *Plan {
	var all []places.Place
	for i, point := range points {
		place := places.Place{Lat: 51.5, Lon: -2.6}.At(point)
		place.Name = fmt.Sprint("Boat ", i)
		all = append(all, place)
	}
	p, err := Survey(all, scenario.New().Radio, Incompressible(rate))
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func scattered(count int, metres float64) (points []scenario.Point) {
	random := rand.New(rand.NewPCG(1, 2))
	for range count {
		points = append(points, scenario.Point{metres * random.Float64(), metres * random.Float64()})
	}
	return points
}

func TestAPlanNamesTheCutAndWhoIsOutOfReach(t *testing.T) {
	p := survey(t, 300, scenario.Point{0, 0}, scenario.Point{-1400, 0}, scenario.Point{0, 3000}, scenario.Point{1300, 0})
	for _, want := range []string{"cannot carry 300", "Out of reach: Boat 2.", "Beyond it: Boat 1.", "Boat 0 to Boat 1: 1400 m, 70 packets"} {
		if !strings.Contains(p.Findings(), want) {
			t.Errorf("%q is not in:\n%s", want, p.Findings())
		}
	}
}

func TestOneRelayIsProposedWhereOneWillDo(t *testing.T) {
	p := survey(t, 300, scenario.Point{0, 0}, scenario.Point{0, 100}, scenario.Point{1600, 0}, scenario.Point{1600, 100})
	if p.Enough() || !p.Propose(p.Need()) || len(p.Relays) != 1 || !strings.Contains(p.Proposal(), "51.500449, -2.588479 (802 m") {
		t.Errorf("%s", p.Proposal())
	}
	if p.Propose(Incompressible(1400).Need()) {
		t.Error("four links of 400 were found enough for 1,647")
	}
}

func TestAPlanSaysWhatOneLossWouldDo(t *testing.T) {
	for want, points := range map[string][]scenario.Point{
		"Losing Relay 1 cuts off Boat 2, Boat 3, and stops the whole site": {{0, 0}, {0, 100}, {1600, 0}, {1600, 100}},
		// One link of 1,480 m is left, at 46 packets a second.
		"Losing Relay 1 slows the site from 300 to about 39 updates": {{0, 0}, {-100, 0}, {1480, 0}, {1580, 0}},
		"Losing Boat 2 stops the whole site":                         {{0, 0}, {0, 10}, {10, 0}},
		"Losing Boat 1 cuts off Boat 2,":                             {{0, 0}, {0, 10}, {0, 1505}},
		"keeps that rate if any one":                                 scattered(30, 500),
	} {
		rate := 300.0
		if len(points) == 3 {
			rate = 30
		}
		p := survey(t, rate, points...)
		if !p.Enough() && !p.Propose(p.Need()) || !strings.Contains(p.Risks(), want) {
			t.Errorf("%q is not in:\n%s%s", want, p.Proposal(), p.Risks())
		}
	}
}

// The links that stand behind a proposal are checked here by a max-flow to every node.
func TestProposalsHoldWithinTheSlots(t *testing.T) {
	for _, metres := range []float64{7000, 12000, 20000} {
		p := survey(t, 300, scattered(60, metres)...)
		s, found := p.site(p.Need()).linkedAfresh().relieved()
		if !found || len(s.points) == 60 {
			t.Fatalf("%v m: found %v, with %d nodes", metres, found, len(s.points))
		}
		graph := flow.New(len(s.points), s.Links)
		for node := range s.points {
			peers := map[int]bool{}
			for peer := range graph.Neighbours(node) {
				peers[peer] = true
			}
			if got := graph.MaxFlow([]int{0}, node, 1000); got < p.Need() || graph.Degree(node) > 4 || len(peers) < graph.Degree(node) {
				t.Errorf("%v m: node %d gets %.0f over %d links to %d peers", metres, node, got, graph.Degree(node), len(peers))
			}
		}
		if slices.ContainsFunc(s.Links, func(e flow.Edge) bool { return e.Capacity != s.radio.RateAt(distance(s.points[e.A], s.points[e.B])) }) {
			t.Errorf("%v m: a link does not have the rate of its length", metres)
		}
	}
}

func BenchmarkPlanFor800(b *testing.B) {
	for _, km := range []float64{2, 16, 28, 45} {
		b.Run(fmt.Sprint(km, "km"), func(b *testing.B) {
			for b.Loop() {
				p := survey(b, 300, scattered(800, 1000*km)...)
				if !p.Enough() && !p.Propose(p.Need()) {
					b.Fatal("no plan")
				}
				b.ReportMetric(float64(len(p.Relays)), "relays")
				b.ReportMetric(float64(len(p.Losses())), "losses")
			}
		})
	}
}

func TestNoPlanIsWiderThanASharedChannel(t *testing.T) {
	all, radio := survey(t, 300, scattered(9, 100)...).Places, scenario.New().Radio
	radio.Channel = scenario.Channel{PPS: 863, Queue: 100}
	if _, err := Survey(all, radio, Incompressible(300)); err == nil || !strings.Contains(err.Error(), "shared channel gives each tablet 107") {
		t.Errorf("at 300 a second: %v", err)
	}
	if p, err := Survey(all, radio, Incompressible(80)); err != nil || !p.Enough() {
		t.Errorf("at 80 a second: %v", err)
	}
	// Two tablets would have enough, but the relay that one needs takes a share too.
	p, err := Survey(survey(t, 300, scenario.Point{}, scenario.Point{0, 10}, scenario.Point{0, 1600}).Places, radio, Incompressible(300))
	if err != nil || p.Propose(p.Need()) {
		t.Errorf("with a relay: %v", err)
	}
}

func TestOneUnluckySeedLeavesAPlanUnconfirmed(t *testing.T) {
	p := survey(t, 300, scattered(10, 100)...)
	s, err := p.Scenario("")
	if err != nil {
		t.Fatal(err)
	}
	for unlucky, confirmed := range map[uint64]bool{0: false, 5: false, 99: true} {
		result, err := p.Try(s, func(trial *scenario.Scenario) (*check.Result, error) {
			got := map[bool]float64{true: 240, false: 300}[trial.Seed == unlucky]
			return &check.Result{Settled: &check.Settled{MeanPPS: got, WorstPPS: got}}, nil
		})
		if err != nil || p.ConfirmedBy(result) != confirmed {
			t.Errorf("with seed %d unlucky: %+v, %v", unlucky, result.Settled, err)
		}
	}
}

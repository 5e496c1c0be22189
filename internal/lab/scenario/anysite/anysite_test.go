package anysite

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"tidecast/internal/lab/scenario"
)

func TestEverySiteIsAScenarioWithASlotForEachPair(t *testing.T) {
	for seed := range uint64(20) {
		sites, err := All(seed, 0.75)
		if err != nil || len(sites) != len(Shapes)*len(Radios) {
			t.Fatalf("%d sites, %v", len(sites), err)
		}
		for _, s := range sites {
			again, err := scenario.Parse(s.Encode())
			if err != nil || !reflect.DeepEqual(again.Links, s.Links) {
				t.Fatalf("%s does not read back: %v", s.Name, err)
			}
			pairs := make([]int, s.Nodes)
			for _, link := range s.Links {
				pairs[link.A]++
				pairs[link.B]++
			}
			if cut := Cut(s); slices.Max(pairs) > s.Radio.MaxLinks || cut < 30 || math.Abs(s.Load[0].PPS-0.75*cut) > 0.5 {
				t.Errorf("%s: up to %d pairs a node, a cut of %.0f, offered %.0f", s.Name, slices.Max(pairs), cut, s.Load[0].PPS)
			}
		}
	}
}

func TestEveryDayIsAScenarioThatItsCutCanCarry(t *testing.T) {
	for seed := range uint64(5) {
		days, err := Days(seed)
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range days {
			if again, err := scenario.Parse(s.Encode()); err != nil || len(again.Events) != len(s.Events) {
				t.Fatalf("%s does not read back: %v", s.Name, err)
			}
			offered := 0.0
			for i, load := range s.Load[1:] {
				offered += s.Load[i].PPS * (load.At - s.Load[i].At).Seconds()
			}
			if s.Layout != nil && offered > 0.75*Cut(s)*s.Duration.Seconds() { // a boat is no part of the cut
				t.Errorf("%s is offered %.0f packets, with a cut of %.0f", s.Name, offered, Cut(s))
			}
		}
	}
}

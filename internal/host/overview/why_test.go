package overview_test

import (
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/host/overview"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

const triangle = "[0,1,400], [0,2,400], [1,2,400]"

// throughout fails a test at the first second, from one to another, at which the post's overview is not right.
func (m mesh) throughout(from, to int, right func(overview.Overview) bool) {
	m.t.Helper()
	for second := from; second <= to; second++ {
		if o := m.at(second, 0); !right(o) {
			m.t.Fatalf("at %d s the post holds back because %q, the narrowest place is %+v, and the first row %+v", second, o.Why, *o.Narrowest, o.Tablets[0])
		}
	}
}

func TestARelayIsAdvisedForTheTabletThatHoldsThePostBack(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 60s, nodes: 5, links: ["+triangle+", [1,3,40], [2,4,150]], load: [{pps: 300}]}", sim.Options{MinRate: 100})
	m.throughout(30, 45, func(o overview.Overview) bool {
		return o.Narrowest.Who() == "n4" && o.Narrowest.Limiting && strings.HasPrefix(o.Why, "the links to n4 carry only")
	})
}

func TestATabletThatCatchesUpOnAWiderLinkIsNotBlamed(t *testing.T) {
	longtest.Only(t)
	for _, wider := range []string{"[3,4,100]", "[1,4,100]"} { // beyond the narrow link, and beside it
		m := simulate(t, "{duration: 120s, nodes: 5, links: ["+triangle+", [2,3,60], "+wider+`], load: [{pps: 300}],
		  events: [{at: 10s, do: crash, nodes: [4]}, {at: 35s, do: restart, nodes: [4]}]}`, sim.Options{})
		m.throughout(40, 60, func(o overview.Overview) bool {
			return strings.HasPrefix(o.Why, "the links to ") && strings.Contains(o.Why, "n3")
		})
	}
}

func TestATabletThatNeverLeftIsNotCatchingUp(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 120s, nodes: 5, links: ["+triangle+`, [2,3,400], [3,4,400]], load: [{pps: 380}],
	  events: [{at: 20s, do: link, a: 2, b: 3, pps: 40}]}`, sim.Options{})
	behind := 0
	m.throughout(20, 60, func(o overview.Overview) bool {
		behind += o.Counts[overview.Behind]
		return !strings.Contains(o.Why, "catching up")
	})
	if behind == 0 {
		t.Error("no tablet fell behind")
	}
}

func TestEquallySlowLinksAreAllNamed(t *testing.T) {
	longtest.Only(t)
	for _, second := range []string{"[2,4,60]", "[3,4,60]"} { // beside the first, and beyond it
		m := simulate(t, "{duration: 60s, nodes: 6, links: ["+triangle+", [1,3,60], [2,5,100], "+second+"], load: [{pps: 300}]}", sim.Options{})
		m.throughout(30, 45, func(o overview.Overview) bool {
			return slices.Equal(o.Narrowest.Beyond, []string{"n3", "n4"}) && len(o.Narrowest.Links) == 2 && o.Narrowest.Rate < 70 &&
				strings.Contains(o.Why, "n3") && strings.Contains(o.Why, "and n4 carry only")
		})
	}
}

func TestANewTabletsLagIsTheAgeOfWhatItLacksAndItsWaitIsGiven(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		events string
		latest bool
	}{
		"from the start":          {},
		"with a map open":         {latest: true},
		"after the post restarts": {events: "{at: 32s, do: crash, nodes: [0]}, {at: 33s, do: restart, nodes: [0]}, "},
	} {
		m := simulate(t, "{duration: 90s, "+tail+`load: [{pps: 200}, {at: 30s, pps: 10}],
		  events: [{at: 0s, do: crash, nodes: [3]}, `+c.events+"{at: 45s, do: restart, nodes: [3]}]}", sim.Options{})
		m.runTo(46)
		m.ReadLatest(3, c.latest)
		// It has what the post made in its first 5 s at most, and gains 30 packets a second on some 5,500.
		row := m.at(65, 0).Tablets[0]
		if row.State != overview.Behind || *row.Lag < 45 || *row.Lag > 65 || row.CatchUp == nil || math.Abs(*row.CatchUp-190) > 70 {
			t.Errorf("%s: the lag is %v, in %s", name, *row.Lag, asJSON(row))
		}
	}
}

func asJSON(value any) []byte {
	text, _ := json.Marshal(value)
	return text
}

func TestAMinRateIsOfferedThatLeavesOnlyTheSlowestBehind(t *testing.T) {
	m := simulate(t, "{duration: 60s, nodes: 5, links: ["+triangle+", [1,3,40], [2,4,80]], load: [{pps: 100}]}", sim.Options{})
	m.throughout(15, 20, func(o overview.Overview) bool { return o.MinRateOffer > 50 && o.MinRateOffer < 70 })
}

func TestARelayIsAdvisedForEveryTabletThatIsLeftBehind(t *testing.T) {
	longtest.Only(t)
	m := simulate(t, "{duration: 60s, nodes: 5, links: ["+triangle+", [1,3,40], [2,4,80]], load: [{pps: 100}]}", sim.Options{MinRate: 160})
	m.throughout(45, 55, func(o overview.Overview) bool {
		return o.Narrowest.LeftBehind && slices.Equal(o.Narrowest.Beyond, []string{"n3", "n4"})
	})
}

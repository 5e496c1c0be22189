package overview_test

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/host/overview"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

// line is a site whose nodes stand in a row, with the post at one end.
func line(t *testing.T, nodes int, rest string) mesh {
	var links []string
	for i := range nodes - 1 {
		links = append(links, fmt.Sprintf("[%d,%d,400]", i, i+1))
	}
	return simulate(t, fmt.Sprintf("{duration: 200s, nodes: %d, links: [%s], %s}", nodes, strings.Join(links, ","), rest), sim.Options{})
}

func TestFarTabletsAreNotSilentWhenTheStreamSlows(t *testing.T) {
	longtest.Only(t)
	for _, pace := range []int{0, 10} {
		m := line(t, 32, fmt.Sprintf("load: [{at: 0s, pps: 50}, {at: 30s, pps: %d}]", pace))
		for second := 30; second < 70; second++ {
			if o := m.at(second, 0); o.Counts[overview.Current] != 31 {
				t.Fatalf("%d s after the stream fell to %d a second, the counts are %v", second-30, pace, o.Counts)
			}
		}
	}
}

func TestADeadTabletIsSilentInTimeAndStaysSo(t *testing.T) {
	longtest.Only(t)
	for name, c := range map[string]struct {
		nodes  int
		load   string
		within int // seconds from its death, which include its last report's way to the post
	}{
		"far, in a stream that pauses later": {20, "{at: 65s, pps: 0}", 13},
		"far, long after a pause":            {20, "{at: 20s, pps: 0}, {at: 25s, pps: 50}", 13},
		"near, as the stream pauses":         {8, "{at: 50s, pps: 0}", 12},
		"far, as the stream pauses":          {20, "{at: 50s, pps: 0}", 13},
		"far, in a stream that keeps pausing": {
			20, "{at: 50s, pps: 0}, {at: 56s, pps: 50}, {at: 62s, pps: 0}, {at: 68s, pps: 50}, {at: 74s, pps: 0}", 13,
		},
	} {
		last := c.nodes - 1
		m := line(t, c.nodes, fmt.Sprintf("load: [{at: 0s, pps: 50}, %s], events: [{at: 50s, do: crash, nodes: [%d]}]", c.load, last))
		for second := 50 + c.within; second < 85; second++ {
			if state := stateOf(m.at(second, 0), fmt.Sprint("n", last)); state != overview.Silent {
				t.Errorf("%s: it is %s %d s after it died", name, state, second-50)
				break
			}
		}
	}
}

func TestAFarTabletThatDiesAsTheStreamPausesIsSilentAsSoonAsAnother(t *testing.T) {
	longtest.Only(t)
	m := line(t, 20, "load: [{at: 0s, pps: 50}, {at: 50s, pps: 0}], events: [{at: 50s, do: crash, nodes: [19]}]")
	if state := stateOf(m.at(63, 0), "n19"); state != overview.Silent {
		t.Fatalf("13 s after it died, it is %s", state)
	}
}

func TestTabletsWhoseReportsMustGoTheLongWayRoundAreNotSilent(t *testing.T) {
	longtest.Only(t)
	var ring []string
	for i := range 30 {
		ring = append(ring, fmt.Sprintf("[%d,%d,400]", i, (i+1)%30))
	}
	const story = "{duration: 200s, nodes: 30, links: [%s], load: [{at: 0s, pps: 5}], events: [{at: 50s, do: crash, nodes: [1]}]}"
	m := simulate(t, fmt.Sprintf(story, strings.Join(ring, ",")), sim.Options{})
	for second := 50; second < 90; second++ {
		if silent := m.at(second, 0).Counts[overview.Silent]; silent > 1 {
			t.Fatalf("at %d s, %d tablets are shown as silent, and one is dead", second, silent)
		}
	}
}

func TestFarTabletsOfAnIdleLossyLineAreNotSilent(t *testing.T) {
	longtest.Only(t)
	m := line(t, 80, "seed: 82, radio: {loss: 0.15}, load: [{at: 0s, pps: 0}]")
	for second := 60; second < 150; second++ {
		if silent := m.at(second, 0).Counts[overview.Silent]; silent > 0 {
			t.Fatalf("at %d s, %d working tablets are shown as silent", second, silent)
		}
	}
}

const roughRadio = "radio: {loss: 0.1, clock_drift: 1000}, "

func TestSilenceIsPromptAndExactAt100Hops(t *testing.T) {
	longtest.Only(t)
	m := line(t, 101, roughRadio+"load: [{at: 0s, pps: 0}], events: [{at: 80s, do: crash, nodes: [97]}, {at: 120s, do: restart, nodes: [97]}]")
	for second := 60; second < 170; second++ {
		least, most := 0, 0
		if second >= 80 && second < 140 {
			most = 4
		}
		if second >= 105 && second <= 120 {
			least = 4
		}
		if o := m.at(second, 0); o.Counts[overview.Silent] < least || o.Counts[overview.Current] < 100-most {
			t.Fatalf("at %d s the counts are %v", second, o.Counts)
		}
	}
}

func TestReportsThatWaitedForAFrozenPostMakeNoDeadTabletCurrent(t *testing.T) {
	for frozen := 5; frozen < 9; frozen++ { // while the first reports, which go as news, are still coming
		m := simulate(t, fmt.Sprintf(`{duration: 60s, %s load: [{pps: 0}], events: [{at: %ds, do: pause, nodes: [0]},
		  {at: %ds, do: crash, nodes: [3, 4, 5, 6, 7]}, {at: 26s, do: resume, nodes: [0]}]}`, crews, frozen, frozen+2), sim.Options{})
		for second := 27; second < 40; second++ {
			if o := m.at(second, 0); o.Counts[overview.Current] > 2 {
				t.Fatalf("frozen from %d s, at %d s its counts are %v", frozen, second, o.Counts)
			}
		}
	}
}

package sim

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/base/promise"
	"tidecast/internal/testkit/longtest"
)

// It matters whether a tablet reviews itself between the new term and its first stamp, so the new post comes at several moments.
func TestANewPostDoesNotWaitForTabletsThatAreCatchingUp(t *testing.T) {
	t.Parallel()
	for late := 0; late < 50; late += 10 {
		run := start(t, fmt.Sprintf(`nodes: 8, spares: [1], duration: 40s, load: [{pps: 200}], radio: {latency: 30ms, jitter: 10ms},
			links: [[0,1,400], [0,2,400], [1,2,400], [2,3,400], [3,4,400], [4,5,400], [5,6,400], [6,7,400]],
			events: [{at: 5s, do: crash, nodes: [5, 6, 7]}, {at: 25s, do: restart, nodes: [5, 6, 7]},
				{at: 30s, do: power_loss, nodes: [0]}, {at: %dms, do: promote, spare: 1}]`, 30500+late), Options{StandIn: true, Workers: 1})
		for until := 32.0; until <= 36; until += 0.25 {
			runUntil(t, run, until)
			post, now := run.Node(1)
			if status := post.Status(now); status.WorstLag > promise.Delay {
				t.Errorf("promoted %d ms later, it waits at %.2f s for tablet %d, which is %v behind", late, until, status.Slowest, status.WorstLag)
			}
		}
		if run.Post() != 1 {
			t.Errorf("promoted %d ms later, the spare did not take over", late)
		}
	}
}

// The load is 68% of the tablet's link. When the new post begins, the tablet lacks some 40 s of that link, and the pause has left a pile.
func TestANewPostGoesOnForAReturningTabletWhereTheLoadFits(t *testing.T) {
	longtest.Middling(t)
	for name, takeover := range map[string]string{
		"by itself":        "spares: [1], duration: 185s, events: [{at: 78s, do: restart, nodes: [4]}, {at: 93s, do: power_loss, nodes: [0]}, ",
		"ten seconds late": "duration: 210s, events: [{at: 93s, do: restart, nodes: [4]}, {at: 108s, do: power_loss, nodes: [0]}, {at: 118s, do: promote, spare: 1}, ",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, start(t, `nodes: 5, load: [{pps: 102}], radio: {jitter: 2ms},
				links: [[0,1,400], [0,2,400], [0,3,400], [1,2,400], [1,3,400], [2,3,400], [2,4,150]],
				`+takeover+"{at: 10s, do: crash, nodes: [4]}]", quick), 102*180)
		})
	}
}

// Four tablets return lacking 16,000 packets, and then run for only 3/8 of the time. They take in about the load, which is half of
// what their links carry. The beat is one that scans do not take for a change of the site, which would put off their deadline.
func TestANewPostGoesOnForTabletsThatAreShortOfProcessorTime(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, _ := camps(10, 0, 100)
	site = strings.Replace(site, "radio: {", "radio: {rate_by_range: [[300, 200], [900, 40]], queue: 8, scan_loss: 0.05, ", 1)
	var events strings.Builder
	for at := 46_000; at < 120_000; at += 400 {
		fmt.Fprintf(&events, ", {at: %dms, do: pause, nodes: [16,17,18,19]}, {at: %dms, do: resume, nodes: [16,17,18,19]}", at, at+250)
	}
	requireFresh(t, start(t, site+`spares: [1], duration: 120s, load: [{pps: 400}], events: [{at: 5s, do: crash, nodes: [16,17,18,19]},
		{at: 45s, do: restart, nodes: [16,17,18,19]}, {at: 60s, do: power_loss, nodes: [0]}`+events.String()+"]", quick), 10, 60)
}

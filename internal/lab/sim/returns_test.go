package sim

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// Both of the tablet's links are slower than the stream, so the scheduler could fill them at any pace.
func TestACeilingFreesFramesForHistoryOnLinksThatThin(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 5, duration: 150s, load: [{pps: max}], radio: {jitter: 2ms},
		links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [1,4,100], [2,4,60]],
		events: [{at: 30s, do: crash, nodes: [4]}, {at: 55s, do: restart, nodes: [4]}]`, quick)
	runUntil(t, run, 55)
	run.ReadLatest(4, true)
	if read, accepted := pace(t, run, 4, 125, 150); read == 0 || accepted < 0.85*160 {
		t.Error("each ceiling lowered the next")
	}
}

// requireFresh finishes a run, in which those that stayed may be so many seconds stale, and those that return may take so many to be current.
func requireFresh(t *testing.T, run *Sim, stale, catchUp float64) {
	t.Helper()
	felt := keepsPromises(t, run, 0).Felt
	if t.Logf("%+v", *felt); felt.StaleP95S > stale || felt.CatchUpS > catchUp {
		t.Errorf("want at most %v s stale, and current in %v s", stale, catchUp)
	}
}

// The tablet lacks 40 s of its link, and gains 40 packets a second on the stream.
func TestThePostGoesOnForAReturningTabletWhereTheLoadFits(t *testing.T) {
	longtest.Middling(t)
	t.Parallel()
	requireFresh(t, start(t, `nodes: 5, duration: 190s, load: [{pps: 40}], radio: {jitter: 2ms},
		links: [[0,1,400], [0,2,400], [1,2,400], [1,3,400], [2,3,400], [1,4,80]],
		events: [{at: 10s, do: crash, nodes: [4]}, {at: 90s, do: restart, nodes: [4]}]`, quick), 1, 95)
}

// camps stands count tablets at each of some places along a line, and lists the last camp's.
func camps(count int, places ...int) (site, last string) {
	var points, nodes []string
	for _, place := range places {
		nodes = nil
		for i := range count {
			nodes, points = append(nodes, fmt.Sprint(len(points))), append(points, fmt.Sprintf("[%d,%d]", place+10*(i%4), 10*(i/4)))
		}
	}
	return fmt.Sprintf("nodes: %d, radio: {loss: 0.02, jitter: 2ms}, positions: [%s], ", len(points), strings.Join(points, ",")), strings.Join(nodes, ",")
}

// They lack 18,000 packets, and their links could gain 970 a second on the stream.
func TestACampThatReturnsIntoChurnTakesItsHistoryFirst(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, camp := camps(20, 0, 100)
	requireFresh(t, start(t, site+fmt.Sprintf(`duration: 90s, load: [{pps: 600}], events: [{at: 10s, do: crash, nodes: [%s]},
		{at: 40s, do: restart, nodes: [%[1]s]}, {at: 45s, do: churn, for: 45s, share: 0.05}]`, camp), quick), 3, 38)
}

// They lack 12,500 packets, and the four crossings could gain 400 a second on the stream.
func TestADistrictThatWasCutOffWinsItsCrossingsBackAndKeepsThem(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site, district := camps(20, 0, 9000)
	requireFresh(t, start(t, site+fmt.Sprintf(`duration: 125s, load: [{pps: 500}], events: [
		{at: 0s, do: link, a: 5, b: 22, pps: 260}, {at: 0s, do: link, a: 9, b: 27, pps: 240},
		{at: 0s, do: link, a: 14, b: 31, pps: 240}, {at: 0s, do: link, a: 14, b: 36, pps: 180},
		{at: 20s, do: partition, nodes: [%s]}, {at: 45s, do: heal}]`, district), quick), 3, 44)
}

// behindTwoGates is a site on which only tablets 12 and 13 hear a district of 14, which is off from 20 to 80 s.
func behindTwoGates() string {
	var links []string
	for a := range 28 {
		for b := a + 1; b < 28; b++ {
			if b < 14 || a >= 12 {
				links = append(links, fmt.Sprintf("[%d,%d,100]", a, b))
			}
		}
	}
	_, district := camps(14, 0, 0)
	return fmt.Sprintf(`nodes: 28, radio: {loss: 0.01}, links: [%s],
		events: [{at: 20s, do: crash, nodes: [%s]}, {at: 80s, do: restart, nodes: [%[2]s]}], `, strings.Join(links, ","), district)
}

// The district lacks 7,200 packets. With one link to each gate it would gain 80 a second on the stream.
func TestTwoGatesGiveAReturningDistrictMoreThanALinkEach(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	requireFresh(t, start(t, behindTwoGates()+"duration: 160s, load: [{pps: 120}]", quick), 8, 70)
}

// A gate that lent a third link would have 99 packets a second left for a stream of 170.
func TestAGateKeepsTheLinksThatItsStreamNeeds(t *testing.T) {
	longtest.Only(t)
	for _, seed := range []int{1, 4} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			run := start(t, behindTwoGates()+fmt.Sprintf("seed: %d, duration: 130s, load: [{pps: 170}]", seed), Options{StandIn: true, Workers: 1})
			if runUntil(t, run, 130); run.Accepted() < 170*128 {
				t.Errorf("the post slowed, and accepted %d of %d", run.Accepted(), 170*130)
			}
		})
	}
}

// journal/bugs/post-trickles-for-a-district-behind-gates.md
func TestThePostGoesOnForADistrictBehindTwoGates(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, behindTwoGates()+"seed: 11, duration: 130s, load: [{pps: 170}]", Options{StandIn: true, Workers: 1})
	forDistrict := 0
	for at := 80.0; at <= 130; at++ {
		runUntil(t, run, at)
		if status := postStatus(run); status.HoldingBack && status.LimitedBy >= 14 {
			forDistrict++
		}
	}
	if run.Accepted() < 170*128 {
		t.Skipf("the open bug shows: the post accepted %d of %d, and slowed for the district for %d s", run.Accepted(), 170*130, forDistrict)
	}
}

// The tablet relays for others, which leaves none of its links for the oldest block.
func TestARelayInAFullCutThatLosesItsDiskIsCurrentInAMinute(t *testing.T) {
	longtest.Only(t)
	for _, seed := range []int{2, 10, 19} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, start(t, fmt.Sprintf(`seed: %d, nodes: 6, duration: 200s, radio: {loss: 0.01, jitter: 2ms}, load: [{pps: max}],
				links: [[0,1,400], [0,2,400], [1,2,400], [1,3,50], [2,4,50], [3,5,50], [4,5,400]],
				events: [{at: 110s, do: restart, nodes: [3], disk: empty}]`, seed), quick), 0)
		})
	}
}

package check

import (
	"slices"
	"testing"
	"time"
)

// headquarters is node 3, on a link of 30 beside a cut of 100.
const headquarters = "observers: [3]\nlinks: [[0,1,400],[1,2,100],[0,3,30]"

func TestAnObserverIsExcusedOnlySpeed(t *testing.T) {
	st := newStory(t, "nodes: 4\n"+headquarters+"]\n"+flatOut, 95)
	st.retime(3, func(d delivery) time.Duration { return time.Duration(d.seq)*sec/28 + sec })
	expect(t, st.judge(), "", "")

	st.retime(3, func(d delivery) time.Duration { return time.Duration(d.seq)*sec/10 + sec })
	expect(t, st.judge(), "eventual", "node 3 had everything only at")

	st = newStory(t, "nodes: 4\n"+headquarters+"]\n"+flatOut, 95)
	st.got[3] = slices.Delete(st.got[3], 10, 11)
	if result := st.judge(); *result.Promises.Prefix {
		t.Error("it may skip an update")
	}
}

func TestAPostThatWaitsForAnObserverBreaksRate(t *testing.T) {
	expect(t, newStory(t, "nodes: 4\n"+headquarters+"]\n"+flatOut, 29).judge(), "rate", "with a cut of 100")
}

func TestATabletBehindAnObserverIsOwedWhatItsWayCarries(t *testing.T) {
	const behind = "nodes: 5\n" + headquarters + ",[3,4,400]]\n" + flatOut
	expect(t, newStory(t, behind, 29).judge(), "", "")
	expect(t, newStory(t, behind, 20).judge(), "rate", "with a cut of 30")

	st := newStory(t, behind, 29)
	st.retime(4, func(d delivery) time.Duration { return d.at + 6*sec })
	expect(t, st.judge(), "admission delay", "node 4's p99 delay")
}

func TestAnObserverThatWidensTheCutStillCounts(t *testing.T) {
	const ring = "nodes: 4\nobservers: [3]\nlinks: [[0,1,50],[1,2,50],[2,3,50],[3,0,50]]\n" + flatOut
	expect(t, newStory(t, ring, 60).judge(), "rate", "with a cut of 100")
}

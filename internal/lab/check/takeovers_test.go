package check

import (
	"testing"

	"tidecast/internal/lab/record"
)

// The post has three neighbours, and the rest hold together without any one of them.
const wheel = "nodes: 6\nlinks: [[0,1,400],[0,2,400],[0,3,400],[1,2,400],[2,3,400],[1,4,400],[3,5,400],[4,5,400]]\n"

func TestATakeoverIsOwedWhereverThePanelMustHaveAgreed(t *testing.T) {
	t.Parallel()
	for rest, broken := range map[string]string{
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0]}]":                                                        "admission",
		wheel + "spares: [4]\nevents: [{at: 10s, do: partition, nodes: [0]}]":                                                    "admission",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 2]}]":                                                     "admission",
		wheel + "events: [{at: 10s, do: crash, nodes: [0]}]":                                                                     "",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 4]}]":                                                     "",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 1, 2]}]":                                                  "",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 1, 2, 3]}]":                                               "",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 1, 2]}, {at: 10s, do: restart, nodes: [3], disk: empty}]": "",
		wheel + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 2]}, {at: 10s, do: restart, nodes: [1], disk: empty}]":    "",
		twoBridges + "spares: [4]\nevents: [{at: 10s, do: crash, nodes: [0, 1]}]":                                                "",
	} {
		st := newStory(t, "duration: 25s\nload: [{at: 0s, pps: 5}]\n"+rest, 100)
		st.updates, st.answers = st.updates[:49], st.answers[:49]
		st.keepFirst(49)
		t.Run(rest, func(t *testing.T) { expect(t, st.judge(), broken, "") })
	}
}

func TestATakeoverFromAPostThatCouldAcceptIsCounted(t *testing.T) {
	t.Parallel()
	for events, needless := range map[string]int{
		"": 1,
		"{at: 16s, do: link, a: 0, b: 3, pps: 0}":                      1,
		"{at: 16s, do: partition, nodes: [0, 3]}, {at: 19s, do: heal}": 0,
		"{at: 17100ms, do: restart, nodes: [0]}":                       0,
	} {
		st := newStory(t, wheel+"duration: 40s\nload: [{at: 0s, pps: 5}]\nspares: [1]\nevents: ["+events+"]", 100)
		st.takeOver(20*sec, 1)
		st.takeOver(35*sec, 0)
		if posts := st.judge().Posts; posts.Changes != 2 || posts.Needless != needless {
			t.Errorf("%s: %+v", events, posts)
		}
	}
}

func TestABranchNeedsAForcedStepAndAnOccasionForIt(t *testing.T) {
	t.Parallel()
	forced := []record.Fault{{At: 9800 * ms, Kind: record.Forced}}
	for _, c := range []struct {
		events string
		faults []record.Fault
		broken string
	}{
		{wipedAndPromoted, forced, ""},
		{wipedAndPromoted, nil, "prefix"},
		{"{at: 5s, do: partition, nodes: [1, 2]}, {at: 11s, do: heal}", forced, "prefix"},
	} {
		st := branched(t, c.events)
		st.copies, st.faults = []record.Copy{}, c.faults
		expect(t, st.judge(), c.broken, "")
	}
}

func TestAStrandedBranchIsOwedWithOrWithoutASpare(t *testing.T) {
	t.Parallel()
	for spares, broken := range map[int]string{0: "eventual", 1: "eventual"} {
		st := branched(t, wipedAndPromoted+", {at: 11500ms, do: crash, nodes: [0]}")
		st.scenario.Spares = []int{1}[:spares]
		for node, got := range st.got {
			st.got[node] = got[:len(got)-2]
		}
		expect(t, st.judge(), broken, "")
	}
}

func TestNeitherALongSplitNorAnOldDiskExcusesABranch(t *testing.T) {
	t.Parallel()
	for _, more := range []string{"", "{at: 2s, do: snapshot, nodes: [0, 1]}, {at: 19s, do: restart, nodes: [0, 1], disk: old}, "} {
		st := newStory(t, twoBridges+"spares: [3]\nduration: 22s\nload: [{at: 0s, pps: 1}]\nevents: [{at: 1s, do: partition, nodes: [4, 5]}, "+more+"{at: 21s, do: heal}]", 1000)
		for i := 20; i < 22; i++ {
			st.answers[i].Term, st.answers[i].Seq = secondTerm, uint64(i-1)
		}
		for node := range st.got {
			st.got[node] = st.got[node][:18]
			for i, id := range []uint64{21, 22, 19, 20} {
				st.got[node] = append(st.got[node], delivery{at: 22 * sec, term: secondTerm, seq: uint64(19 + i), hash: hashOf(id), recovered: id < 21})
			}
		}
		expect(t, st.judge(), "prefix", "")
	}
}

func TestATermThatNobodyAskedForIsABreachEvenWithNoBranch(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 12s\nload: [{at: 0s, pps: 1}]", 1000)
	st.faults = []record.Fault{{At: 5 * sec, Kind: record.Forced}}
	expect(t, st.judge(), "prefix", "with no promotion and no theft")
}

func TestAPostMayWaitOnlyIfItHasJustLostASpareAndPerhapsItsPanel(t *testing.T) {
	t.Parallel()
	const star = "nodes: 6\nlinks: [[0,1,400],[0,2,400],[0,3,400],[0,4,400],[4,5,400]]\nspares: [5]\nduration: 130s\nload: [{at: 0s, pps: 1}]\n"
	for events, excused := range map[string]bool{
		"{at: 40s, do: crash, nodes: [1, 2, 5]}":                               true,
		"{at: 40s, do: crash, nodes: [1, 2]}":                                  false,
		"{at: 40s, do: crash, nodes: [5]}":                                     false,
		"{at: 5s, do: crash, nodes: [5]}, {at: 40s, do: crash, nodes: [1, 2]}": false,
	} {
		st := newStory(t, star+"events: ["+events+"]", 100)
		st.updates, st.answers = st.updates[:39], st.answers[:39]
		if st.keepFirst(39); (st.judge().Promises.Rate == nil) != excused {
			t.Errorf("%s: it is not so that its wait is excused: %t", events, excused)
		}
	}
}

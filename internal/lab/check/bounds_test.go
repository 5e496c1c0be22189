package check

import (
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

func TestTwoPromotionsDoNotExcuseALaterBranchOfOnePost(t *testing.T) {
	t.Parallel()
	st := branched(t, "{at: 2s, do: promote, spare: 2}, {at: 2600ms, do: promote}, {at: 9500ms, do: restart, nodes: [2]}")
	st.standBetween()
	expect(t, st.judge(), "prefix", "")
}

func TestALargeUpdateIsAllowedOnlyItsOwnTimeAtTheCut(t *testing.T) {
	t.Parallel()
	// It needs 102.4 s at the cut. Nothing arrives for so long that rate is broken either way.
	const site = "nodes: 3\nlinks: [[0,1,5],[0,2,5],[1,2,5]]\nduration: 900s\nload: [{at: 0s, pps: 0.004, bytes: 1048576}]"
	for takes, broken := range map[time.Duration]string{102800 * ms: "rate", 103200 * ms: "rate delay"} {
		st := newStory(t, site, 1000)
		for i := range st.answers {
			st.answers[i].At += takes + sec
		}
		for node := range st.got {
			st.retime(node, func(d delivery) time.Duration { return d.at + takes })
		}
		expect(t, st.judge(), broken, "")
	}
}

func TestAShortenedLogExcusesNoRestartAfterThePostHasAcceptedAgain(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 100s\nload: [{at: 0s, pps: 20}]\n"+
		"events: [{at: 2s, do: restart, nodes: [0], disk: kept}, {at: 5s, do: restart, nodes: [0], disk: kept}]", 100)
	st.faults = []record.Fault{{At: sec, Kind: record.Shortened}, {At: 4 * sec, Kind: record.Unwritable, Node: 5}}
	for i := range st.answers[90:] {
		st.answers[90+i].Verdict = record.Refused
	}
	st.keepFirst(90)
	expect(t, st.judge(), "rate delay", "")
}

func TestAFreezeDoesNotHideTheBacklogThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 200s\nload: [{at: 0s, pps: 80}]", 1000)
	st.faults = []record.Fault{{At: 85 * sec, Node: 5, Kind: record.Frozen}, {At: 95 * sec, Node: 5, Kind: record.Thawed}}
	st.retime(5, func(d delivery) time.Duration {
		if d.at >= 70*sec {
			return max(d.at, 95*sec)
		}
		return d.at
	})
	expect(t, st.judge(), "admission rate delay", "node 5")
}

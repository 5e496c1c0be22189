package check

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

// These runs each have something that excuses a little, and must not excuse more.

func TestAWindowOfFewUpdatesIsSparedOnlyOne(t *testing.T) {
	t.Parallel()
	// The cut carries two of these updates a second.
	const large = twoBridges + "duration: 100s\nload: [{at: 0s, pps: max, bytes: 51200}]"
	expect(t, newStory(t, large, 1.8).judge(), "", "")
	result := newStory(t, large, 1.5).judge()
	expect(t, result, "rate", "got 75 packets/s")
	near(t, "share", result.Settled.Share, 0.77, 0.01)
}

func TestARiseInLoadSparesOnlyTheRise(t *testing.T) {
	t.Parallel()
	const creeping = "duration: 85s\nload: [{at: 0s, pps: 90}, {at: 70s, pps: 91}]"
	expect(t, newStory(t, twoBridges+creeping, 80).judge(), "", "")
	expect(t, newStory(t, twoBridges+creeping, 70).judge(), "rate", "got 70 packets/s")
}

func TestThePostCannotPostdateTakingAnUpdateIn(t *testing.T) {
	t.Parallel()
	for _, blind := range []bool{false, true} {
		st := newStory(t, twoBridges+flatOut, 90)
		st.blind = blind
		for i := range st.answers {
			st.answers[i].At += sec
			st.answers[i].Taken = st.answers[i].At
		}
		st.retime(3, func(d delivery) time.Duration { return d.at + 5100*ms })
		expect(t, st.judge(), "delay", "node 3")
	}
}

func TestATabletThatFitsBetweenTwoFullNodesIsNotExcused(t *testing.T) {
	t.Parallel()
	// Nodes 1 and 2 need both their slots, but node 4 could stand between them.
	st := newStory(t, "nodes: 5\nradio: {max_links: 2}\nlinks: [[0,1,400],[1,2,400],[2,3,400],[1,4,400],[2,4,400]]\n"+light, 1000)
	st.holds, st.got[4] = st.holds[:3], nil
	expect(t, st.judge(), "eventual admission rate delay", "node 4")

	// With one slot it could not.
	st = newStory(t, "nodes: 3\nradio: {max_links: 1}\nlinks: [[0,1,400],[0,2,400],[1,2,400]]\n"+light, 1000)
	st.holds, st.updates, st.answers, st.got = st.holds[:1], nil, nil, nil
	expect(t, st.judge(), "", "")
}

func TestDamageExcusesNoLaterLoss(t *testing.T) {
	t.Parallel()
	for at, broken := range map[string]string{"5s": "durable eventual", "41s": ""} {
		st := newStory(t, twoBridges+"duration: 40s\nload: [{at: 0s, pps: 50}]\nevents: [{at: "+at+", do: corrupt, nodes: [0, 1, 2]}]", 1000)
		st.keepFirst(1950)
		expect(t, st.judge(), broken, "")
	}
}

func TestOnlyADiskThatWasSeenToFillExcusesAStop(t *testing.T) {
	t.Parallel()
	const small = twoBridges + flatOut + "disk: {capacity_mb: 5}"
	st := newStory(t, small, 70)
	expect(t, st.judge(), "rate", "the post accepted 70")

	const room = 60 * 70
	for i := range st.answers[room:] {
		st.answers[room+i].Verdict = record.Refused
	}
	st.keepFirst(room)
	expect(t, st.judge(), "rate", "the post accepted 0")
	st.faults = []record.Fault{{At: 60 * sec, Kind: record.Unwritable}}
	expect(t, st.judge(), "", "")
}

func TestATabletThatIsCatchingUpDoesNotLiftTheShareOfTheBound(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 200s\nload: [{at: 0s, pps: 50}]\n"+
		"events: [{at: 0s, do: pause, nodes: [5]}, {at: 100s, do: resume, nodes: [5]}]", 1000)
	st.retime(5, func(d delivery) time.Duration { return max(d.at, 100*sec+time.Duration(d.seq)*sec/90) })
	near(t, "share of the bound", st.judge().Settled.BoundShare, 1, 0.01)
}

// refuse has the post take nothing in between two times, and clear the pile at 100 a second afterwards.
func (st *story) refuse(from, to time.Duration) {
	shifts := make([]time.Duration, len(st.answers))
	for i := range st.answers {
		if a := &st.answers[i]; a.Sent >= from {
			shifts[i], to = max(to-a.Sent, 0), max(to, a.Sent)+10*ms
			a.Sent, a.Taken, a.At = a.Sent+shifts[i], a.Taken+shifts[i], a.At+shifts[i]
		}
	}
	for node := range st.got {
		st.retime(node, func(d delivery) time.Duration { return d.at + shifts[d.seq-1] })
	}
}

func TestJudgingResumesAMinuteAfterAFullDiskHasRoom(t *testing.T) {
	t.Parallel()
	for goesOn, broken := range map[time.Duration]string{90 * sec: "", 170 * sec: "rate delay"} {
		st := newStory(t, twoBridges+"duration: 200s\nload: [{at: 0s, pps: 20}]", 100)
		st.faults = []record.Fault{{At: 70 * sec, Kind: record.Unwritable}, {At: 90 * sec, Kind: record.Writable}}
		st.refuse(70*sec, goesOn)
		result := st.judge()
		if expect(t, result, broken, ""); result.Settled.FromS != 150 || result.Settled.ToS != 200 {
			t.Errorf("judged from %v to %v", result.Settled.FromS, result.Settled.ToS)
		}
	}
}

func TestASpareIsExcusedOnlyForALongBacklogAndOnlyWhileItsLinkNeeds(t *testing.T) {
	t.Parallel()
	const site = "nodes: 4\nlinks: [[0,1,400],[0,2,400],[2,3,40]]\nduration: 260s\nload: [{at: 0s, pps: 30}]\n" +
		"events: [{at: 0s, do: pause, nodes: [3]}, {at: %v, do: resume, nodes: [3]}, {at: %[1]v, do: promote, spare: 3}]"
	for _, c := range []struct {
		promoted, goesOn time.Duration
		judgedFrom       float64
	}{
		{50 * sec, 100 * sec, 110},  // 37 s of its link
		{100 * sec, 180 * sec, 195}, // 75 s
		{100 * sec, 230 * sec, 203}, // and it dawdles
	} {
		st := newStory(t, fmt.Sprintf(site, c.promoted), 100)
		st.refuse(c.promoted, c.goesOn)
		st.retime(3, func(d delivery) time.Duration { return max(d.at, c.promoted+time.Duration(d.seq)*sec/40) })
		spells := st.judge().Spells
		near(t, "the judged time's start", spells[len(spells)-1].FromS, c.judgedFrom, 0.5)
	}
}

func TestAPostWithAShortenedLogMayWaitOnlyForATabletThatCannotAnswer(t *testing.T) {
	t.Parallel()
	shortened, rotted := record.Fault{At: sec, Kind: record.Shortened}, record.Fault{At: sec, Kind: record.Rotted}
	mute := record.Fault{At: sec, Kind: record.Unwritable, Node: 5}
	for _, c := range []struct {
		faults []record.Fault
		broken string
	}{
		{[]record.Fault{shortened, mute}, ""},
		{[]record.Fault{shortened}, "rate delay"},
		{[]record.Fault{rotted, mute}, "rate delay"},
	} {
		st := newStory(t, twoBridges+"duration: 100s\nload: [{at: 0s, pps: 20}]\nevents: [{at: 5s, do: restart, nodes: [0], disk: kept}]", 100)
		st.faults = c.faults
		for i := range st.answers[90:] {
			st.answers[90+i].Verdict = record.Refused
		}
		st.keepFirst(90)
		expect(t, st.judge(), c.broken, "")
	}
}

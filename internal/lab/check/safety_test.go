package check

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

func TestEachBreachOfSafetyIsCaught(t *testing.T) {
	t.Parallel()
	const id = 1000 // offered at 19.98 s
	ofUpdate := func(st *story, node int) *record.Sync { return &st.syncs[3*(id-1)+node] }
	for name, test := range map[string]struct {
		spoil          func(*story)
		broken, phrase string
	}{
		"acknowledged before the third sync": {func(st *story) { ofUpdate(st, 2).At += 30 * ms }, "durable", "when 2 disks"},
		"one disk counted twice": {func(st *story) {
			ofUpdate(st, 2).Node = 1
			st.syncs = append(st.syncs, record.Sync{At: 20050 * ms, Node: 2, First: 1, Last: id})
		}, "durable", "when 2 disks"},
		"three disks but not the post's": {func(st *story) { ofUpdate(st, 0).Node = 3 }, "durable", "post's disk"},
		"delivered from two disks":       {func(st *story) { ofUpdate(st, 2).At += sec; st.answers[id-1].At += sec }, "prefix", "before three disks"},
		"accepted and gone": {func(st *story) {
			st.blind = true
			st.keepFirst(4999)
		}, "durable eventual", "reached nobody"},

		"a gap":       {func(st *story) { st.got[4] = slices.Delete(st.got[4], id, id+1) }, "prefix", "number 1002 after 1000"},
		"a repeat":    {func(st *story) { st.got[4] = slices.Insert(st.got[4], id, st.got[4][id]) }, "prefix", "number 1001 after 1001"},
		"wrong bytes": {func(st *story) { st.got[4][id].hash++ }, "prefix", "nobody published"},
		"two updates swapped on one node": {func(st *story) {
			st.got[4][id].hash, st.got[4][id+1].hash = st.got[4][id+1].hash, st.got[4][id].hash
		}, "prefix", "with no branch"},
		"a retried update delivered twice": {func(st *story) {
			for node, got := range st.got {
				st.got[node] = append(got, delivery{at: 101 * sec, term: secondTerm, seq: uint64(len(got) + 1), hash: hashOf(id)})
			}
		}, "prefix", "update 1000 twice"},
		"a retried update numbered twice": {func(st *story) {
			st.answers = append(st.answers, record.Answer{Update: id, Sent: 99 * sec, At: 101 * sec, Verdict: record.Acknowledged, Term: secondTerm, Seq: 5001})
		}, "prefix", "accepted twice"},

		"a tablet never gets the last update": {func(st *story) { st.got[5] = st.got[5][:4999] }, "eventual", "node 5 lacks 1 "},
		"a tablet gets it after the deadline": {func(st *story) { st.got[5][4999].at, st.end = 161*sec, 162*sec }, "eventual", "only at 161 s"},
		"a tablet gets it just in time":       {func(st *story) { st.got[5][4999].at, st.end = 159*sec, 162*sec }, "", ""},

		"refused and delivered": {func(st *story) { st.answers[id].Verdict = record.Refused }, "admission", "refused, and yet delivered"},
		"refused and accepted on the next offer": {func(st *story) {
			st.answers = append(st.answers, record.Answer{Update: id + 1, Sent: 20 * sec, At: 20 * sec, Verdict: record.Refused})
		}, "", ""},
		"unknown, then refused, and delivered": {func(st *story) {
			st.answers[id].Verdict = record.Unknown
			st.answers = append(st.answers, record.Answer{Update: id + 1, Sent: 21 * sec, At: 21 * sec, Verdict: record.Refused})
		}, "admission", "refused, and yet delivered"},
		"never answered": {func(st *story) { st.answers[id].Verdict, st.answers[id].At = record.Unanswered, st.end }, "admission", "never answered"},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStory(t, twoBridges+light, 1000)
			test.spoil(st)
			expect(t, st.judge(), test.broken, test.phrase)
		})
	}
}

func TestAPostThatAcceptsNothingFailsOnlyIfItCould(t *testing.T) {
	t.Parallel()
	for events, broken := range map[string]string{
		"": "admission",
		"events: [{at: 20s, do: crash, nodes: [0]}]":                         "",
		"events: [{at: 0s, do: partition, nodes: [0, 1]}]":                   "",
		"events: [{at: 0s, do: crash, nodes: [5]}]":                          "admission",
		"events: [{at: 0s, do: crash, nodes: [0, 5]}, " + postWiped + "]":    "",
		"events: [{at: 0s, do: crash, nodes: [0]}, " + postWiped + "]":       "admission",
		"events: [{at: 0s, do: crash, nodes: [0, 5]}, " + postPromoted + "]": "admission",
	} {
		st := newStory(t, twoBridges+"duration: 50s\nload: [{at: 0s, pps: 1}]\n"+events, 1000)
		st.updates, st.answers, st.got = nil, nil, nil
		t.Run(events, func(t *testing.T) { expect(t, st.judge(), broken, "") })
	}
}

const (
	postWiped    = "{at: 1s, do: restart, nodes: [0], disk: empty}"
	postPromoted = postWiped + ", {at: 2s, do: promote}"
)

func TestEventualIsJudgedFromWhoeverHoldsACopy(t *testing.T) {
	t.Parallel()
	// Node 5 stalls at 20 s. At 30 s the publishing stops, and then the faults come.
	for events, broken := range map[string]string{
		"{at: 31s, do: crash, nodes: [0]}":          "eventual",
		"{at: 31s, do: crash, nodes: [0, 1, 2, 3]}": "eventual",
		"{at: 31s, do: crash, nodes: [3, 4]}":       "",
		"{at: 31s, do: pause, nodes: [5]}":          "",
		"{at: 31s, do: crash, nodes: [0, 1, 2, 3, 4]}, {at: 32s, do: restart, nodes: [3, 4], disk: empty}": "",
		"{at: 31s, do: crash, nodes: [0, 1, 2, 3, 4]}, {at: 32s, do: restart, nodes: [3]}":                 "eventual",
	} {
		st := newStory(t, twoBridges+"duration: 40s\nload: [{at: 0s, pps: 50}, {at: 30s, pps: 0}]\nevents: ["+events+"]", 1000)
		st.stopAt(20*sec, 5)
		t.Run(events, func(t *testing.T) { expect(t, st.judge(), broken, "") })
	}
}

func TestABacklogEarnsTwiceItsTimeAtTheMaxFlow(t *testing.T) {
	t.Parallel()
	// Node 5 is away until the end, and then lacks 5,000 packets, with a max-flow of 800 from 3 and 4, or 400 if those share a channel.
	expectDeadline(t, "", 172*sec)
	expectDeadline(t, "cells: [{nodes: [3, 4, 5], pps: 400}]\n", 184*sec+sec/2)
}

func expectDeadline(t *testing.T, cells string, inTime time.Duration) {
	for done, broken := range map[time.Duration]string{inTime: "", inTime + sec: "eventual"} {
		st := newStory(t, twoBridges+light+cells+"events: [{at: 0s, do: pause, nodes: [5]}, {at: 100s, do: resume, nodes: [5]}]", 1000)
		for node := range 5 {
			st.retime(node, func(d delivery) time.Duration { return min(d.at, 100*sec) })
		}
		st.retime(5, func(delivery) time.Duration { return done })
		expect(t, st.judge(), broken, "")
	}
}

// branched has the post accept updates 1 to 10 and lose the last two. A second term numbers 11 and 12 as
// 9 and 10, and then recovers the lost ones. Node 1 had them from the first term.
func branched(t *testing.T, events string) *story {
	st := newStory(t, twoBridges+"duration: 12s\nload: [{at: 0s, pps: 1}]\nevents: ["+events+"]", 1000)
	for i := 10; i < 12; i++ {
		st.answers[i].Term, st.answers[i].Seq = secondTerm, uint64(i-1)
	}
	for node := range st.got {
		if st.got[node] = st.got[node][:10]; node == 1 {
			st.got[node] = append(st.got[node], delivery{at: 12 * sec, notice: record.Branched, seq: 8})
		} else {
			st.got[node] = st.got[node][:8]
		}
		for i, id := range []uint64{11, 12, 9, 10} {
			st.got[node] = append(st.got[node], delivery{at: 12 * sec, term: secondTerm, seq: uint64(9 + i), hash: hashOf(id), recovered: id < 11})
		}
	}
	return st
}

func TestBranches(t *testing.T) {
	t.Parallel()
	const rolledBack = "{at: 7500ms, do: snapshot, nodes: [0]}, {at: 9500ms, do: restart, nodes: [0], disk: old}"
	t.Run("after a promotion", func(t *testing.T) {
		result := branched(t, wipedAndPromoted).judge()
		if expect(t, result, "", ""); result.Whole.Recovered != 2 {
			t.Errorf("%d recovered", result.Whole.Recovered)
		}
	})
	t.Run("after a rollback out of reach", func(t *testing.T) {
		expect(t, branched(t, rolledBack+", {at: 9500ms, do: partition, nodes: [1]}, {at: 11s, do: heal}").judge(), "prefix", "nothing could have made one")
	})
	t.Run("from a post that skipped its poll", func(t *testing.T) {
		expect(t, branched(t, rolledBack).judge(), "prefix", "nothing could have made one")
	})
	t.Run("spliced", func(t *testing.T) {
		st := branched(t, wipedAndPromoted)
		st.got[1] = slices.Delete(st.got[1], 10, 13)
		expect(t, st.judge(), "prefix eventual", "without notice")
	})
	t.Run("never recovered", func(t *testing.T) {
		st := branched(t, wipedAndPromoted)
		for node, got := range st.got {
			st.got[node] = got[:len(got)-2]
		}
		expect(t, st.judge(), "eventual", "lacks 2 accepted")
	})
}

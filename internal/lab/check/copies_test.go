package check

import (
	"slices"
	"testing"

	"tidecast/internal/lab/record"
)

func copiesOf(fate record.Fate, first, last uint64, nodes ...int) (rows []record.Copy) {
	for _, node := range nodes {
		rows = append(rows, record.Copy{Node: node, Term: firstTerm, First: first, Last: last, Fate: fate})
	}
	return rows
}

const tenSeconds = twoBridges + "duration: 40s\nload: [{at: 0s, pps: 10}, {at: 10s, pps: 0}]\n"

// Nodes 1 and 2 are left, and their readers stop at 49. Both gave receipts for all but update 50.
func TestWithNoPostADoubtfulUpdateExcusesOnlyIfNoDiskHasIt(t *testing.T) {
	t.Parallel()
	for broken, copies := range map[string][]record.Copy{"": {}, "eventual": copiesOf(record.Held, 1, 100, 2)} {
		st := newStory(t, tenSeconds+"events: [{at: 30s, do: crash, nodes: [0, 3, 4, 5]}]", 100)
		st.syncs[3*49+1].Node, st.syncs[3*49+2].Node = 3, 4
		st.got[1], st.got[2], st.copies = st.got[1][:49], st.got[2][:49], copies
		expect(t, st.judge(), broken, "")
	}
}

func TestAReaderMayWaitOnlyAtAHoleThatFaultsMadeOnEveryDiskInReach(t *testing.T) {
	t.Parallel()
	told := []record.Fault{{At: 21 * sec, Node: 5, Kind: record.ToldOfGap}}
	everywhere := slices.Concat(copiesOf(record.Destroyed, 50, 60, 0), copiesOf(record.Shed, 1, 64, 1, 2, 3, 4))
	for name, c := range map[string]struct {
		copies []record.Copy
		faults []record.Fault
		stops  int
		broken string
	}{
		"at the hole":               {everywhere, told, 49, ""},
		"before it":                 {everywhere, told, 48, "eventual"},
		"and is never told":         {everywhere, nil, 49, "eventual"},
		"one disk has no such fate": {everywhere[:4], told, 49, "eventual"},
		"one has got them again":    {slices.Concat(everywhere, copiesOf(record.Held, 1, 100, 3)), told, 49, "eventual"},
	} {
		t.Run(name, func(t *testing.T) {
			st := newStory(t, tenSeconds+"events: [{at: 20s, do: corrupt, nodes: [0]}]", 100)
			st.got[5], st.copies, st.faults = st.got[5][:c.stops], c.copies, c.faults
			expect(t, st.judge(), c.broken, "")
		})
	}
}

func TestAReaderThatSkipsAHoleIsOwedAllTheRest(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		resumes, ends  int
		broken, phrase string
	}{
		{60, 100, "", ""},
		{61, 100, "eventual", "told that number 61 is lost"},
		{60, 99, "eventual", "from number 100"},
	} {
		st := newStory(t, tenSeconds+"events: [{at: 1s, do: corrupt, nodes: [0]}]", 100)
		st.copies = copiesOf(record.Destroyed, 50, 60, 0, 1, 2, 3, 4)
		skip := delivery{at: st.got[5][c.resumes].at, notice: record.Skipped, seq: uint64(c.resumes)}
		st.got[5] = slices.Replace(st.got[5][:c.ends], 49, c.resumes, skip)
		expect(t, st.judge(), c.broken, c.phrase)
	}
}

// The second term has accepted number 10, and no reader gets it. Nor does any get the stranded branch, which is owed too.
func TestWithNoPostTheWinningTermIsStillOwed(t *testing.T) {
	t.Parallel()
	for last, broken := range map[uint64]string{10: "eventual", 9: "durable eventual"} {
		st := branched(t, wipedAndPromoted+", {at: 11500ms, do: crash, nodes: [0]}")
		for node, got := range st.got {
			st.got[node] = slices.DeleteFunc(got, func(d delivery) bool { return d.term == secondTerm && d.seq > last })
		}
		expect(t, st.judge(), broken, "")
	}
}

// Report 1 is numbers 101 and 103, and node 5's reader is sent past the first.
func TestARepeatOfAReportDoesNotMakeItsFirstNumberPresent(t *testing.T) {
	t.Parallel()
	destroyed := copiesOf(record.Destroyed, 101, 101, 0, 1, 2, 3, 4)
	for name, c := range map[string]struct {
		stream string
		copies []record.Copy
		broken string
	}{
		"it is in a hole":   {"1 2 1? 3", destroyed, ""},
		"a disk holds it":   {"1 2 1? 3", slices.Concat(destroyed, copiesOf(record.Held, 101, 101, 3)), "eventual"},
		"no fault took it":  {"1 2 1? 3", nil, "eventual"},
		"it has no repeat":  {"1 2 3", destroyed[:2], "eventual"},
		"another's repeats": {"1 2 2? 3", destroyed[:2], "eventual"},
	} {
		t.Run(name, func(t *testing.T) {
			tries := triesStory{stream: c.stream, events: holeAt5, broken: c.broken}
			tries.play(t, func(st *story) {
				st.copies = slices.Concat(c.copies, copiesOf(record.Held, 102, 104, 0))
				st.got[5][100] = delivery{at: st.got[5][100].at, notice: record.Skipped, seq: 101}
			})
		})
	}
}

package check

import (
	"testing"

	"tidecast/internal/lab/record"
)

const lostPost = "{at: 10s, do: power_loss, nodes: [0]}"

// takenOver has node 1 replace the post at 10 s, and hold the whole stream at the end.
func takenOver(t *testing.T, events string) *story {
	st := newStory(t, twoBridges+"spares: [1]\nduration: 20s\nload: [{at: 0s, pps: 5}]\nevents: ["+events+"]", 100)
	st.takeOver(10*sec, 1)
	st.copies = copiesOf(record.Held, 1, 100, 1)
	return st
}

func (st *story) judgeWith(more func(*record.Run)) *Result {
	st.t.Helper()
	run := st.run()
	more(run)
	result, err := Judge(st.scenario, run)
	if err != nil {
		st.t.Fatal(err)
	}
	return result
}

func TestADeliveredReportIsOwedAfterATakeoverWhileACopyIsInReach(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		events string
		fate   record.Fate
		broken string
	}{
		"a copy is in reach":    {"", record.Held, "eventual"},
		"it goes with a branch": {", {at: 20s, do: promote, spare: 1}", record.Held, "eventual reports"},
		"its sender is gone":    {", {at: 19s, do: crash, nodes: [2]}", record.Held, "eventual"},
		"every copy is ruined":  {", {at: 19s, do: corrupt, nodes: [1, 2]}", record.Destroyed, ""},
	} {
		t.Run(name, func(t *testing.T) {
			st := takenOver(t, lostPost+c.events)
			st.got[1] = append(st.got[1], delivery{at: 21 * sec, term: firstTerm, seq: 101, hash: 1})
			if c.broken == "eventual reports" {
				st.got[1] = append(st.got[1], delivery{at: 21500 * ms, notice: record.Branched, seq: 100})
				st.faults = []record.Fault{{At: 20 * sec, Node: 1, Kind: record.Forced}}
				for node := 1; node < len(st.got); node++ {
					st.got[node] = append(st.got[node], delivery{at: 21600 * ms, term: secondTerm, seq: 101, hash: 2})
				}
			}
			st.copies = append(st.copies, copiesOf(c.fate, 101, 101, 1, 2)...)
			expect(t, st.judgeWith(func(run *record.Run) {
				run.Reports = []record.Report{{Node: 2, ID: 1, Step: record.ReportSent, Hash: 1, Urgent: true}, {At: sec, Node: 2, ID: 1, Step: record.ReportQueued}}
				run.Reports = append(run.Reports, record.Report{Node: 2, ID: 2, Step: record.ReportSent, Hash: 2})
				for i := range 6 {
					run.Reports = append(run.Reports, record.Report{At: 2 * sec, Node: i / 2, Step: record.ReportSynced, Hash: uint64(1 + i%2)})
				}
			}), c.broken, "")
		})
	}
}

func TestATakeoverAloneExcusesNoHole(t *testing.T) {
	t.Parallel()
	told := func(kind record.FaultKind) func(*record.Run) {
		return func(run *record.Run) { run.Faults = []record.Fault{{At: 15 * sec, Node: 1, Kind: kind}} }
	}
	for phrase, c := range map[string]struct {
		claim  func(*record.Run)
		broken string
	}{
		"updates are gone": {told(record.ToldOfGap), "eventual"},
		"skip an update":   {told(record.ToldToSkip), "eventual"},
		"called itself partial": {func(run *record.Run) {
			partial := record.State{At: 21 * sec, Node: 4, Term: firstTerm, Seq: 100, Partial: true}
			mended := partial
			mended.At, mended.Partial = 22*sec, false
			run.States = []record.State{partial, mended}
		}, "prefix"},
	} {
		expect(t, takenOver(t, lostPost).judgeWith(c.claim), c.broken, phrase)
		expect(t, takenOver(t, lostPost+", {at: 11s, do: corrupt, nodes: [2]}").judgeWith(c.claim), "", "")
	}
}

func TestASpareThatNeverLedExcusesNoRecoveredMark(t *testing.T) {
	t.Parallel()
	for post, broken := range map[int]string{0: "prefix", 1: ""} {
		st := takenOver(t, "")
		st.takeOver(10*sec, post)
		st.answers[99].Verdict = record.Unknown
		for _, got := range st.got {
			got[99].term, got[99].recovered, got[99].origin = secondTerm, true, place{firstTerm, 100}
		}
		expect(t, st.judge(), broken, "")
	}
}

func TestAPutMustBeAcceptedWhereTheSiteHasRoom(t *testing.T) {
	t.Parallel()
	for load, broken := range map[string]string{light: "files", flatOut: ""} {
		expect(t, newStory(t, twoBridges+load+"files: [{at: 1s, name: plan, bytes: 100000}]", 100).judge(), broken, "")
	}
}

func TestAPublisherMaySkipOnlyWhatADiskHasHad(t *testing.T) {
	t.Parallel()
	for skipped, broken := range map[string]string{"100": "", "101": "eventual"} {
		expect(t, takenOver(t, lostPost+", {at: 11s, do: corrupt, nodes: [2]}").judgeWith(func(run *record.Run) {
			run.Updates = append(run.Updates, record.Update{ID: 101, Offered: 20 * sec, Bytes: 1, Hash: hashOf(101)})
			run.Answers = append(run.Answers, record.Answer{Update: 101, Post: 1, Sent: 20 * sec, At: 20 * sec, Verdict: record.Unknown})
			run.Faults = []record.Fault{{At: 20 * sec, Node: 1, Kind: record.ToldToSkip, Note: skipped}}
		}), broken, "")
	}
}

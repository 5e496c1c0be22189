package check

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

func TestALateEventHidesNothingThatCameBeforeIt(t *testing.T) {
	t.Parallel()
	for _, at := range []string{"99s", "101s"} {
		events := "events: [{at: " + at + ", do: link, a: 1, b: 3, pps: 70}]"
		expect(t, newStory(t, twoBridges+flatOut+events, 90).judge(), "", "")
		expect(t, newStory(t, twoBridges+flatOut+events, 60).judge(), "rate", "from 60 s to 80 s")
		st := newStory(t, twoBridges+light+events, 1000)
		st.retime(3, func(d delivery) time.Duration { return d.at + 5*sec })
		expect(t, st.judge(), "delay", "node 3")
	}
}

func TestEverySpellIsJudgedAndNoneForTheFaultThatEndsIt(t *testing.T) {
	t.Parallel()
	const twice = twoBridges + "duration: 200s\nload: [{at: 0s, pps: 20}]\n" +
		"events: [{at: 90s, do: pause, nodes: [5]}, {at: 100s, do: resume, nodes: [5]}]"
	for stall, broken := range map[time.Duration]string{90 * sec: "", 80 * sec: "rate delay"} {
		st := newStory(t, twice, 1000)
		st.retime(5, func(d delivery) time.Duration {
			if d.at += 2 * sec; d.at >= stall {
				return max(d.at, 101*sec)
			}
			return d.at
		})
		result := st.judge()
		expect(t, result, broken, "")
		if s := result.Spells; len(s) != 2 || s[0].FromS != 60 || s[0].ToS != 90 || s[1].FromS != 160 || result.Settled.Share != min(s[0].Share, s[1].Share) {
			t.Errorf("the spells are %+v", s)
		}
	}
}

func TestABranchTakesBackNothingThatAnEarlierSpellDelivered(t *testing.T) {
	t.Parallel()
	st := newStory(t, twoBridges+"duration: 85s\nload: [{at: 0s, pps: 10}]\n"+
		"events: [{at: 90s, do: restart, nodes: [0], disk: empty}, {at: 91s, do: promote}]", 1000)
	// The new post has only 700, and recovers the rest after an update of its own.
	st.updates = append(st.updates, record.Update{ID: 851, Offered: 84950 * ms, Bytes: 1024, Hash: hashOf(851)})
	st.answers = append(st.answers, record.Answer{Update: 851, Sent: 92 * sec, Taken: 92 * sec, At: 93 * sec, Verdict: record.Acknowledged, Term: secondTerm, Seq: 701})
	st.blind, st.end = true, 100*sec
	for node := range st.got {
		st.got[node] = append(st.got[node], delivery{at: 94 * sec, notice: record.Branched, seq: 700}, delivery{at: 95 * sec, term: secondTerm, seq: 701, hash: hashOf(851)})
		for id := uint64(701); id <= 850; id++ {
			st.got[node] = append(st.got[node], delivery{at: 96 * sec, term: secondTerm, seq: id + 1, hash: hashOf(id), recovered: true, origin: place{firstTerm, id}})
		}
	}
	result := st.judge()
	expect(t, result, "", "")
	near(t, "p99", result.Settled.P99S, 0.151, 0.002)
}

func TestOnlyAnUpdateThatNeedsOverFiveSecondsIsAllowedItsOwnTime(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		bytes  string
		takes  time.Duration
		broken string
	}{{"614400", 6100 * ms, ""}, {"614400", 7500 * ms, "delay"}, {"614400", 11 * sec, "delay"}, {"460800", 5 * sec, "delay"}} {
		st := newStory(t, twoBridges+"duration: 150s\nload: [{at: 0s, pps: 0.05, bytes: "+c.bytes+"}]", 1000)
		for i := range st.answers {
			st.answers[i].At += c.takes + sec
		}
		for node := range st.got {
			st.retime(node, func(d delivery) time.Duration { return d.at + c.takes })
		}
		st.end += 2 * sec
		expect(t, st.judge(), c.broken, "")
	}
}

func TestNothingIsOwedBeyondAGapThatNobodyInReachCanFill(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		heldFrom uint64
		broken   string
	}{{201, ""}, {101, "eventual"}} {
		// Node 5 has delivered 100, and is the second witness from some later update on. All the others stop.
		st := newStory(t, twoBridges+"duration: 40s\nload: [{at: 0s, pps: 10}]\nevents: [{at: 41s, do: crash, nodes: [0, 1, 2, 3, 4]}]", 1000)
		st.got[5] = st.got[5][:100]
		st.syncs = slices.Clone(st.syncs)
		for i, sync := range st.syncs {
			if sync.Node == 2 && sync.First >= c.heldFrom {
				st.syncs[i].Node = 5
			}
		}
		expect(t, st.judge(), c.broken, "")
	}
}

func TestAFrozenReaderExcusesOnlyItsNodeAndOnlyUntilItHasSettled(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		node     int
		from, to time.Duration
		broken   string
	}{
		{5, 85 * sec, 95 * sec, ""},
		{3, 85 * sec, 95 * sec, "rate delay"},
		{5, 70 * sec, 82 * sec, "rate delay"},
		{5, 170 * sec, 182 * sec, "rate delay"},
	} {
		st := newStory(t, twoBridges+"duration: 200s\nload: [{at: 0s, pps: 20}]", 1000)
		st.faults = []record.Fault{{At: 85 * sec, Node: 5, Kind: record.Frozen}, {At: 95 * sec, Node: 5, Kind: record.Thawed}}
		st.retime(c.node, func(d delivery) time.Duration {
			if d.at >= c.from {
				return max(d.at, c.to)
			}
			return d.at
		})
		expect(t, st.judge(), c.broken, "")
	}
}

func TestOnlyTheRuleThatStandsLeavesANote(t *testing.T) {
	t.Parallel()
	if r := (comeback{load: 290, lacks: 8000, wait: 3 * sec, gains: 400, stop: 40 * sec}).judge(t); len(r.Notes) != 1 {
		t.Errorf("%q", r.Notes)
	}
}

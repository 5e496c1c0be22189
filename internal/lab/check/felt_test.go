package check

import (
	"math"
	"testing"
	"time"

	"tidecast/internal/lab/record"
)

func TestStalenessIsThatOfTheWorstTabletThatStayed(t *testing.T) {
	st := newStory(t, twoBridges+light+"events: [{at: 40s, do: pause, nodes: [5]}, {at: 60s, do: resume, nodes: [5]}]\n", 100)
	holdUp := func(node int, from, until time.Duration) {
		st.retime(node, func(d delivery) time.Duration {
			if d.at >= from {
				return max(d.at, until)
			}
			return d.at
		})
	}
	holdUp(5, 40*sec, 67*sec)
	holdUp(4, 70*sec, 80*sec)
	holdUp(3, 5*sec, 25*sec)
	felt := st.judge().Felt
	for name, figure := range map[string][2]float64{
		"median": {felt.StaleMedianS, 0.14}, "p95": {felt.StaleP95S, 6.4}, "worst": {felt.StaleWorstS, 9.9},
		"pause": {felt.PauseS, 0.02}, "catching up": {felt.CatchUpS, 7},
	} {
		if math.Abs(figure[0]-figure[1]) > 0.015 {
			t.Errorf("%s: got %v s, want %v", name, figure[0], figure[1])
		}
	}
}

func TestATabletIsNotStaleWhenNothingIsOffered(t *testing.T) {
	felt := newStory(t, twoBridges+"duration: 100s\nload: [{at: 0s, pps: 50}, {at: 50s, pps: 0}]\n", 100).judge().Felt
	if felt.StaleWorstS > 0.2 {
		t.Errorf("stale by %v s", felt.StaleWorstS)
	}
}

func TestALoadThatIsFlatOutHasNoStaleness(t *testing.T) {
	if felt := newStory(t, twoBridges+flatOut, 100).judge().Felt; felt != nil {
		t.Errorf("got %+v", felt)
	}
}

func TestAPauseThatOutlastsTheLoadIsCounted(t *testing.T) {
	before := []record.Accepted{{Offered: 39 * sec, At: 39 * sec}, {Offered: 40 * sec, At: 40 * sec}}
	offers := []record.Update{{Offered: 39 * sec}, {Offered: 40 * sec}, {Offered: 41 * sec}}
	for _, rows := range [][]record.Accepted{before, append(before, record.Accepted{Offered: 41 * sec, At: 125 * sec})} {
		if pause := longestPause(rows, offers, 120*sec); pause != 79*sec {
			t.Errorf("with %d accepted, the pause is %v", len(rows), pause)
		}
	}
}

func TestATabletThatWasSickCatchesUpFromWhenItIsWell(t *testing.T) {
	st := newStory(t, twoBridges+light, 100)
	st.faults = []record.Fault{{At: 40 * sec, Node: 5, Kind: record.Sick}, {At: 60 * sec, Node: 5, Kind: record.Well}}
	st.retime(5, func(d delivery) time.Duration {
		if d.at >= 40*sec {
			return max(d.at, 75*sec)
		}
		return d.at
	})
	if felt := st.judge().Felt; math.Abs(felt.CatchUpS-15) > 0.3 || felt.StaleWorstS > 0.2 {
		t.Errorf("got %+v", felt)
	}
}

package check

import (
	"slices"
	"strings"
	"testing"
)

func says(t *testing.T, result *Result, phrases ...string) {
	t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(strings.Join(result.Verdict, " "), phrase) || !strings.Contains(result.Summary(), phrase) {
			t.Errorf("the verdict lacks %q:\n%s", phrase, result.Summary())
		}
	}
}

func TestAGoodRunSaysOnlyThatItPassed(t *testing.T) {
	result := newStory(t, twoBridges+light, 100).judge()
	if !slices.Equal(result.Verdict, []string{"Passed. Every promise was kept."}) || result.Unserved == nil || len(result.Unserved) > 0 {
		t.Errorf("verdict %q, unserved %#v", result.Verdict, result.Unserved)
	}
}

func TestATabletOutOfReachIsUnserved(t *testing.T) {
	st := newStory(t, "nodes: 5\nlinks: [[0,1,400],[0,2,400],[3,4,400]]\n"+light, 100)
	st.stopAt(0, 3, 4)
	result := st.judge()
	if result.OK() || result.Broken() != nil || !slices.Equal(result.Unserved, []int{3, 4}) {
		t.Errorf("unserved %v:\n%s", result.Unserved, result.Summary())
	}
	says(t, result, "NOT PASSED", "2 tablets (nodes 3, 4) got no update", "Still cut off at the end: 2 tablets")
}

func TestASiteThatAcceptsNothingHasNotPassed(t *testing.T) {
	st := newStory(t, "nodes: 3\nlinks: [[1,2,400]]\n"+light, 100)
	st.answers, st.syncs = nil, nil
	st.stopAt(0, 0, 1, 2)
	result := st.judge()
	if result.OK() || !slices.Equal(result.Unserved, []int{1, 2}) || result.Whole.P99S != Never {
		t.Errorf("unserved %v:\n%s", result.Unserved, result.Summary())
	}
	says(t, result, "carried less than was offered: 0 of 5000")
}

func TestAnIdleSiteLeavesNobodyUnserved(t *testing.T) {
	expect(t, newStory(t, twoBridges+"duration: 100s\n", 100).judge(), "", "")
}

func TestTheVerdictSaysWhenLessWasCarried(t *testing.T) {
	result := newStory(t, twoBridges+"duration: 100s\nload: [{at: 0s, pps: 300}]\n", 100).judge()
	says(t, result, "Passed", "carried less than was offered: 10000 of 30000 updates, or 100 of 300 a second")
}

func TestDelayIsMeasuredWhenThePostEndsDown(t *testing.T) {
	result := newStory(t, twoBridges+light+"events: [{at: 101s, do: crash, nodes: [0]}]\n", 100).judge()
	if whole := result.Whole; whole.P99S < 0.15 || whole.P99S > 0.2 || whole.FloorS == 0 {
		t.Errorf("the slowest tablet took 0.15 s, and the figures are %+v", whole)
	}
	says(t, result, "The post was down")
}

func TestPoorLinksDoNotFlatterTheShare(t *testing.T) {
	// A ring of 200 packets/s links is in reach, and one of 40 is held.
	const site = "nodes: 5\nradio: {max_links: 2}\nlinks: [[0,1,40],[1,2,40],[2,3,40],[3,4,40],[4,0,40]," +
		"[0,2,200],[2,4,200],[4,1,200],[1,3,200],[3,0,200]]\nduration: 100s\n"
	for load, broken := range map[string]string{"300": "rate", "max": "rate", "80": ""} {
		st := newStory(t, site+"load: [{at: 0s, pps: "+load+"}]\n", 80)
		st.holds = st.holds[:5]
		result := st.judge()
		expect(t, result, broken, "")
		if s := result.Settled; s.CutPPS != 80 || s.FoundPPS != 400 {
			t.Errorf("offered %s: cut %v, found %v", load, s.CutPPS, s.FoundPPS)
		}
	}
}

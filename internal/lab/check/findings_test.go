package check

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"
)

func star(tablets int) string {
	var links []string
	for node := range tablets {
		links = append(links, fmt.Sprintf("[0,%d,400]", node+1))
	}
	return fmt.Sprintf("nodes: %d\nradio: {max_links: %d}\nlinks: [%s]\n", tablets+1, tablets, strings.Join(links, ","))
}

func TestABrokenDelayHasItsTimeAndAllItsTablets(t *testing.T) {
	st := newStory(t, star(16)+light, 100)
	var late []int
	for node := 2; node <= 16; node++ {
		late = append(late, node)
		st.retime(node, func(d delivery) time.Duration {
			if d.at > 70*sec && d.at < 77*sec {
				return 77 * sec
			}
			return d.at
		})
	}
	result := st.judge()
	var named []int
	for _, finding := range result.Of("delay") {
		if named = append(named, finding.Nodes...); finding.AtS == nil || *finding.AtS < 74.5 || *finding.AtS > 75 {
			t.Errorf("%q is not dated when its tablets were first 5 s behind", finding.Text)
		}
	}
	if slices.Sort(named); !slices.Equal(named, late) {
		t.Errorf("the findings name %v:\n%s", named, result.Summary())
	}
}

func TestWordsInANameOrANoteAreNeverTakenForNodesOrTimes(t *testing.T) {
	st := newStory(t, star(3)+light+`names: [post, "node 2 at 7 s", "100%d", Boat]`, 100)
	st.stopAt(90*sec, 1, 2)
	for i, finding := range st.judge().Of("eventual") {
		if name := st.scenario.Names[i+1]; !strings.HasPrefix(finding.Text, name+" lacks") || !slices.Equal(finding.Nodes, []int{i + 1}) || *finding.AtS < 89 {
			t.Errorf("%s's finding is %+v", name, finding)
		}
	}
}

func TestTabletsThatWereNeverAttachedOrStayDownAreNamed(t *testing.T) {
	st := newStory(t, "nodes: 6\nlinks: [[0,1,400],[0,2,400],[0,3,400],[4,5,400]]\n"+light+"events: [{at: 20s, do: crash, nodes: [3]}]", 100)
	st.stopAt(0, 4, 5)
	st.stopAt(20*sec, 3)
	result := st.judge()
	says(t, result, "Never attached to the post: 2 tablets (nodes 4, 5).", "Still down or paused at the end: 1 tablet (node 3), since 20 s.")
	if start := result.Returns[0]; start.LeftOut != 2 {
		t.Errorf("the start's figures do not say whom they leave out: %+v", start)
	}
}

func TestATabletThatFellBehindBeforeTheJudgedTimeIsDatedAsTheChartHasIt(t *testing.T) {
	st := newStory(t, star(3)+light, 100)
	st.retime(3, func(d delivery) time.Duration { return d.at + min(max(d.at-20*sec, 0), 8*sec) })
	result := st.judge()
	charted := slices.IndexFunc(result.Timeline.Seconds, func(s Second) bool { return s.WorstLagS >= 5 })
	if finding := result.Of("delay")[0]; charted > 31 || *finding.AtS != float64(charted) {
		t.Errorf("the chart first reaches 5 s at %d s, and the report says: %s", charted, finding.Text)
	}
}

package check

import (
	"testing"
	"time"
)

// The post takes in 2,000 updates in 20 s, and its second witness is behind a link of 20 packets/s.
func TestUpdatesThatWaitForAWitnessGetOnlyTheTimeThatItsLinkNeeds(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		link   string
		pps    time.Duration
		broken string
	}{{"20", 20, ""}, {"20", 5, "eventual"}, {"400", 20, "eventual"}} {
		st := newStory(t, "nodes: 3\nlinks: [[0,1,400],[1,2,"+c.link+"]]\nduration: 20s\nload: [{at: 0s, pps: 100}]", 1000)
		for i := range st.answers {
			st.answers[i].At = time.Duration(i+1) * sec / c.pps
		}
		for node := range st.got {
			st.retime(node, func(d delivery) time.Duration { return st.answers[d.seq-1].At + 100*ms })
		}
		expect(t, st.judge(), c.broken, "")
	}
}

package check

import (
	"testing"
	"time"
)

// The post takes in 2,000 updates in 20 s, and accepts them as slowly as its second witness gets them.
func TestUpdatesThatWaitForAWitnessEarnNoMoreTimeThanAnyBacklog(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		link   string
		pps    time.Duration
		broken string
	}{{"30", 30, ""}, {"20", 20, "eventual"}, {"20", 5, "eventual"}, {"400", 20, "eventual"}} {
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

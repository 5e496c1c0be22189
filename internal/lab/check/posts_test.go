package check

import (
	"slices"
	"testing"
	"time"
)

// takeOver has another node acknowledge all that is sent from that time on.
func (st *story) takeOver(at time.Duration, post int) {
	for i := range st.answers {
		if st.answers[i].Sent >= at {
			st.answers[i].Post = post
		}
	}
}

func TestASpareThatTookOverByItselfIsJudgedAsThePost(t *testing.T) {
	const text = twoBridges + "spares: [1]\nduration: 100s\nevents: [{at: 10s, do: power_loss, nodes: [0]}]\n"
	st := newStory(t, text+"load: [{at: 0s, pps: 30}]", 30)
	st.takeOver(10*sec, 1)
	result := st.judge()
	expect(t, result, "", "")
	posts := result.Posts
	if posts.Changes != 1 || posts.Handovers[0].To != 1 || !slices.Equal(posts.Losses, []Loss{{10, 0, "power_loss", 0.02}}) || result.Settled.CutPPS != 40 {
		t.Errorf("%+v\n%s", posts, result.Summary())
	}

	st = newStory(t, text+"load: [{at: 0s, pps: max}]", 30)
	st.takeOver(10*sec, 1)
	expect(t, st.judge(), "rate", "a cut of 40")
}

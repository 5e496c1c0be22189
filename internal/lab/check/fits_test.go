package check

import (
	"fmt"
	"testing"
	"time"
)

// comeback is node 5's return at 100 s, behind a cut of 400.
type comeback struct {
	load, lacks float64
	// It gains so many packets a second, after a wait.
	wait  time.Duration
	gains float64
	// The post takes nothing in for so long from 120 s, or early from the return, and then 400 a second.
	stop  time.Duration
	early bool
	// It had stopped so much sooner.
	lead time.Duration
	// It goes on in a new term.
	newTerm bool
	// The run lasts so much less than 240 s.
	sooner time.Duration
}

func (c comeback) judge(t *testing.T) *Result {
	back, stopAt := 100*sec, 120*sec
	if c.early {
		stopAt = back - c.lead
	}
	seconds := func(s float64) time.Duration { return time.Duration(s * float64(sec)) }
	st := newStory(t, fmt.Sprintf("nodes: 6\nlinks: [[0,1,900],[0,2,900],[1,3,900],[2,4,900],[3,5,200],[4,5,200]]\nduration: %v\nload: [{at: 0s, pps: %v}]\n"+
		"events: [{at: %v, do: pause, nodes: [5]}, {at: %v, do: resume, nodes: [5]}]", 240*sec-c.sooner, c.load, back-seconds(c.lacks/c.load), back), 1e6)
	for i, answer := range st.answers {
		if c.newTerm && answer.Sent >= stopAt {
			st.answers[i].Term = secondTerm
			for node := range st.got {
				st.got[node][i].term = secondTerm
			}
		}
		held := stopAt + c.stop + seconds((answer.Sent-stopAt).Seconds()*c.load/400) - answer.Sent
		if answer.Sent < stopAt || held <= 0 {
			continue
		}
		st.answers[i].Sent, st.answers[i].Taken, st.answers[i].At = answer.Sent+held, answer.Taken+held, answer.At+held
		for node := range st.got {
			st.got[node][i].at += held
		}
	}
	had := back.Seconds()*c.load - c.lacks
	st.retime(5, func(d delivery) time.Duration {
		if float64(d.seq) <= had {
			return d.at
		}
		return max(d.at, back+c.wait+seconds((float64(d.seq)-had)/c.gains))
	})
	return st.judge()
}

func TestAStopAcrossTheSettlingIsNotItsOwnExcuse(t *testing.T) {
	t.Parallel()
	back := comeback{load: 200, lacks: 12_000, wait: 3 * sec, gains: 380, stop: 12 * sec, early: true, lead: 3 * sec}
	expect(t, back.judge(t), "delay", "the load fits")
}

func TestCatchingUpWhereTheLoadFits(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		comeback
		broken, why string
	}{
		"a short backlog may take over a minute":      {comeback{load: 200, lacks: 16_000, wait: 3 * sec, gains: 380}, "", ""},
		"though only 10 s are judged":                 {comeback{load: 200, lacks: 16_000, wait: 3 * sec, gains: 380, sooner: 70 * sec}, "", ""},
		"if it keeps the rule's terms":                {comeback{load: 200, lacks: 16_000, wait: 20 * sec, gains: 380, sooner: 70 * sec}, "admission", "node 5"},
		"and so it may at 80% of the cut":             {comeback{load: 320, lacks: 8000, wait: 3 * sec, gains: 395}, "", ""},
		"but not at 90%":                              {comeback{load: 360, lacks: 8000, wait: 3 * sec, gains: 395}, "admission delay", "node 5"},
		"the post must not stop for it at half":       {comeback{load: 200, lacks: 12_000, wait: 3 * sec, gains: 380, stop: 15 * sec}, "delay", "the load fits"},
		"nor in the first seconds":                    {comeback{load: 200, lacks: 12_000, wait: 3 * sec, gains: 380, stop: 9 * sec, early: true}, "delay", "the load fits"},
		"unless it begins a new term then":            {comeback{load: 200, lacks: 12_000, wait: 3 * sec, gains: 380, stop: 9 * sec, early: true, newTerm: true}, "", ""},
		"and may at 80%":                              {comeback{load: 320, lacks: 8000, wait: 3 * sec, gains: 400, stop: 40 * sec}, "", ""},
		"what it lacked is due in the minute":         {comeback{load: 200, lacks: 17_900, wait: 16 * sec, gains: 400}, "delay", "short backlog"},
		"it must use its links from the tenth second": {comeback{load: 200, lacks: 12_000, wait: 20 * sec, gains: 390}, "rate", "of what a flow of 400 allows"},
		"a long backlog must use them too":            {comeback{load: 200, lacks: 19_000, wait: 20 * sec, gains: 390}, "rate", "of what a flow of 400 allows"},
		"a minute of nothing is no way to be excused": {comeback{load: 335, lacks: 2010, wait: 60 * sec, gains: 400}, "admission delay", "node 5"},
		"nor is it where the run must keep this rule": {comeback{load: 200, lacks: 2010, wait: 60 * sec, gains: 400}, "rate delay", "short backlog"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			expect(t, c.judge(t), c.broken, c.why)
		})
	}
}

package scenario

import (
	"slices"
	"strings"
	"testing"
)

func TestSparesAreReadByNumberOrNameAndWrittenBack(t *testing.T) {
	const site = "duration: 1s\nnodes: 5\nlinks: []\nnames: [hq, a, b, c, d]\n"
	s, err := Parse([]byte(site + "spares: [c, 1, 3]\nevents: [{at: 0s, do: promote, spare: 2}]"))
	if err == nil {
		s, err = Parse(s.Encode())
	}
	if err != nil || !slices.Equal(s.Spares, []int{1, 3}) || !slices.Equal(s.Posts(), []int{0, 1, 2, 3}) {
		t.Fatalf("got %+v, %v", s, err)
	}
	for _, spares := range []string{"[0]", "[5]", "[e]", "1"} {
		if _, err := Parse([]byte(site + "spares: " + spares)); err == nil || !strings.Contains(err.Error(), "line 5") {
			t.Errorf("spares: %s gives %v", spares, err)
		}
	}
}

func TestThePublisherFollowsTheNodesAnswersAndTheOperatorsWord(t *testing.T) {
	accepts := func(node int, term uint32) Claim { return Claim{Node: node, Term: term, Accepting: true} }
	var f Follower
	hear := func(what string, want int, claims ...Claim) {
		t.Helper()
		if f.Hear(claims); f.Post != want {
			t.Fatalf("%s: it is at node %d, not %d", what, f.Post, want)
		}
	}
	hear("nobody answers", 0)
	hear("a spare is still polling", 0, Claim{Node: 1, Term: 1})
	hear("a spare has taken over", 1, accepts(0, 1), accepts(1, 2))
	hear("that spare is dead, and the old post works on", 0, accepts(0, 1))
	hear("two are newer", 1, accepts(0, 1), accepts(1, 4), accepts(2, 3))
	f.Direct(2)
	hear("the promoted node is down", 2, accepts(1, 4))
	hear("the promoted node has lost", 1, accepts(1, 4), Claim{Node: 2, Term: 4, Fenced: true})
	f.Direct(2)
	hear("another takes over after the promotion", 0, accepts(0, 5))
}

func TestObserversAreWrittenBackAndMarkedByTheFirstUpdates(t *testing.T) {
	const site = "duration: 1s\nnodes: 12\nlinks: []\nspares: [1]\nload: [{pps: 1}]\nobservers: "
	s, err := Parse([]byte(site + "[4, 2]"))
	if err == nil {
		s, err = Parse(s.Encode())
	}
	if err != nil {
		t.Fatal(err)
	}
	pile := s.NewPile()
	for _, want := range []string{"roster/tablet-2/role", "roster/tablet-4/role", ""} {
		if u, due := pile.Take(0); !due || u.Label.Subject != want {
			t.Errorf("update %d has the subject %q", u.Counter, u.Label.Subject)
		}
	}
	for _, observers := range []string{"[0]", "[1]", "[12]", "[2, 3, 4, 5, 6, 7, 8, 9, 10]"} {
		if _, err := Parse([]byte(site + observers)); err == nil || !strings.Contains(err.Error(), "line 6") {
			t.Errorf("observers: %s gives %v", observers, err)
		}
	}
}

package ledger

import (
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestANewPostKeepsTheMinimumRateAndARevokedOneCannotChangeIt(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	must(t, s.nodes[0].ledger.SetMinRate(s.now, 50, true))
	s.run(time.Second)
	s.partition(0, 1)
	s.takeOver(5)
	s.revokeAt(5, 0)
	s.run(time.Second)
	must(t, s.nodes[0].ledger.SetMinRate(s.now, 1e6, true))
	s.run(time.Second)
	s.crash(0)
	s.partition()
	if s.run(5 * time.Second); s.nodes[5].ledger.keys.MinRate().Rate != 50 {
		t.Errorf("the post goes by %+v", s.nodes[5].ledger.keys.MinRate())
	}
}

func TestAPostKnowsOfAMinimumRateThatOnlyARevokedKeyHasSet(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	must(t, s.nodes[0].ledger.SetMinRate(s.now, 50, true))
	s.run(time.Second)
	s.crash(0)
	s.revokeAt(5, 0)
	s.run(time.Second)
	s.takeOver(5)
	post := s.nodes[5].ledger
	if post.keys.MinRate().Set || post.keys.RevokedMinRate().Rate != 50 {
		t.Fatalf("it goes by %+v, and tells of %+v", post.keys.MinRate(), post.keys.RevokedMinRate())
	}
	if must(t, post.SetMinRate(s.now, 0, false)); post.keys.RevokedMinRate().Set {
		t.Error("the operator's word has not settled it")
	}
}

func TestATakeoverUndoesNoLaterMinimumRate(t *testing.T) {
	u := newUnattended(t, 1, 9)
	post := u.nodes[0].ledger
	must(t, post.SetMinRate(u.now, 100, true))
	u.work(time.Second)
	u.partition(0)
	u.awaitSureTerm(9)
	must(t, post.SetMinRate(u.now, 0, true))
	u.partition()
	u.work(20 * time.Second)
	if u.awaitSureTerm(0); post.keys.MinRate().Rate != 0 {
		t.Errorf("the post goes by %+v", post.keys.MinRate())
	}
}

func TestChangesOfTheMinimumRateNeverUseUpThePostsKey(t *testing.T) {
	longtest.Only(t)
	s := newStory(t, triangle)
	s.crash(1, 2)
	post, changes := s.nodes[0].ledger, 0
	for ; !post.keys.Spent() && post.SetMinRate(s.now, float64(1+changes), true) == nil; changes++ {
	}
	if changes < 1000 || post.keys.Spent() || post.keys.HalfSpent() || !post.Leads() {
		t.Fatalf("after %d changes the key is worn", changes)
	}
	lifts := 0
	for ; lifts < 1000 && post.SetMinRate(s.now, 0, lifts%2 == 0) == nil; lifts++ {
		if word := post.keys.MinRate(); word.Rate != 0 || word.Set != (lifts%2 == 0) || post.SetMinRate(s.now, 5, true) == nil {
			t.Fatalf("after %d lifts the word is %+v, or a rate can be set", lifts, word)
		}
	}
	if lifts != 64 || post.keys.HalfSpent() {
		t.Errorf("the rate can be lifted and reset %d times", lifts)
	}
}

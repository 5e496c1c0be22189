package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/repeat"
)

// laterTerms are ways to leave the site's first term, with the post that follows.
var laterTerms = map[string]func(s *story) (post int){
	"a restart": func(s *story) int {
		s.crash(0)
		s.start(0)
		return 0
	},
	"a restart with a tablet off": func(s *story) int {
		s.crash(0, 4)
		s.start(0)
		return 0
	},
	"a takeover from a dead post": func(s *story) int {
		s.crash(0)
		s.takeOver(5)
		return 5
	},
	"a takeover in a split": func(s *story) int {
		s.partition(0, 1, 2)
		s.takeOver(5)
		return 5
	},
}

func TestASecondUpdateThatOvertakesTheFirstIsNotTaken(t *testing.T) {
	for name, leave := range laterTerms {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, twoCamps, 5)
			post := leave(s)
			s.awaitState(post, StateAccepting)
			early := s.send(post, keyNumber(1), 2, "second")
			if s.run(time.Second); early.Verdict == Accepted || early.RetryAfter == 0 {
				t.Errorf("update 2 is answered %+v", early)
			}
			for i, body := range []string{"first", "second"} {
				if o := s.insist(post, keyNumber(1), uint64(i+1), body); o.Cursor.Seq != uint64(i+1) {
					t.Errorf("the %s is then answered %+v", body, o)
				}
			}
		})
	}
}

// A pipeline retries by itself for a second, and must not get through by that.
func TestAfterASureTakeoverASecondUpdateWaitsLongForTheFirst(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 1)
	s.run(5 * time.Second)
	s.crash(0)
	s.promote(5)
	if s.awaitState(5, StateAccepting); !s.status(5).Sure {
		t.Fatal("the term was forced")
	}
	for range 20 {
		early := s.send(5, keyNumber(9), 2, "second")
		if s.run(250 * time.Millisecond); early.Verdict == Accepted {
			t.Fatalf("update 2 is taken at %v", s.now)
		}
	}
}

// The publisher's word is false here, and a post that has taken over cannot always know that.
func TestAnUpdateThatWasNeverPublishedIsNotToBeSkipped(t *testing.T) {
	for name, leave := range laterTerms {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, twoCamps, 5)
			post := leave(s)
			if s.awaitState(post, StateAccepting); s.insistFor(30*time.Second, post, 2).Verdict != Accepted {
				if o := s.insist(post, keyNumber(1), 1, "first"); o.Verdict != Accepted || o.Repeat {
					t.Fatalf("it was not believed, and its first update is answered %+v", o)
				}
				return
			}
			if o := s.send(post, keyNumber(1), 1, "first"); o.Unreadable > 0 || o.Reason == "unanswered" {
				t.Fatalf("%+v", o)
			}
			s.partition()
			s.startAll()
			if o := s.insist(post, keyNumber(1), 1, "first"); o.Verdict != Accepted || o.Repeat || !s.streamAt(post)[o.Cursor.Seq-1].Recovered {
				t.Fatalf("with every tablet in reach: %+v", o)
			}
		})
	}
}

// A key has one update at the old post, and another at the new one. To send the first under a new name would double it.
func TestAReusedKeyIsNotRefusedWhileAKnownBranchMayHoldTheUpdate(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.partition(0, 1, 2)
	s.insist(0, keyNumber(1), 1, "west")
	s.takeOver(5)
	s.insist(5, keyNumber(1), 1, "east")
	s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	s.partition()
	s.run(time.Second)
	if o := s.send(5, keyNumber(1), 1, "west"); o.Verdict != Unknown || o.RetryAfter == 0 || o.Last != 0 {
		t.Fatalf("while the branch is coming: %+v", o)
	}
	s.partition(0, 1, 2)
	if o := s.insist(5, keyNumber(1), 1, "west"); o.Verdict != Unknown {
		t.Fatalf("once its holders have left: %+v", o)
	}
	s.unheard = nil
	s.partition()
	s.run(time.Second)
	if o := s.insist(5, keyNumber(1), 1, "west"); !o.Repeat {
		t.Fatalf("once they are back: %+v", o)
	}
	if o := s.insist(5, keyNumber(1), 1, "north"); o.Verdict != Refused {
		t.Fatalf("a third update: %+v", o)
	}
}

// insistFor offers an update of key 1 until the answer is final, or the time is up.
func (s *story) insistFor(span time.Duration, post int, counter uint64) (o Outcome) {
	for end := s.now + span; s.now < end; {
		answer := s.send(post, keyNumber(1), counter, fmt.Sprint("update ", counter))
		if s.run(250 * time.Millisecond); answer.RetryAfter == 0 {
			return *answer
		}
		o = *answer
	}
	return o
}

func TestAGapThatNothingCouldExplainIsNeverBelieved(t *testing.T) {
	for about, c := range map[string]struct{ spares, off []int }{"all answer": {spares: []int{5}}, "there is no spare": {off: []int{5}}} {
		s := newStory(t, twoCamps, c.spares...)
		s.insistFor(time.Second, 0, 1)
		s.run(5 * time.Second)
		s.crash(append(c.off, 0)...)
		s.start(0)
		s.awaitState(0, StateAccepting)
		if o := s.insistFor(time.Minute, 0, 3); o.Verdict != Refused || o.RetryAfter > 0 != (c.off != nil) {
			t.Errorf("%s: update 3 is answered %+v", about, o)
		}
		if o := s.insistFor(time.Second, 0, 2); o.Verdict != Accepted {
			t.Errorf("%s: update 2 is then answered %+v", about, o)
		}
	}
}

func TestAPostThatKnowsOfNoRivalNeverCallsItsUpdatesUnpublished(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		s := newStory(t, twoCamps, 5)
		s.insistFor(time.Second, 0, 1)
		s.takeover = true // so that the spare makes itself known
		s.crash(5)
		s.start(5)
		if s.run(5 * time.Second); restarted {
			s.crash(0)
			s.start(0)
			s.run(5 * time.Second)
		}
		s.partition(0, 1, 2)
		s.takeOver(5)
		s.insistFor(time.Minute, 5, 2)
		if o := s.insistFor(time.Minute, 0, 3); o.Verdict != Accepted {
			t.Errorf("restarted %t: the publisher cannot go on: %+v", restarted, o)
		}
		if o := s.insistFor(time.Minute, 0, 2); o.Verdict != Unknown {
			t.Errorf("restarted %t: the rival's update is answered %+v", restarted, o)
		}
	}
}

func TestARerunAtAPostThatOnceHeldTheBranchKeepsItsOrder(t *testing.T) {
	s := newStory(t, twoCamps, 5)
	s.insistFor(time.Second, 0, 1)
	s.run(5 * time.Second)
	s.partition(0, 1, 2)
	s.insistFor(time.Second, 0, 2)
	s.takeOver(5)
	s.insistFor(time.Minute, 5, 3)
	s.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindClaim }
	s.partition()
	s.run(5 * time.Second)
	l := s.nodes[0].ledger
	if _, standing := l.index().FindUpdate(s.now, packet.Record{Publisher: keyNumber(1), Counter: 2}); l.Delivered() != 2 || standing != repeat.Passed {
		t.Errorf("after %d updates, the stranded one stands as %d", l.Delivered(), standing)
	}
}

func TestARerunWithOrWithoutSubjectsIsRefusedUnlessItMayLoseThem(t *testing.T) {
	s := newStory(t, twoCamps)
	for publisher, subjects := range [][2]string{{"", "roads/b"}, {"roads/b", ""}} {
		s.say(0, valueOf(byte(publisher), 1, subjects[0], "closed"))
		var outcome Outcome
		rerun := valueOf(byte(publisher), 1, subjects[1], "closed")
		rerun.Done = func(_ time.Duration, o Outcome) { outcome = o }
		if s.nodes[0].ledger.Offer(s.now, rerun); outcome.Verdict != Refused {
			t.Errorf("with %q the rerun is answered %+v", subjects, outcome)
		}
		if rerun.MayLoseLabel = true; !s.say(0, rerun).Repeat {
			t.Errorf("with %q a bridge's retry is published again", subjects)
		}
	}
}

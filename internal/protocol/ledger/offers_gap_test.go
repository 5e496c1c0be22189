package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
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

// The publisher's word is false here, and the post cannot know that.
func TestAnUpdateThatWasNeverPublishedIsNotToBeSkipped(t *testing.T) {
	for name, leave := range laterTerms {
		t.Run(name, func(t *testing.T) {
			s := newStory(t, twoCamps, 5)
			post := leave(s)
			s.insist(post, keyNumber(1), 2, "second")
			if o := s.send(post, keyNumber(1), 1, "first"); o.Unreadable > 0 || o.Reason == "unanswered" {
				t.Fatalf("%+v", o)
			}
			s.partition()
			s.startAll()
			if o := s.insist(post, keyNumber(1), 1, "first"); o.Verdict != Refused || o.Unreadable > 0 {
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

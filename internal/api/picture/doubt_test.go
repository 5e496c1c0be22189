package picture

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/base/crew"
)

// inDoubt marks a report as a post does whose hole may hide its first try, and returns it as the state has it.
func inDoubt(u *tidecast.Update) tidecast.Update {
	u.MayRepeat = true
	value := *u
	value.Unjudged = true
	return value
}

func (s *screen) expectStanding(when string, calls []tidecast.Update, want ...string) {
	s.t.Helper()
	if got := s.standing(calls...); !slices.Equal(got, want) {
		s.t.Fatalf("%s: %q stand, and not %q", when, got, want)
	}
}

func TestARetryBesideAHoleEndsNoSOS(t *testing.T) {
	for seed := range uint64(200) {
		r, s := rand.New(rand.NewPCG(seed, 5)), newScreen(t)
		calls := []tidecast.Update{s.call(crew.SOS, "old"), s.call(crew.Safe, "was safe"), s.call(crew.SOS, "help"), s.call(crew.Safe, "safe?")}
		if calls[3].Unjudged = r.IntN(2) == 0; r.IntN(3) == 0 {
			calls[3].Subject = ""
		}
		value := inDoubt(&calls[3])
		readings := []Reading{Read(calls[0]), Read(calls[1]), Read(calls[2]), Read(calls[3])}
		if value.Subject == "" {
			value = calls[2]
		} else if r.IntN(2) == 0 {
			readings[2] = heard(calls[2])
		}
		for _, i := range r.Perm(len(readings)) {
			s.Early(readings[i])
			if s.refresh(); r.IntN(4) == 0 {
				s.exactly(value)
			}
		}
		s.expectStanding("by the stream", calls, "alarm help", "help", "safe?")
		s.exactly(value)
		s.expectStanding("with the state", calls, "alarm help", "help", "safe?")

		sure := s.call(crew.Safe, "safe")
		s.read(sure)
		s.expectStanding("after a sure end", append(calls, sure), "safe")
		value, value.Unjudged = sure, true // as all of its subject are, until the hole is filled
		s.exactly(value)
		s.expectStanding("after a sure end, with the state", append(calls, sure), "safe")
	}
}

func TestAnEndInDoubtIsSettledOnceTheHoleIsFilled(t *testing.T) {
	for _, wasNew := range []bool{true, false} {
		s := newScreen(t)
		calls := []tidecast.Update{s.call(crew.SOS, "help"), s.call(crew.Safe, "safe")}
		value := inDoubt(&calls[1])
		s.read(calls...)
		if s.exactly(value); wasNew {
			s.watch(tidecast.Event{Kind: tidecast.Value, Update: calls[1]})
			s.expectStanding("it was new", calls, "safe")
			if s.Look(KeyOfMessage(value.Name.String())).For(Anybody).Message.MayBeOlder() {
				t.Error("it is still in doubt")
			}
			continue
		}
		again := calls[0]
		again.Cursor, again.Again = s.next("", "", "").Cursor, true
		s.read(again)
		s.expectStanding("it was old", calls, "alarm help", "help")
		again.Again = false
		s.exactly(again)
		s.expectStanding("it was old, with the state", calls, "alarm help", "help")
	}
}

func TestALaterSOSEndsAnAllClearInDoubt(t *testing.T) {
	s := newScreen(t)
	calls := []tidecast.Update{s.call(crew.Safe, "safe?"), s.call(crew.SOS, "help")}
	inDoubt(&calls[0])
	s.read(calls...)
	s.expectStanding("then", calls, "alarm help", "help")
}

func TestAValueInDoubtTakesNoSubjectFromAnSOSAndDoesNotMoveIt(t *testing.T) {
	s := newScreen(t)
	sos, note, position := s.call(crew.SOS, "help"), s.call(crew.Note, "all well"), s.next("Boat", "position", "51,5")
	position.Stamp = tidecast.StampAt(s.now)
	values := []tidecast.Update{inDoubt(&note), inDoubt(&position)}
	s.read(sos, note, position)
	s.exactly(values...)
	s.expectStanding("then", nil, "alarm help")
	if at := s.Look(KeyOfUID("crews/Boat")).For(Anybody).Thing; !at.Stands() || !at.MayBeOlder() {
		t.Errorf("the crew is at %+v", at)
	}
	if at := s.Caller(s.Look(KeyOfUID("crews/Boat/sos")).Alerts()[0].Word, true); at != nil {
		t.Errorf("the SOS has moved to %s", at.Body)
	}
}

// The screen read the first try before the site lost it.
func TestARetryWhoseFirstTryTheScreenHasEndsNoSOSAndThatIsShownOnce(t *testing.T) {
	for seed := range uint64(200) {
		r, s := rand.New(rand.NewPCG(seed, 6)), newScreen(t)
		calls := []tidecast.Update{s.call(crew.SOS, "old"), s.call(crew.Safe, "was safe"), s.call(crew.SOS, "help")}
		retry := s.call(crew.Safe, "was safe")
		retry.Name, retry.Unjudged = calls[1].Name, r.IntN(2) == 0
		value := inDoubt(&retry)
		again := calls[2]
		again.Cursor, again.Again = s.next("", "", "").Cursor, true
		updates := append(slices.Clone(calls), retry, again)[:4+r.IntN(2)]
		for _, i := range r.Perm(len(updates)) {
			s.Early(Read(updates[i]))
			if s.refresh(); r.IntN(4) == 0 {
				s.exactly(value)
			}
		}
		s.expectStanding("by the stream", calls, "alarm help", "help")
		s.exactly(value)
		s.expectStanding("with the state", calls, "alarm help", "help")

		s.read(again)
		s.expectStanding("once the hole is filled", calls, "alarm help", "help")
		if listed := s.Calls(s.Look(KeyOfMessage(MessageUID(again)))); len(listed) > 0 {
			t.Fatal("the call is listed a second time")
		}
	}
}

func TestAnSOSThatComesAgainStandsWhereItsFirstCopyWasEnded(t *testing.T) {
	s := newScreen(t)
	calls := []tidecast.Update{s.call(crew.SOS, "help"), s.call(crew.Safe, "an old retry")}
	again := calls[0]
	again.Cursor, again.Again = s.next("", "", "").Cursor, true
	s.read(calls[0], calls[1], again)
	s.refresh()
	if listed := slices.Concat(s.Calls(s.Look(KeyOfMessage(MessageUID(calls[0])))), s.Calls(s.Look(KeyOfMessage(MessageUID(again))))); len(listed) != 1 {
		t.Errorf("the call is listed %d times", len(listed))
	}
}

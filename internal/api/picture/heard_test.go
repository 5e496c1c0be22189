package picture

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/longtest"
)

// standing has the texts of the boat's alarm and messages that stand.
func (s *screen) standing(calls ...tidecast.Update) (texts []string) {
	s.refresh()
	for _, alarm := range s.Look(KeyOfUID("crews/Boat/sos")).Alerts() {
		r, _ := crew.Parse(alarm.Subject, alarm.Body)
		texts = append(texts, "alarm "+r.Text)
	}
	for _, u := range calls {
		if s.Look(KeyOfMessage(u.Name.String())).For(Anybody).Message.Stands() {
			r, _ := crew.Parse(u.Subject, u.Body)
			texts = append(texts, r.Text)
		}
	}
	return texts
}

// The crew's clock jumps about. Each report comes from a neighbour, from the stream, or by both ways, in any order.
func TestCallsGiveOnePictureByEitherWay(t *testing.T) {
	for seed := range longtest.Seeds[uint64](300) {
		r, plain, mixed := rand.New(rand.NewPCG(seed, 1)), newScreen(t), newScreen(t)
		var calls []tidecast.Update
		var readings []Reading
		for i := range 1 + r.IntN(6) {
			u := plain.call([]crew.Kind{crew.SOS, crew.Safe}[r.IntN(2)], string(rune('a'+i)))
			u.Sent = u.Sent.Add(time.Duration(r.IntN(100)) * time.Minute)
			calls = append(calls, u)
			readings = append(readings, []Reading{heard(u), Read(u), heard(u)}[r.IntN(2):][:1+r.IntN(2)]...)
		}
		plain.read(calls...)
		r.Shuffle(len(readings), func(i, j int) { readings[i], readings[j] = readings[j], readings[i] })
		for _, reading := range readings {
			mixed.Early(reading)
			mixed.refresh()
		}
		if got, want := mixed.standing(calls...), plain.standing(calls...); !slices.Equal(got, want) {
			t.Fatalf("seed %d: %q stand, and by the stream alone %q", seed, got, want)
		}
	}
}

func TestAHeardAllClearThatMayBeAnOldRetryEndsNothing(t *testing.T) {
	s := newScreen(t)
	sos, retry := s.call(crew.SOS, "help"), s.call(crew.Safe, "safe")
	retry.Unjudged = true
	s.Early(heard(sos))
	if s.Early(heard(retry)); !slices.Equal(s.standing(sos), []string{"alarm help", "help"}) {
		t.Errorf("%q stand", s.standing(sos))
	}
}

func TestAHeardPositionDoesNotComeBackWhenTheStateDropsALaterOne(t *testing.T) {
	s := newScreen(t)
	position := func(text string) tidecast.Update {
		u := s.next("Boat", "position", text)
		u.Stamp = tidecast.StampAt(s.now)
		return u
	}
	s.Early(heard(position("51,5")))
	s.read(position("52,5"))
	s.exactly()
	if at := s.Look(KeyOfUID("crews/Boat")).For(Anybody).Thing; at == nil || at.Stands() {
		t.Errorf("%+v", at)
	}
}

func TestNoHeardCallOfARevokedTabletStands(t *testing.T) {
	s := newScreen(t)
	first, second := s.call(crew.SOS, "first"), s.call(crew.SOS, "second")
	s.Early(heard(first))
	s.Early(heard(second))
	if s.withdrawHeard(heard(second).Words); len(s.standing(first, second)) > 0 {
		t.Errorf("%q stand", s.standing(first, second))
	}
}

// A report that waited across an upgrade has no stamp.
func TestAHeardCallWithNoStampIsOlderThanItsCrewsStampedWords(t *testing.T) {
	for seed := range uint64(40) {
		r, s := rand.New(rand.NewPCG(seed, 2)), newScreen(t)
		calls := []tidecast.Update{s.call(crew.SOS, "old"), s.call(crew.SOS, "less old"), s.call(crew.Safe, "safe"), s.call(crew.SOS, "new")}[:2+seed%3]
		for i := range calls {
			u := &calls[i]
			if u.Name[3], u.Name[0] = byte(i), byte(r.IntN(256)); i < 2 {
				u.Stamp, u.Unjudged = tidecast.Stamp{}, true
			}
		}
		for _, i := range r.Perm(len(calls)) {
			s.Early(heard(calls[i]))
		}
		want := [][]string{{"alarm less old", "old", "less old"}, {"safe"}, {"alarm new", "new"}}[seed%3]
		if got := s.standing(calls...); !slices.Equal(got, want) {
			t.Errorf("seed %d: %q stand, and not %q", seed, got, want)
		}
	}
}

func TestAnEndThatIsPublishedLateStillEndsItsOwnCall(t *testing.T) {
	s := newScreen(t)
	one, end, two := s.call(crew.SOS, "one"), s.call(crew.Safe, "safe"), s.call(crew.SOS, "two")
	end.Cursor, two.Cursor, end.Superseded = two.Cursor, end.Cursor, true
	s.read(one)
	s.Early(heard(end))
	if s.read(two, end); !slices.Equal(s.standing(one, end, two), []string{"alarm two", "two"}) {
		t.Errorf("%q stand", s.standing(one, end, two))
	}
}

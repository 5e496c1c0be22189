package picture

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/base/crew"
	"tidecast/internal/testkit/bridgetest"
)

// callsOf makes a crew's reports from letters: an alarm, its routine repeat, or its cancellation. live has the alarms since the last of those.
func (s *screen) callsOf(story string, isATAK bool) (calls []tidecast.Update, live []tidecast.Name) {
	for _, letter := range story {
		u := s.call(map[bool]crew.Kind{false: crew.SOS, true: crew.Safe}[letter == 'c'], "")
		if isATAK {
			u.Body = []byte(s.event("sos", map[bool]string{false: alarm, true: cancel}[letter == 'c'], ""))
		}
		if u.Urgent = letter != 'r'; letter == 'a' {
			live = append(live, u.Name)
		} else if letter == 'c' {
			live = nil
		}
		calls = append(calls, u)
	}
	return calls, live
}

// publishInAnyOrder marks them as the post does, and returns the one that holds the subject.
func publishInAnyOrder(r *rand.Rand, calls []tidecast.Update) (value tidecast.Update) {
	for seq, i := range r.Perm(len(calls)) {
		u := &calls[i]
		if u.Cursor, u.Superseded = bridgetest.Place(1, uint64(seq+1)), u.Stamp.Compare(value.Stamp) < 0; !u.Superseded {
			value = *u
		}
	}
	return value
}

func (s *screen) expectRinging(when string, calls []tidecast.Update, live []tidecast.Name) {
	s.t.Helper()
	s.refresh()
	for i, u := range calls {
		m := s.Look(KeyOfMessage(u.Name.String())).For(Anybody).Message
		if rings := m.Stands() && m.Urgent && !m.AllClear; rings != slices.Contains(live, u.Name) {
			s.t.Fatalf("%s: report %d rings: %t", when, i, rings)
		}
	}
	if alarms := s.Look(KeyOfUID("crews/Boat/sos")).Alerts(); len(alarms) != min(len(live), 1) {
		s.t.Fatalf("%s: %d alarms are on show", when, len(alarms))
	}
}

func TestALiveAlarmRingsAndAnEndedOneDoesNotInAnyOrderOfPublishing(t *testing.T) {
	for _, story := range []string{"ar", "arc", "acar", "acarr", "acarc", "acaa", "acacar", "arcarcar", "acarcarc"} {
		for seed := range uint64(100) {
			r, s := rand.New(rand.NewPCG(seed, 3)), newScreen(t)
			calls, live := s.callsOf(story, seed%2 == 0)
			var readings []Reading
			for _, u := range calls {
				if r.IntN(3) == 0 {
					readings = append(readings, heard(u))
				}
			}
			value, when := publishInAnyOrder(r, calls), fmt.Sprint(story, ", seed ", seed)
			for _, u := range calls {
				if u.Urgent || r.IntN(2) == 0 { // urgent updates pass a tablet's backlog
					readings = append(readings, Read(u))
				}
			}
			for _, i := range r.Perm(len(readings)) {
				s.Early(readings[i])
				s.refresh()
			}
			s.expectRinging(when, calls, live)
			s.exactly(value)
			s.expectRinging(when+", with the state", calls, live)
			s.read(calls...)
			s.expectRinging(when+", with all the stream", calls, live)
		}
	}
}

func TestAHeardAlarmRingsOnWhileItsRepeatAndItsUpdateCome(t *testing.T) {
	for _, order := range [][]int{{3, 2}, {2, 3}} {
		s := newScreen(t)
		calls, live := s.callsOf("acar", true)
		s.read(calls[:2]...)
		s.Early(heard(calls[2]))
		calls[2].Cursor, calls[3].Cursor, calls[2].Superseded = calls[3].Cursor, calls[2].Cursor, true
		for _, i := range order {
			s.read(calls[i])
			s.expectRinging(fmt.Sprint("after ", i, " of ", order), calls, live)
		}
	}
}

func TestTheStateEndsASupersededAlarmThatIsOlderThanItsStamp(t *testing.T) {
	s := newScreen(t)
	calls, _ := s.callsOf("ca", true)
	calls[1].Superseded = true
	s.read(calls...)
	s.exactly(calls[0])
	s.expectRinging("after a retry", calls, nil)
}

func TestABridgesSecondAlertStandsInAnyOrderOfPublishing(t *testing.T) {
	for seed := range uint64(100) {
		s := newScreen(t)
		events := []tidecast.Update{s.hear("T", alarm, "old"), s.hear("T", cancel, ""), s.hear("T", alarm, "help"), s.hear("T", alarm, "help"), s.hear("T", cancel, "")}[:4+seed%2]
		events[3].Urgent = false
		publishInAnyOrder(rand.New(rand.NewPCG(seed, 4)), events)
		s.read(events...)
		s.expect("", []string{"help", ""}[seed%2])
	}
}

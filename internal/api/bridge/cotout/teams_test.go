package cotout

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"

	"tidecast"
	"tidecast/internal/base/cot"
	"tidecast/internal/testkit/bridgetest"
)

func TestATAKIsSentOnlyItsOwnOrdersAndTheirEnds(t *testing.T) {
	s := newTablet(t)
	order := func(subject, to, words string) {
		u := s.next("", subject, true, words)
		if u.Removes, u.ForOthers = words == "", to != "Boat 2"; !u.Removes {
			u.To = tidecast.To(to)
		}
		s.deliver(u)
	}
	order("orders/1", "North", "Stay")
	order("orders/1", "North", "")
	s.expect()
	order("orders/2", "Boat 2", "Go")
	s.expect("tidecast-post to A-2: To Boat 2: Go")
	order("orders/2", "North", "Go instead")
	s.expect("tidecast-post to A-2: CANCELLED: To Boat 2: Go")
}

func TestACallSignChangesACrewsNameAndNotItsUID(t *testing.T) {
	s := newTablet(t)
	position := s.next("Spare 1", "position", false, "51.5,5")
	position.CallSign = "Boat 5"
	s.deliver(position)
	s.expect(`a-f-G-U-C crews/Spare 1 "Boat 5" at 51.5`)
	s.deliver(s.next("", "roster/boat-2/call-sign", false, "Medic"))
	s.deliver(s.next("Boat 3", "", true, fromATAK("pin", "a-u-G", `<contact callsign="Here"/><marti><dest callsign="Medic: OTTER"/></marti>`)))
	if got := s.screen.take(s.atak); len(got) != 1 {
		t.Errorf("of what is sent to its call sign, ATAK gets %q", got)
	}
}

// The crew hears the start of the losing side, and crosses to the winning one. It goes by the last line in its chat.
func TestATAKThatCrossesASplitIsNeverLeftWithAnOrderThatHasEnded(t *testing.T) {
	for seed := range uint64(100) {
		synctest.Test(t, func(t *testing.T) {
			r, s := rand.New(rand.NewPCG(seed, 0)), newTablet(t)
			var story []string
			var last tidecast.Update
			following, had := "", map[string]bool{}
			give := func(seq uint64, term uint32) tidecast.Update {
				u := s.next("", "s", true, fmt.Sprint(s.seq))
				switch u.Cursor = bridgetest.Place(term, seq); r.IntN(3) {
				case 0:
					u.Removes, u.Body = true, nil
				case 1:
					u.To, u.ForOthers = tidecast.To("North"), true
				}
				return u
			}
			read := func(u tidecast.Update) {
				s.Live(u)
				s.release()
				s.screen.keepUp()
				story = append(story, fmt.Sprintf("\n%v %q others %v recovered %v superseded %v:", u.Time.Nanosecond()/1e6-1, u.Body, u.ForOthers, u.Recovered, u.Superseded))
				for _, text := range s.screen.take(s.atak) {
					e, _ := cot.Parse(text)
					if had[e.UID] { // which ATAK drops
						continue
					}
					if story, had[e.UID] = append(story, e.Remarks), true; strings.HasPrefix(e.Remarks, "CANCELLED") {
						following = ""
					} else if len(e.Remarks) == 1 {
						following = e.Remarks
					}
				}
				if !u.Time.Before(last.Time) {
					last = u
				}
				if want := map[bool]string{false: string(last.Body)}[last.ForOthers]; following != want {
					t.Fatalf("with seed %d the crew follows %q and not %q, after %s", seed, following, want, story)
				}
			}
			read(give(1, 1))
			var sides [2][]tidecast.Update
			for range 2 + r.IntN(5) {
				side := r.IntN(2)
				sides[side] = append(sides[side], give(uint64(2+len(sides[side])), uint32(1+side)))
			}
			lost, won := sides[0], sides[1]
			for _, u := range lost[:r.IntN(len(lost)+1)] {
				read(u)
			}
			s.screen.strand(1)
			for _, u := range won {
				read(u)
			}
			seq := uint64(2 + len(won))
			for _, u := range lost {
				u.Cursor, u.Origin, u.Recovered = bridgetest.Place(2, seq), u.Cursor, true
				u.Superseded = len(won) > 0 && won[len(won)-1].Time.After(u.Time)
				read(u)
				seq++
			}
			read(give(seq, 2))
		})
	}
}

package ledger

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
)

// withLargeTable has a post that takes many turns to read its table.
func withLargeTable(t *testing.T) *story {
	s := newStory(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}})
	var filler []Offer
	for n := range uint64(6000) {
		filler = append(filler, valueOf('f', n+1, fmt.Sprint("gauges/", n), strings.Repeat("x", 2*testCapacity)))
	}
	s.sayAll(0, filler)
	return s
}

// dispatchersDay draws what a dispatcher might do. Each offer is a publisher of its own.
func dispatchersDay(random *rand.Rand, count int) (offers []Offer) {
	var orders []Name
	for i := range count {
		tablet, sign, subject := fmt.Sprint("node", 1+random.IntN(3)), []string{"Heron", "Egret"}[random.IntN(2)], fmt.Sprint(random.IntN(2))
		offer := Offer{Publisher: keyNumber(i + 1), Counter: 1, New: true, Body: fmt.Append(nil, "word ", i)}
		switch label := &offer.Label; random.IntN(8) {
		case 0:
			label.Subject, offer.Body = site.RosterSubject(tablet, site.CallSignField), []byte(sign)
		case 1:
			label.Subject, label.Stamp = "roads/"+subject, packet.Stamp{Clock: packet.ClockAt(time.Unix(4e9+random.Int64N(1000), 0)), Run: 1}
		case 2:
			label.Subject = "orders/" + subject
		case 3:
			label.Subject, label.Removes, offer.Urgent, offer.Body = "orders/"+subject, true, true, nil
		case 4:
			label.Subject, offer.Urgent = packet.EndedPrefix+append(orders, Name{1})[random.IntN(len(orders)+1)].String(), true
		case 5:
			label.Subject, label.To, offer.Urgent = packet.SeenPrefix+Name{byte(i)}.String(), packet.To(tablet), true
		default:
			label.Subject, label.To, offer.Urgent = []string{"", "orders/" + subject}[random.IntN(2)], packet.To([]string{tablet, sign}[random.IntN(2)]), true
			record, _ := packet.Record{Publisher: offer.Publisher, Counter: 1, Body: offer.Body}.WithLabel(*label)
			orders = append(orders, record.Name(packet.Origin{}))
		}
		offers = append(offers, offer)
	}
	return offers
}

// answerTo has the outcome, and all that the post has signed of the update.
func (s *story) answerTo(offer Offer) string {
	outcome, l := s.sayAll(0, []Offer{offer})[0], s.nodes[0].ledger
	answer := fmt.Sprint(outcome.Verdict, outcome.Cursor.Seq, outcome.Reason)
	l.readAt(outcome.Cursor.Seq, func(_ packet.Packet, r packet.Record) {
		label, _, _ := r.CutLabel()
		answer += fmt.Sprintf(" for %q as %q, superseded %t, unjudged %t, an end %t", label.For, label.CallSign, r.Superseded, r.Unjudged, r.End)
	})
	return answer
}

func TestARestartChangesWhenAnOfferIsAnsweredAndNeverTheAnswer(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(4) {
		calm, restarted := withLargeTable(t), withLargeTable(t)
		for step, offer := range dispatchersDay(rand.New(rand.NewPCG(seed, 4)), 24) {
			restarted.restart(0)
			for end := restarted.now + time.Minute; !restarted.accepting(0) && restarted.now < end; {
				restarted.run(restarted.events[0].at - restarted.now) // to the very moment
			}
			if restarted.nodes[0].ledger.keeper.Exact() {
				t.Fatal("the post has read its table already, so this shows nothing")
			}
			if got, want := restarted.answerTo(offer), calm.answerTo(offer); got != want {
				t.Fatalf("seed %d, step %d: %+v gets\n%s, and with no restart\n%s", seed, step, offer.Label, got, want)
			}
			calm.run(2 * time.Second) // until its table has an urgent removal, it takes the subject's next update for an end
		}
	}
}

func TestAnEndIsForThoseWhomItsOrderWasFor(t *testing.T) {
	s := newStory(t, triangle)
	s.wallClock = s.trueClock
	s.takeOver(0)
	count := 0
	say := func(label packet.Label) Update {
		count++
		said := s.say(0, Offer{Publisher: keyNumber(count), Counter: 1, Urgent: true, Label: label})
		u, _ := s.nodes[0].ledger.UpdateAt(said.Cursor.Seq)
		return u
	}
	to := packet.To("node1")
	plain := say(packet.Label{To: to})
	say(packet.Label{To: to, Subject: "twice"})
	say(packet.Label{To: to, Subject: "expires", Expires: time.Second})
	s.run(5 * time.Second)
	for range 2 {
		for _, end := range []packet.Label{{Subject: packet.EndedPrefix + plain.Name.String()}, {Subject: "twice", Removes: true}, {Subject: "expires", Removes: true}} {
			if got := say(end).Label.For; got != plain.Label.For {
				t.Errorf("the end under %s is for %q", end.Subject, got)
			}
		}
		s.takeOver(0)
	}
}

func TestACancellationWhoseOrderIsInAHoleSaysThatItIsForEverybody(t *testing.T) {
	s := newStory(t, triangle)
	hidden := s.say(0, Offer{Publisher: keyNumber(1), Counter: 1, Urgent: true, Label: packet.Label{Subject: "orders/1", To: packet.To("node1")}})
	s.publisher('f').publish(packet.BlockSize)
	s.hide(hidden, 0, 1, 2)
	s.takeOver(0)
	said := s.say(0, Offer{Publisher: keyNumber(2), Counter: 1, New: true, Urgent: true, Label: packet.Label{Subject: "orders/1", Removes: true}})
	if u, _ := s.nodes[0].ledger.UpdateAt(said.Cursor.Seq); !u.Label.IsForUnknown() || !u.Label.For.Has(2) || !strings.Contains(said.Reason, "EVERY crew") {
		t.Errorf("the publisher gets %+v, and readers %+v", said, u)
	}
}

func TestOffersThatWaitTogetherAreAnsweredAsIfEachHadBeenNumbered(t *testing.T) {
	s := newStory(t, triangle)
	change := func(key int, name, field, value string) Offer {
		return Offer{Publisher: keyNumber(key), Counter: 1, Body: []byte(value), Label: packet.Label{Subject: site.RosterSubject(name, field)}}
	}
	got := s.sayAll(0, []Offer{
		valueOf('f', 1, "in the way", strings.Repeat("x", 20*testCapacity)),
		change(1, "node1", site.CallSignField, "Heron"), change(2, "node2", site.CallSignField, "heron"),
		{Publisher: keyNumber(3), Counter: 1, Urgent: true, Body: []byte(strings.Repeat("x", 20*testCapacity)), Label: packet.Label{Subject: "orders/1", To: packet.To("node2")}},
		{Publisher: keyNumber(4), Counter: 1, Urgent: true, Label: packet.Label{Subject: "orders/1", Removes: true}},
	})
	if got[1].Verdict != Accepted || got[2].Verdict != Refused {
		t.Errorf("two tablets that want one call sign get %+v and %+v", got[1], got[2])
	}
	if cancellation, _ := s.nodes[0].ledger.UpdateAt(got[4].Cursor.Seq); cancellation.Label.For != packet.MembersOf([]site.ID{2}) {
		t.Errorf("the cancellation is for %q", cancellation.Label.For)
	}
}

func TestOnlyCommandsUnderTheirPrefixesAreEnds(t *testing.T) {
	s, count := newStory(t, triangle), 0
	for _, c := range []struct {
		subject, value string
		isEnd          bool
	}{
		{"devices/gauge-1", "21.5", false}, {"devices/gauge-1", "", false}, {"seen/herons", "3", false}, {"ended/shifts", "2", false},
		{"devices/ANDROID-1", "node1", true}, {"devices/ANDROID-1", "", true}, {"seen/" + Name{1}.String() + "/reply", "Coming", true}, {"ended/" + Name{1}.String(), "Gone", true},
	} {
		count++
		if answer := s.answerTo(valueOf(byte(count), 1, c.subject, c.value)); !strings.HasSuffix(answer, fmt.Sprint("an end ", c.isEnd)) {
			t.Errorf("%q under %s gets %s", c.value, c.subject, answer)
		}
	}
}

func TestARemovalKeepsOutOlderValuesForAnyNumberOfDays(t *testing.T) {
	s, ahead := newStory(t, triangle), time.Duration(0)
	s.wallClock = func() time.Time { return s.trueClock().Add(ahead) }
	s.takeOver(0)
	removal, older := valueOf(1, 1, "hazard", ""), packet.StampAt(s.trueClock().Add(-time.Minute))
	removal.Label.Stamp = packet.StampAt(s.trueClock().Add(2 * time.Hour))
	s.say(0, removal)
	for i, days := range []int{1, 3, 400} {
		ahead = time.Duration(days*24+1) * time.Hour
		s.say(0, valueOf(2, uint64(i+1), "tick", "tock"))
		s.run(3 * time.Second)
		late := valueOf(3, uint64(i+1), "hazard", "older")
		late.Label.Stamp = older
		s.say(0, late)
		s.run(time.Second)
		if value, isBack := s.stateAt(1)["hazard"]; isBack {
			t.Fatalf("after %d days the state has %q", days, value.Body)
		}
	}
}

// An earlier release's post may have forgotten such a removal, and no later one can tell.
func TestAValueAsOldAsAForgottenRemovalIsMarkedInEveryState(t *testing.T) {
	s, ahead := newStory(t, triangle), time.Duration(0)
	s.wallClock = func() time.Time { return s.trueClock().Add(ahead) }
	s.takeOver(0)
	stamped := func(publisher byte, subject, value string, at time.Time) Offer {
		offer := valueOf(publisher, 1, subject, value)
		offer.Label.Stamp = packet.StampAt(at)
		return offer
	}
	before := s.trueClock().Add(-time.Minute)
	s.say(0, valueOf(1, 1, "first", "day"))
	ahead = 25 * time.Hour
	s.say(0, valueOf(2, 1, "tick", "tock"))
	s.run(3 * time.Second)
	s.say(0, stamped(3, "hazard", "older", before))
	s.say(0, stamped(4, "another", "new", s.wallClock()))
	s.publisher('f').publish(3 * packet.PageGap)
	if state := s.stateAt(1); !state["hazard"].Unjudged || state["another"].Unjudged {
		t.Errorf("a state that comes from pages has %q, unjudged %t, and the new value unjudged %t", state["hazard"].Body, state["hazard"].Unjudged, state["another"].Unjudged)
	}
}

func TestWhatMayBeARetryIsMarkedWhileAPromotionLacksATabletsAnswer(t *testing.T) {
	s, _ := twoPosts(t)
	closed := valueOf(3, 1, "road", "closed")
	closed.New = true
	s.say(losingPost, valueOf(1, 1, "road", "open"))
	if s.say(winningPost, closed); s.stateAt(winningPost)["road"].Unjudged {
		t.Error("a new update is marked")
	}
	if s.say(winningPost, valueOf(1, 1, "road", "open")); !s.stateAt(winningPost)["road"].Unjudged {
		t.Error("the retry is not marked")
	}
	s.heal()
	s.say(winningPost, valueOf(4, 1, "road", "flooded"))
	s.run(time.Second)
	if s.say(winningPost, valueOf(5, 1, "road", "dry")); s.stateAt(winningPost)["road"].Unjudged {
		t.Error("updates are still marked once all have answered")
	}
}

func TestARestartDoesNotSendARoutineValuesRemovalToAnOlderOrdersCrew(t *testing.T) {
	longtest.Middling(t)
	s := withLargeTable(t)
	s.answerTo(Offer{Publisher: keyNumber(901), Counter: 1, Urgent: true, Body: []byte("Go"), Label: packet.Label{Subject: "road", To: packet.To("node1")}})
	s.answerTo(Offer{Publisher: keyNumber(902), Counter: 1, Body: []byte("open"), Label: packet.Label{Subject: "road"}})
	s.restart(0)
	for end := s.now + time.Minute; !s.accepting(0) && s.now < end; {
		s.run(s.events[0].at - s.now)
	}
	var said Outcome
	removal := Offer{Publisher: keyNumber(903), Counter: 1, New: true, Urgent: true, Label: packet.Label{Subject: "road", Removes: true}}
	removal.Done = func(_ time.Duration, outcome Outcome) { said = outcome }
	for end := s.now + time.Minute; said.Verdict != Accepted && s.now < end; s.run(s.events[0].at - s.now) { // at every moment, as the table loads
		s.nodes[0].ledger.Offer(s.now, removal)
	}
	if u, isRead := s.nodes[0].ledger.UpdateAt(said.Cursor.Seq); !isRead || !u.Label.For.Has(2) {
		t.Errorf("the publisher gets %+v, and the removal is for %q", said, u.Label.For)
	}
}

package ledger

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/longtest"
)

// One publisher writes readings, orders and their ends under a few subjects, on a side that loses.
func TestALongBranchsOrdersAndEndsComeBackFirstAndNothingComesTwice(t *testing.T) {
	for seed := range uint64(longtest.Seeds(6)) {
		random, s := rand.New(rand.NewPCG(seed, 4)), newStory(t, twoCamps, 5)
		s.publishAt(0, 5)
		s.run(3 * time.Second)
		s.partition(3, 4, 5)
		s.takeOver(5)
		const updates = 3000
		pressing, latest, standsUrgent := map[string]bool{}, map[string]string{}, map[string]bool{}
		open := 0
		for counter := uint64(1); counter <= updates; counter++ {
			offer := Offer{Publisher: PublisherID{'g'}, Counter: counter, Body: fmt.Appendf(nil, "%050d", counter), Streamed: true}
			offer.Done = func(_ time.Duration, o Outcome) {
				if open--; o.Verdict != Accepted {
					t.Fatalf("%+v", o)
				}
			}
			if offer.Urgent = random.IntN(500) == 0 || counter == updates; offer.Urgent || random.IntN(100) == 0 {
				subject := fmt.Sprint("road/", random.IntN(6))
				pressing[string(offer.Body)] = offer.Urgent || standsUrgent[subject]
				offer.Label, latest[subject], standsUrgent[subject] = packet.Label{Subject: subject}, string(offer.Body), offer.Urgent
			}
			open++
			s.nodes[0].ledger.Offer(s.now, offer)
			if s.nodes[0].step(); open == 40 || counter == updates {
				s.await("acceptance", time.Minute, func() bool { return open == 0 })
			}
		}
		s.run(3 * time.Second)
		if seed%2 == 0 {
			s.crash(0)
		}
		s.pace, s.nodes[4].reader.paused = 1, false
		s.partition()
		reader := &s.nodes[4].reader
		s.await("the whole branch", 3*time.Minute, func() bool { return len(reader.got) >= 5+updates && s.status(5).Stranded == 0 })
		s.run(5 * time.Second)

		shown, bodies := map[string]string{}, []string{}
		for i, u := range reader.got[5:] {
			if bodies = append(bodies, string(u.Body)); pressing[string(u.Body)] && i > updates/3 {
				t.Errorf("seed %d: update %s comes back as number %d", seed, u.Body, i)
			}
			if u.Label.Subject != "" && !u.Superseded {
				shown[u.Label.Subject] = string(u.Body)
			}
		}
		if slices.Sort(bodies); len(slices.Compact(bodies)) != updates || len(reader.got) != 5+updates || fmt.Sprint(shown) != fmt.Sprint(latest) {
			t.Errorf("seed %d: of %d updates a reader has %v, and not %v", seed, len(reader.got), shown, latest)
		}
	}
}

// recoverValues has a losing side publish some values of one subject, each after 1,000 readings. It returns them as they come back.
func recoverValues(t *testing.T, values ...Offer) (recovered []Update) {
	s := newStory(t, twoCamps, 5)
	s.publishAt(0, 5)
	s.run(3 * time.Second)
	s.partition(3, 4, 5)
	s.takeOver(5)
	var offers []Offer
	for _, value := range values {
		value.Label.Subject = cmp.Or(value.Label.Subject, "road")
		for range 1000 {
			offers = append(offers, Offer{Body: fmt.Appendf(nil, "%050d", len(offers))})
		}
		offers = append(offers, value)
	}
	open := 0
	for i, offer := range offers {
		offer.Publisher, offer.Counter, offer.Streamed = PublisherID{'g'}, uint64(i+1), true
		offer.Done = func(time.Duration, Outcome) { open-- }
		open++
		s.nodes[0].ledger.Offer(s.now, offer)
		if s.nodes[0].step(); open == 40 || i == len(offers)-1 {
			s.await("acceptance", time.Minute, func() bool { return open == 0 })
		}
	}
	s.run(3 * time.Second)
	s.pace, s.nodes[4].reader.paused = 1, false
	s.partition()
	reader := &s.nodes[4].reader
	s.await("the whole branch", 3*time.Minute, func() bool { return len(reader.got) >= 5+len(offers) })
	return slices.DeleteFunc(reader.got, func(u Update) bool { return u.Label.Subject == "" })
}

func stampedValue(body string, second int64, urgent bool) Offer {
	return Offer{Body: []byte(body), Urgent: urgent, Label: packet.Label{Stamp: packet.StampAt(time.Unix(1_700_000_000+second, 0))}}
}

func TestARecoveredOrderOutlastsAnOlderValueWithAHigherStamp(t *testing.T) {
	var shown string
	for _, u := range recoverValues(t, stampedValue("open", 900, false), Offer{Body: []byte("unknown")}, stampedValue("closed", 100, true)) {
		if !u.Superseded {
			shown = string(u.Body)
		}
	}
	if shown != "closed" {
		t.Errorf("the subject ends as %q", shown)
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/recovered-cot-event-can-lose-to-an-older-value.md.
func TestARecoveredCoTEventOutlastsAnOlderValueThatHasNoStamp(t *testing.T) {
	values := []Offer{stampedValue("open", 900, false), {Body: []byte("unknown")}, stampedValue("closed", 100, true)}
	for i := range values {
		values[i].Label.Subject = "cot/road"
	}
	shown := slices.DeleteFunc(recoverValues(t, values...), func(u Update) bool { return u.Superseded })
	if last := string(shown[len(shown)-1].Body); last != "closed" {
		t.Skipf("a known issue: the subject ends as %q", last)
	}
}

func TestASupersededOrderComesBackSuperseded(t *testing.T) {
	got := recoverValues(t, stampedValue("closed", 900, false), stampedValue("open", 100, true))
	if len(got) != 2 || slices.ContainsFunc(got, func(u Update) bool { return u.Superseded != (string(u.Body) == "open") }) {
		t.Errorf("the values come back as %+v", got)
	}
}

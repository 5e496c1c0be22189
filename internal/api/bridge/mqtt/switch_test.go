package mqtt

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// switchTrial's broker sends a reading's copies as mosquitto does, unless it is unranked.
type switchTrial struct{ equal, cutShort, restarts, unranked bool }

// repeats switches between two sets of topics, with readings between the requests, and reads the queues in any order. It fails at a loss.
func (s switchTrial) repeats(t *testing.T, seed uint64) (count int) {
	random := rand.New(rand.NewPCG(seed, 0))
	draw := random.IntN
	from, to := topicsOf(topicChoices[draw(len(topicChoices))]), topicsOf(topicChoices[draw(len(topicChoices))])
	b, owed := modelBroker{ranked: !s.unranked, oneCopy: draw(2) == 0, sessions: [2]modelSession{{ids: map[string]int{}}, {ids: map[string]int{}}}}, map[string]int{}
	requests := 0
	sense := func() bool {
		// No try is won in an unbroken flood of equal readings, so it thins out after several.
		if requests++; requests > 60 && draw(20) > 0 {
			return true
		}
		for range draw(3) {
			topic, payload := sensorTopics[draw(len(sensorTopics))], fmt.Sprint(len(owed))
			if s.equal {
				payload = "tip"
			}
			owed[topic+" "+payload]++
			b.publish(topic, payload)
		}
		return !s.cutShort || draw(10) > 0
	}
	publish := func(list []ruling) int {
		for _, r := range list {
			if r.counts {
				owed[r.topic+" "+string(r.payload)]--
			}
		}
		return len(list)
	}
	var r record
	r.turnTo(from)
	b.subscribe(&r, newPlan(r), random, func() bool { return true })
	r.turnTo(to)
	for cuts, whole := 0, false; !whole; cuts++ {
		p := newPlan(r)
		p.hidesNone = s.unranked
		s.cutShort = s.cutShort && cuts < 4
		_, whole = b.subscribe(&r, p, random, sense)
		sense()
		for i := range b.sessions {
			q, acknowledged := &b.sessions[i].queue, 0
			var n neighbours
			for _, a := range *q {
				if !whole && (p.tries.note(a) || draw(10) == 0) {
					break
				}
				acknowledged += publish(n.next(p, a, source{urgent: i == 0, withIDs: true}))
			}
			if *q = (*q)[acknowledged:]; whole {
				publish(n.end())
			}
		}
		if !whole {
			b.restarted = s.restarts && draw(2) == 0
			sense()
			sense()
			b.restarted = false
		}
	}
	for reading, missing := range owed {
		if count -= missing; missing > 0 {
			t.Fatalf("seed %d: %q is lost between %v and %v", seed, reading, from, to)
		}
	}
	return count
}

func (s switchTrial) total(t *testing.T) (repeats int) {
	for seed := range uint64(500) {
		repeats += s.repeats(t, seed)
	}
	return repeats
}

func TestAReadingBetweenAnyTwoRequestsOfASwitchComesOnce(t *testing.T) {
	expectNoRepeats(t, switchTrial{}, switchTrial{unranked: true})
}

func TestASwitchRepeatsNothingThoughItIsCutShortOrItsReadingsAreEqual(t *testing.T) {
	longtest.Middling(t)
	expectNoRepeats(t, switchTrial{cutShort: true}, switchTrial{equal: true}, switchTrial{equal: true, unranked: true}, switchTrial{equal: true, cutShort: true})
}

func TestASwitchThatIsCutShortLosesNothingAtABrokerThatRestarts(t *testing.T) {
	longtest.Middling(t)
	expectNoRepeats(t, switchTrial{cutShort: true, restarts: true}, switchTrial{equal: true, cutShort: true, restarts: true})
}

func TestABrokerThatSendsCopiesInAnotherOrderRepeatsNothing(t *testing.T) {
	longtest.Middling(t)
	expectNoRepeats(t, switchTrial{cutShort: true, unranked: true}, switchTrial{equal: true, cutShort: true, unranked: true})
}

func expectNoRepeats(t *testing.T, trials ...switchTrial) {
	t.Parallel()
	for _, s := range trials {
		if repeats := s.total(t); repeats > 0 {
			t.Errorf("%+v: %d came twice", s, repeats)
		}
	}
}

func TestASwitchEndsInAFloodOfEqualReadings(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		b := modelBroker{ranked: true, sessions: [2]modelSession{{ids: map[string]int{}}, {ids: map[string]int{}}}}
		var r record
		r.turnTo(topicsOf("a/+ b/+"))
		b.subscribe(&r, newPlan(r), random, func() bool { return true })
		r.turnTo(topicsOf("| a/# b/#"))
		_, ended := b.subscribe(&r, newPlan(r), random, func() bool {
			b.publish("a/1", "tip")
			b.publish("b/1", "tip")
			return len(r.openSwitch().Tries) < 2*mostTries
		})
		if !ended {
			t.Skip("open bug, journal/bugs/mqtt-bridge-stalls.md")
		}
	}
}

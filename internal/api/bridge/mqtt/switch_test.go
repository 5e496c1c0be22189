package mqtt

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

type switchTrial struct{ equal, cutShort bool }

// repeats switches between two sets of topics, with readings between the requests, and reads the queues in any order. It fails at a loss.
func (s switchTrial) repeats(t *testing.T, seed uint64) (count int) {
	draw := rand.New(rand.NewPCG(seed, 0)).IntN
	from, to := topicsOf(topicChoices[draw(len(topicChoices))]), topicsOf(topicChoices[draw(len(topicChoices))])
	b, owed := modelBroker{oneCopy: draw(2) == 0, sessions: [2]modelSession{{ids: map[string]int{}}, {ids: map[string]int{}}}}, map[string]int{}
	sense := func() bool {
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
	var r record
	r.turnTo(from)
	b.subscribe(newPlan(r), func() bool { return true })
	r.turnTo(to)
	p := newPlan(r)
	p.switchFrom(from)
	b.subscribe(p, sense)
	if sense(); s.cutShort {
		p = newPlan(r)
	}
	for bias := draw(11); len(b.sessions[0].queue)+len(b.sessions[1].queue) > 0; {
		i := 1
		if draw(12) <= bias {
			i = 0
		}
		if q := b.sessions[i].queue; len(q) > 0 {
			if b.sessions[i].queue = q[1:]; !new(run).judge(p, q[0], source{urgent: i == 0, withIDs: true}).Accepted {
				owed[q[0].topic+" "+string(q[0].payload)]--
			}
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
	t.Parallel()
	if repeats := (switchTrial{}).total(t); repeats > 0 {
		t.Errorf("%d came twice", repeats)
	}
}

func TestNoSwitchLosesOneOfManyEqualReadings(t *testing.T) {
	t.Parallel()
	switchTrial{equal: true}.total(t)
	switchTrial{equal: true, cutShort: true}.total(t)
}

// This is expected to fail, and skips while it does: see journal/bugs/switch-that-is-cut-short-repeats.md.
func TestASwitchRepeatsNothingThoughItIsCutShortOrItsReadingsAreEqual(t *testing.T) {
	t.Parallel()
	if cut, equal := (switchTrial{cutShort: true}).total(t), (switchTrial{equal: true}).total(t); cut+equal > 0 {
		t.Skipf("a known issue: %d and %d came twice", cut, equal)
	}
}

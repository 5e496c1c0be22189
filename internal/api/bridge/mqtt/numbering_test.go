package mqtt

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

// deliver sends readings in a row, whose numbers give their ids too.
func (s *story) deliver(from, to int) {
	for n := from; n < to; n++ {
		q := s.reader.byName["s"]
		_ = s.reader.take(q, &arrival{topic: "g/rain", qos: 1, packetID: uint16(n%packetIDs + 1), payload: strconv.AppendInt(nil, int64(n), 10), hash: uint64(n) + 1})
		if n%batch == 0 || n == to-1 {
			s.flush()
			q.pingAnswered()
		}
	}
	s.streams.SendAll()
}

func TestNoRepeatIsUnmarkedHoweverFarTheBrokerGoesBack(t *testing.T) {
	distances := []int{1, 20, 1000}
	for seed := range longtest.Seeds(uint64(3)) {
		distances = append(distances, 1+rand.New(rand.NewPCG(seed, 0)).IntN(2*packetIDs), []int{packetIDs / 2, packetIDs/2 + 2, packetIDs}[seed%3])
	}
	for i, distance := range distances {
		t.Run(fmt.Sprint(distance), func(t *testing.T) {
			t.Parallel()
			s, _ := oneGauge(t, true)
			saved := int(s.broker.clients["s"].lastID)
			s.deliver(saved, saved+distance)
			if s.hangUp(); i%2 == 0 && distance != packetIDs {
				s.start()
			}
			before := len(s.post.Log)
			s.connect()
			s.deliver(saved, saved+distance)
			if again := strings.Join(s.post.Log[before:], ""); strings.Count(again, "may_repeat") != distance {
				t.Errorf("%d came again, and %d were marked", len(s.post.Log)-before, strings.Count(again, "may_repeat"))
			}
		})
	}
}

func TestOnlyACopyThatWasSeenBeforeIsKeptFromTheState(t *testing.T) {
	for name, changeSpools := range map[string]func(*story){
		"no restart": nil,
		"no change":  func(*story) {},
		"a restart":  (*story).start,
		"a file":     (*story).putPhoto,
		"a file on a low disk": func(s *story) {
			s.reader.Disk = lowDisk{s.disk}
			s.putPhoto()
		},
	} {
		s, _ := oneGauge(t, true)
		report := func(hash uint64) {
			s.publish(modelReading{number: len(s.readings), topic: "g/rain", qos: 1, hash: hash})
		}
		s.hangUp()
		report(1)
		s.broker.save()
		s.comeToRest()
		if s.settle(); changeSpools != nil {
			changeSpools(s)
		}
		report(2)
		s.comeToRest()
		s.settle()
		if s.cutPower(); changeSpools != nil {
			s.start()
		}
		report(3)
		s.connect()
		s.receive(s.reader.byName["s"], 10)
		if held := s.reader.HeldOf("g/rain"); len(held) != 2 || !held[0].IsOutdated || !held[0].Stamped || held[1].IsOutdated {
			t.Errorf("after %s it holds %d, and the post has %q", name, len(held), s.post.Log)
		}
	}
}

type lowDisk struct{ *bridgetest.SimDisk }

func (lowDisk) Space() (free, size int64) { return 100 << 20, 8 << 30 }

// settle has the broker's answers heard, and the spools that are done with removed.
func (s *story) settle() {
	for range 3 {
		s.flush()
		s.receive(s.reader.byName["s"], 10)
		_ = s.reader.Save() // this disk does not fail
	}
}

func TestDropsAreToldOnlyOfABrokerThatCounts(t *testing.T) {
	const reconnect = 0
	for _, c := range []struct {
		counts  bool
		ids     []uint16
		missing uint64
	}{
		{false, []uint16{1, 2, 3, 4, 5, 1, 2}, 0}, {false, []uint16{5, 6, 7, 8, 9, 1, 2, 3, 4, 10}, 0}, {false, []uint16{900, 17, 40_000, 3}, 0},
		{true, []uint16{1, 2, 3, 4, 5, 1, 2}, 0}, {true, []uint16{65533, 65534, 65535, 1, 2}, 0},
		{true, []uint16{997, 998, 999, 1000, 1501}, 500}, {true, []uint16{65530, 65531, 65532, 65533, 499}, 500},
		{true, []uint16{1, 2, 40_003}, 40_000}, {true, []uint16{1, 2, reconnect, 13}, 10},
	} {
		q, missing := newQueue("s", nil, nil), uint64(0)
		q.known.Counts, q.known.Span, q.isTriedToCount = c.counts, 1, c.counts
		for _, id := range c.ids {
			if id == reconnect {
				q.numbering = numbering{followsOwn: true}
				continue
			}
			j, _ := q.advance(&arrival{packetID: id}, true)
			missing += j.missing
		}
		if missing != c.missing {
			t.Errorf("%v lack %d", c.ids, missing)
		}
	}
}

func TestALongGapEndsNoMarks(t *testing.T) {
	s, _ := oneGauge(t, true)
	next := int(s.broker.clients["s"].lastID) + 40_000
	s.deliver(next, next+20)
	s.start()
	s.connect()
	s.deliver(next, next+20)
	if marked := strings.Count(strings.Join(s.post.Log, ""), "may_repeat"); marked != 20 {
		t.Errorf("%d of 20 repeats were marked", marked)
	}
}

func TestARetainedMessageThatComesAgainIsMarked(t *testing.T) {
	s, _ := oneGauge(t, true)
	for _, c := range []struct {
		hash                                 uint64
		restarts, subscribes, isUrgent       bool
		wantsMark, wantsToBeKeptFromTheState bool
	}{
		{hash: 1}, {hash: 1, wantsMark: true}, {hash: 2}, {hash: 2, restarts: true, wantsMark: true},
		{hash: 2, isUrgent: true, wantsMark: true}, {hash: 2, isUrgent: true, subscribes: true, wantsMark: true, wantsToBeKeptFromTheState: true},
		{hash: 2, restarts: true, subscribes: true, wantsMark: true, wantsToBeKeptFromTheState: true}, {hash: 3, subscribes: true},
	} {
		if c.restarts {
			s.reader.restore()
			s.start()
			s.comeToRest()
		}
		q, a := s.reader.queues[0], &arrival{topic: "g/rain", retained: true, hash: c.hash, payload: []byte("go")}
		q.hasNewFilters, q.isIdle = c.subscribes, !c.subscribes
		m := messageOf(a)
		if m.Urgent = c.isUrgent; s.reader.judgeRetained(q, a, m) != c.wantsMark || m.IsOutdated != c.wantsToBeKeptFromTheState {
			t.Errorf("%+v gave %+v", c, m)
		}
	}
}

func TestAReadingIsTimedByThePostsClock(t *testing.T) {
	s, _ := oneGauge(t, true)
	postNow := time.Date(2040, 1, 1, 0, 0, 0, 0, time.UTC)
	s.reader.clock.hear(postNow)
	s.reader.clock.hear(postNow.Add(-time.Second)) // an answer that was held up
	_ = s.reader.take(s.reader.queues[0], &arrival{topic: "g/rain", payload: []byte("unkept")})
	if s.comeToRest(); !strings.Contains(s.post.Log[3], `"arrived":"2040-01-01T00:`) {
		t.Errorf("it came as %s", s.post.Log[3])
	}
}

func TestIDsThatABrokerPassesOverForOverlappingFiltersAreNoLoss(t *testing.T) {
	s, tip := oneGauge(t, true)
	s.options.Topics, s.broker.mergesCopies = []string{"g/+", "+/rain"}, false
	s.start()
	s.comeToRest()
	s.reader.byName["s"].known.Span = 10 * packetIDs
	s.reader.Notice = func(text string) {
		if strings.Contains(text, "the broker has") {
			t.Error(text)
		}
	}
	for range 3 {
		s.broker.save()
		s.cutPower()
		tip()
		tip()
		s.comeToRest()
	}
	if _, _, marked := s.judge(); marked > 0 {
		t.Errorf("%d were marked", marked)
	}
}

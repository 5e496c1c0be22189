package bridge

import (
	"maps"
	"slices"
	"testing"

	"tidecast/internal/testkit/bridgetest"

	"github.com/cespare/xxhash/v2"
)

// modelBroker has the freedoms that MQTT gives a broker.
type modelBroker struct {
	// lowestFree has it give the lowest packet id that is free, and oneCopy send one copy for all of a session's subscriptions.
	lowestFree, oneCopy bool
	window              int
	sessions            [2]modelSession // the urgent one first
}

type modelSession struct {
	ids    map[string]int // by filter
	queue  []*arrival     // those with a packet id have been sent
	sent   int            // over this connection
	lastID uint16
}

func (b *modelBroker) publish(topic, payload string) {
	for i := range b.sessions {
		s := &b.sessions[i]
		var copies [][]int
		for _, filter := range slices.Sorted(maps.Keys(s.ids)) {
			if !matchesAny([]string{filter}, topic) {
				continue
			} else if b.oneCopy && len(copies) > 0 {
				copies[0] = append(copies[0], s.ids[filter])
			} else {
				copies = append(copies, []int{s.ids[filter]})
			}
		}
		for _, ids := range copies {
			s.queue = append(s.queue, &arrival{topic: topic, qos: 1, ids: ids, payload: []byte(payload), hash: xxhash.Sum64String(topic + payload)})
		}
	}
}

// send returns nil if the session has nothing that it may send.
func (b *modelBroker) send(s *modelSession) *arrival {
	if s.sent == len(s.queue) || s.sent == b.window {
		return nil
	}
	a := s.queue[s.sent]
	s.sent++
	if a.again = a.packetID > 0; !a.again {
		if b.lowestFree {
			s.lastID = 0
		}
		for s.lastID++; slices.ContainsFunc(s.queue, func(other *arrival) bool { return other.packetID == s.lastID }); {
			s.lastID++
		}
		a.packetID = s.lastID
	}
	return new(*a)
}

func (s *modelSession) acknowledge(t testing.TB, packetID uint16) {
	if s.sent == 0 || s.queue[0].packetID != packetID {
		t.Fatalf("packet %d was acknowledged out of turn", packetID)
	}
	s.queue, s.sent = s.queue[1:], s.sent-1
}

// modelSender is an outbox whose streams a test works by hand.
type modelSender struct {
	*Outbox
	*bridgetest.ModelStreams
}

func sending(o *Outbox, post *bridgetest.ModelPost) *modelSender {
	return &modelSender{o, bridgetest.NewModelStreams(o, post)}
}

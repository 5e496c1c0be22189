package bridge

import (
	"errors"
	"io"
	"maps"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/base/vfs"
)

// simDisk is a simulated folder with locks.
type simDisk struct {
	*vfs.Sim
	locked map[string]bool
}

func newSimDisk(seed uint64) *simDisk { return &simDisk{vfs.NewSim(seed), map[string]bool{}} }

type unlocker func()

func (u unlocker) Close() error { u(); return nil }

func (d *simDisk) Lock(name string) (io.Closer, error) {
	if d.locked[name] {
		return nil, vfs.ErrInUse
	}
	d.locked[name] = true
	return unlocker(func() { delete(d.locked, name) }), nil
}

// modelPost takes each publisher's updates once and in order, as a post in its first term does.
type modelPost struct {
	t      testing.TB
	series map[string][]string
	log    []string
	// allowsGaps has it take the counters that a publisher skips for those of a branch, as a later post does.
	allowsGaps bool
}

func newModelPost(t testing.TB) *modelPost { return &modelPost{t: t, series: map[string][]string{}} }

var errGap = errors.New("the post has no such update before it")

func (p *modelPost) take(publisher string, counter uint64, body []byte) error {
	switch had := p.series[publisher]; {
	case counter > uint64(len(had))+1 && !p.allowsGaps:
		return errGap
	case counter > uint64(len(had)):
		had = append(had, make([]string, int(counter)-len(had)-1)...)
		p.series[publisher], p.log = append(had, string(body)), append(p.log, string(body))
	case had[counter-1] != string(body) && (had[counter-1] != "" || !p.allowsGaps):
		p.t.Fatalf("counter %d was used for %.40q, and then for %.40q", counter, had[counter-1], body)
	}
	return nil
}

// modelSender stands in for the streams of an outbox, one step at a time.
type modelSender struct {
	*outbox
	post       *modelPost
	streams    [laneCount]*tidecast.Stream
	unanswered [laneCount]int
}

// offer has the post take a lane's next message, and reports whether there was one.
func (s *modelSender) offer(kind laneKind) bool {
	if s.streams[kind] == nil {
		s.streams[kind] = new(s.openStream(kind))
	}
	stream := s.streams[kind]
	select {
	case body, more := <-stream.Bodies:
		if stream.Publisher.Sent++; more && s.post.take(stream.Publisher.Name, stream.Publisher.Sent, body) == nil {
			s.unanswered[kind]++
			return true
		}
		for s.answer(kind) {
		}
		if s.hangUp(kind); more {
			s.renameRefused(kind, tidecast.Status{Term: s.facts.Term})
		}
		return true
	default:
		return false
	}
}

func (s *modelSender) answer(kind laneKind) bool {
	if s.unanswered[kind] == 0 {
		return false
	}
	s.unanswered[kind]--
	s.streams[kind].Report(tidecast.Attempt{Outcome: tidecast.Outcome{Verdict: tidecast.Accepted}})
	return true
}

func (s *modelSender) hangUp(kind laneKind) {
	s.closeStream(kind)
	s.streams[kind], s.unanswered[kind] = nil, 0
}

// sendAll goes on until the outbox has nothing more to offer.
func (s *modelSender) sendAll() {
	for idle := 0; idle < 2; idle++ {
		_ = s.save() // some tests have it fail
		for kind := range laneKind(laneCount) {
			for s.offer(kind) || s.answer(kind) {
				idle = 0
			}
		}
	}
}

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

package mqtt

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/testkit/bridgetest"
)

// modelBroker has the freedoms that MQTT gives a broker.
type modelBroker struct {
	// lowestFree has it give the lowest packet id that is free, and oneCopy send one copy for all of a session's subscriptions.
	lowestFree, oneCopy bool
	// ranked has it go by byRank, and restarted keep only the first copy, as mosquitto does.
	ranked, restarted bool
	window            int
	sessions          [2]modelSession // the urgent one first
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
		filters := slices.Sorted(maps.Keys(s.ids))
		if b.ranked {
			slices.SortFunc(filters, byRank)
		}
		for _, filter := range filters {
			if !matchesAny([]string{filter}, topic) || b.restarted && len(copies) > 0 {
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

var modelQueues = []string{urgentSuffix, ""}

// request asks before each one that changes anything, and stops at a no.
func (b *modelBroker) request(list []request, goesOn func() bool) bool {
	for _, r := range list {
		ids := b.sessions[slices.Index(modelQueues, r.queue)].ids
		if ids[r.Filter] != r.id && !goesOn() {
			return false
		} else if ids[r.Filter] = r.id; r.id == 0 {
			delete(ids, r.Filter)
		}
	}
	return true
}

// subscribe does what a connection does before its barrier, and gives the requests that are left for after it.
func (b *modelBroker) subscribe(r *record, p *plan, random *rand.Rand, goesOn func() bool) (later []request, whole bool) {
	for r.openSwitch() != nil && r.openSwitch().Won == 0 {
		s, try := *r.openSwitch(), random.Uint32()|1
		s.Tries = append(slices.Clip(s.Tries), try)
		*r = r.with(s)
		if p.tries.begin(s, try); !b.request(p.trySteps(try), goesOn) || !goesOn() {
			return nil, false
		}
		for _, a := range slices.Concat(b.sessions[0].queue, b.sessions[1].queue) {
			p.tries.note(a)
		}
		if v := p.tries.verdict(); v.isClear {
			s.Won, s.Twins = try, v.twins
		}
		*r = r.with(s)
		p.tries.decide(s)
	}
	now, later := p.lastSteps(true, modelQueues)
	return later, b.request(now, goesOn)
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

type sender struct {
	*bridge.Outbox
	*bridgetest.ModelStreams
}

func newSender(disk *bridgetest.SimDisk, post *bridgetest.ModelPost, group string) sender {
	o := (&bridge.Bridge{Disk: disk, Notice: func(string) {}}).NewOutbox(group)
	o.KeepBodies()
	return sender{o, bridgetest.NewModelStreams(o, post)}
}

func searchIn(post *bridgetest.ModelPost) searcher {
	return func(after tidecast.Cursor, see func(tidecast.Update) bool) bool {
		for i := int(after.Seq); i < len(post.Log) && see(tidecast.Update{Cursor: tidecast.Cursor{Seq: uint64(i + 1)}, Body: []byte(post.Log[i])}); i++ {
		}
		return true
	}
}

type shelved map[string][]byte

func (s shelved) store(notes ...note) {
	for _, n := range notes {
		if s[n.name] = n.content; n.content == nil {
			delete(s, n.name)
		}
	}
}

// topicsOf takes those after a | for urgent.
func topicsOf(text string) topics {
	ordinary, urgent, _ := strings.Cut(text, "|")
	return topics{sortedSet(strings.Fields(ordinary)), sortedSet(strings.Fields(urgent))}
}

// shed is a post and one queue's notes, for bridges whose deliveries a test makes up.
type shed struct {
	t     *testing.T
	post  *bridgetest.ModelPost
	notes shelved
	room  int
	// witnesses is nil if the broker refuses them.
	witnesses map[uint64]bool
	term      uint64
}

func newShed(t *testing.T) *shed {
	return &shed{t, bridgetest.NewModelPost(t), shelved{}, noteSizes[0], nil, 0}
}

func (s *shed) read(e errand) {
	s.notes.store(e.notes...)
	s.end(e.stale)
	s.subscribe(slices.Concat(e.seal, e.witnesses))
	s.end(slices.Concat(e.spent, slices.Concat(e.ended...), e.clues))
}

func (s *shed) subscribe(names []uint64) {
	for _, name := range names {
		s.witnesses[name] = true
	}
}

func (s *shed) end(names []uint64) (existed []bool) {
	for _, name := range names {
		existed = append(existed, s.witnesses[name])
		delete(s.witnesses, name)
	}
	return existed
}

func (s *shed) start() sender { return newSender(bridgetest.NewSimDisk(1), s.post, "mqtt") }

func (s *shed) expect(count int) {
	if s.t.Helper(); len(s.post.Log) != count {
		s.t.Fatalf("%d readings came as %d: %.60q", count, len(s.post.Log), s.post.Log[:min(len(s.post.Log), 10)])
	}
}

// hand is a bridge with a folder of its own.
type hand struct {
	sender
	*deliveries
	shed *shed
}

func (s *shed) newHand() hand {
	o := s.start()
	h := hand{o, newDeliveries("s", o.Outbox, rand.Uint64()|1, nil), s}
	govern(o.Outbox, map[string]*deliveries{"s": h.deliveries}, func(*bridge.Message) string { return "s" })
	h.connect()
	return h
}

func (h hand) connect() {
	h.shed.notes.store(h.reconnected(readLegacy(h.shed.notes), h.shed.room, true)...)
	if h.shed.witnesses != nil {
		h.useWitnesses(h.shed.term, h.shed.end, h.shed.subscribe)
	} else if h.shed.room == 0 {
		h.useWitnesses(h.shed.term, nil, nil)
	}
}

// deliver takes each payload's first three letters for its topic.
func (h hand) deliver(again bool, firstID int, payloads ...string) {
	for i, payload := range payloads {
		a := &arrival{qos: 1, again: again, packetID: uint16((firstID+i-1)%mqttWindow + 1), hash: xxhash.Sum64String(payload)}
		h.take(a, &bridge.Message{Subject: payload[:3], Body: envelope(payload[:3], []byte(payload))})
	}
}

// publish goes on while there is anything to tell the broker, and acknowledges only if asked.
func (h hand) publish(withAcks bool) {
	if !h.resumed {
		h.resume(searchIn(h.shed.post))
	}
	for more := true; more; {
		h.SendAll()
		e := h.nextErrand(withAcks)
		h.shed.read(e)
		h.done(e)
		more = !e.isEmpty()
	}
}

// publishDeaf is for a broker that reads nothing more.
func (h hand) publishDeaf() {
	h.stall()
	h.SendAll()
}

func tips(count int) []string { return slices.Repeat([]string{"tip"}, count) }

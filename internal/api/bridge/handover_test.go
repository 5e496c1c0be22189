package bridge

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cespare/xxhash/v2"
)

// relay is bridges that have a broker's sessions in turn, each with a folder of its own or that of the one before.
type relay struct {
	*trial
	broker  modelBroker
	links   [2]relayLink
	kept    [2]retained
	folders uint64
	sent    map[string]int
	leeway  int
}

type retained struct {
	summary
	pages map[uint64][]byte
}

type relayLink struct {
	*deliveries
	handover *handover
	output   []func() // what the broker has yet to read
	input    []func()
	busy     bool // with a round trip
}

func (r *relay) sense() {
	topic := []string{"a/1", "a/2", "b/1"}[r.random.IntN(3)]
	r.broker.publish(topic, "tip")
	r.sent[topic]++
}

func (r *relay) begin() {
	if r.random.IntN(3) > 0 || r.folders == 0 {
		r.folders, r.sender = r.folders+1, nil
	}
	saved := r.start(fmt.Sprint("folder", r.folders))
	for i := range r.links {
		s, found := &r.broker.sessions[i], legacy{r.kept[i].summary, map[uint64]entry{}}
		if s.sent = 0; len(s.queue) > 0 && s.queue[0].packetID == 1 { // as in mqttTrial.reconnect
			r.leeway++
		}
		for _, page := range r.kept[i].pages {
			decodePage(page, found.entries)
		}
		d := newDeliveries(fmt.Sprint(i), r.sender.Outbox, saved)
		d.reconnected(true)
		r.links[i] = relayLink{deliveries: d, handover: d.beginHandover(found, r.folders, true, true)}
	}
}

// talk is one step on a connection. It reports whether there was one to make.
func (r *relay) talk(i, choice int) bool {
	l, s := &r.links[i], &r.broker.sessions[i]
	next := func(list *[]func()) {
		first := (*list)[0]
		*list = (*list)[1:]
		first()
	}
	switch {
	case choice == 0:
		a := r.broker.send(s)
		if a != nil {
			l.input = append(l.input, func() {
				l.take(a, func() *Message { return &Message{Subject: a.topic, Body: envelope(a.topic, a.payload)} })
			})
		}
		return a != nil
	case choice == 1 && len(l.input) > 0:
		next(&l.input)
	case choice == 2 && !l.busy:
		acks := l.due()
		n := l.news(l.handover, len(acks))
		for _, page := range slices.Sorted(maps.Keys(n.pages)) {
			l.output = append(l.output, func() { r.kept[i].pages[page] = encodePage(n.pages[page]) })
		}
		l.output = append(l.output, func() { r.kept[i].summary = n.summary })
		for _, name := range acks {
			l.output = append(l.output, func() { s.acknowledge(r.t, name.PacketID) })
		}
		l.busy, l.output = true, append(l.output, func() {
			l.input = append(l.input, func() {
				l.busy = false
				l.acknowledged(len(acks))
				r.sender.noteHandedOver(l.handover, n)
			})
		})
		return len(acks)+len(n.pages) > 0
	case choice == 3 && len(l.output) > 0 && r.step():
		next(&l.output)
	default:
		return false
	}
	return true
}

func (r *relay) takeOver(left []*Message) []*Message {
	inherited, left := takeInheritances([]*deliveries{r.links[0].deliveries, r.links[1].deliveries}, left)
	r.sender.dropUpTo(inherited, nil, marksIn(r.post.Log))
	return left
}

func marksIn(log []string) map[uint64]bool {
	marks := map[uint64]bool{}
	for _, body := range log {
		marks[markOf([]byte(body))] = true
	}
	delete(marks, 0)
	return marks
}

func (r *relay) finish() {
	var left []*Message
	for idle := 0; idle < 5; idle++ {
		r.sender.SendAll()
		for i := range r.links {
			for r.talk(i, 0) || r.talk(i, 3) || r.talk(i, 1) {
			}
			if r.talk(i, 2) {
				idle = 0
			}
		}
		left = r.takeOver(left)
	}
}

// All readings are equal, and the two sessions share a lane. The post allows gaps, as a new one does.
func TestEachReadingGoesOnceThoughItsBridgeIsKilledAndItsFolderLost(t *testing.T) {
	atEachStep(t, func(base *trial) {
		r, draw := &relay{trial: base, sent: map[string]int{}}, base.random.IntN
		r.post.AllowsGaps, r.neverSpills = true, true
		r.broker = modelBroker{lowestFree: r.seed%3 == 1, window: []int{3, 100}[draw(2)]}
		r.broker.sessions = [2]modelSession{{ids: map[string]int{"a/#": 2}, lastID: pageSize - 5}, {ids: map[string]int{"b/#": 4}, lastID: 1}}
		r.kept[0].pages, r.kept[1].pages = map[uint64][]byte{}, map[uint64][]byte{}
		for range 6 {
			r.begin()
			var left []*Message
			for i := 0; i < 250 && !r.dead; i++ {
				switch choice := draw(100); {
				case choice < 4:
					r.sense()
				case choice < 10:
					left = r.takeOver(left)
				case choice < 75:
					r.talk(draw(2), draw(4))
				default:
					r.work()
				}
			}
		}
		r.killAt = 0
		r.begin()
		r.finish()
		came, repeats := map[string]int{}, 0
		for _, body := range r.post.Log {
			var update struct{ Topic string }
			_ = json.Unmarshal([]byte(body), &update)
			came[update.Topic]++
		}
		for topic, sent := range r.sent {
			if repeats += came[topic] - sent; came[topic] < sent {
				r.t.Fatalf("%d readings on %s came as %d", sent, topic, came[topic])
			}
		}
		if repeats > r.leeway && !r.broker.lowestFree {
			r.t.Fatalf("%d readings came twice, where MQTT explains %d", repeats, r.leeway)
		}
		for i, kept := range r.kept {
			if pages := slices.Concat(slices.Collect(maps.Values(kept.pages))...); len(pages)+len(r.broker.sessions[i].queue) > 0 {
				r.t.Fatalf("the broker is left with %d bytes of pages and %d readings", len(pages), len(r.broker.sessions[i].queue))
			}
		}
	})
}

func TestAnAcknowledgedReadingsEntryCancelsNoneThatGetsItsID(t *testing.T) {
	o := newShed(t).start()
	d := newDeliveries("s", o.Outbox, nil)
	d.beginHandover(legacy{entries: map[uint64]entry{7: {hash: 1, accepted: true, confirming: true}, 8: {hash: 1}}}, 1, true, true)
	for _, id := range []uint16{8, 7} {
		d.take(&arrival{qos: 1, again: true, packetID: id, hash: 1}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
	}
	if o.dropUpTo(d.takeInheritance(), nil, nil); o.Unaccepted() != 2 {
		t.Errorf("%d of 2 readings are left to publish", o.Unaccepted())
	}
}

func TestNoOfferIsMadeAgainAheadOfOneThatAnotherSessionHas(t *testing.T) {
	s := newShed(t)
	s.post.AllowsGaps = true
	for _, counter := range []uint64{2, 1} {
		o := s.start()
		d := newDeliveries(fmt.Sprint(counter), o.Outbox, nil)
		d.beginHandover(legacy{entries: map[uint64]entry{7: {hash: 1, offer: offer{Publisher: "p", Counter: counter}}}}, 0, true, true)
		d.take(&arrival{qos: 1, again: true, packetID: 7, hash: 1}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
		o.dropUpTo(d.takeInheritance(), nil, nil)
		o.SendAll()
	}
	if len(s.post.Log) != 2 {
		t.Errorf("2 readings came as %q", s.post.Log)
	}
}

// The broker's window is full of equal readings, so each id goes to a new one as soon as it is acknowledged.
func TestAMarkCancelsNoReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	deliver := func(d *deliveries, again bool, ids ...uint16) {
		for _, id := range ids {
			d.take(&arrival{qos: 1, again: again, packetID: id, hash: 1}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
		}
	}
	lost := newShed(t)
	first := lost.start()
	d := newDeliveries("s", first.Outbox, nil)
	h := d.beginHandover(legacy{}, 1, false, true)
	deliver(d, false, 7, 8)
	first.SendAll()
	left := d.news(h, 1).summary // and 7 is acknowledged

	second := newShed(t).start()
	d = newDeliveries("s", second.Outbox, nil)
	d.beginHandover(legacy{summary: left}, 2, false, true)
	deliver(d, true, 8, 40_000, 7)
	if second.dropUpTo(d.takeInheritance(), nil, marksIn(lost.post.Log)); second.Unaccepted() != 2 {
		t.Errorf("%d readings are left to publish, where the last 2 are new", second.Unaccepted())
	}
}

func TestAPlainMarkCancelsNoReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	o, tip := newShed(t).start(), envelope("a", nil)
	d := newDeliveries("s", o.Outbox, nil)
	for n := range mqttWindow { // from 8 round to 7
		d.take(&arrival{qos: 1, again: true, packetID: uint16((n+7)%mqttWindow + 1)}, func() *Message { return &Message{Subject: "a", Body: tip} })
	}
	acknowledged := withMark(tip, linkOf(delivery{PacketID: 6}, delivery{Session: "s", PacketID: 7}))
	if o.dropUpTo(d.takeInheritance(), map[string]uint64{`{"topic":"a"`: xxhash.Sum64(acknowledged)}, nil); o.Unaccepted() != mqttWindow {
		t.Errorf("%d of %d new readings are left to publish", o.Unaccepted(), mqttWindow)
	}
}

// mosquitto sends a backlog whole, though its ids come round.
func TestAnEntryCancelsNoSavedReadingThatHasItsIDTheNextTimeRound(t *testing.T) {
	o := newShed(t).start()
	d := newDeliveries("s", o.Outbox, nil)
	d.beginHandover(legacy{}, 1, true, true)
	for _, id := range []uint16{7, 40_000, 7} {
		d.take(&arrival{qos: 1, packetID: id, hash: 1}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
	}
	d.reconnected(true)
	d.beginHandover(legacy{summary{By: 2, Place: 7}, map[uint64]entry{7: {hash: 1, accepted: true}}}, 1, true, true)
	if o.dropUpTo(d.takeInheritance(), nil, nil); o.Unaccepted() != 2 {
		t.Errorf("%d readings are left to publish, where the last 2 are not accepted", o.Unaccepted())
	}
}

func TestAnUntoldOfferGivesWayToAnotherBridges(t *testing.T) {
	s := newShed(t)
	o := s.start()
	d := newDeliveries("s", o.Outbox, nil)
	d.beginHandover(legacy{}, 1, true, true)
	tip := &arrival{qos: 1, packetID: 7, hash: 1}
	d.take(tip, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
	o.SendAll() // which makes the offer, and waits for the broker
	_ = s.post.Take("other", 1, envelope("a", nil))
	d.reconnected(true)
	h := d.beginHandover(legacy{summary{By: 2, Place: 7}, map[uint64]entry{7: {hash: 1, offer: offer{Publisher: "other", Counter: 1}}}}, 1, true, true)
	o.dropUpTo(d.takeInheritance(), nil, nil)
	tip.again = true
	d.take(tip, nil)
	o.stall(h)
	if o.SendAll(); len(s.post.Log) != 1 || o.Unaccepted() > 0 {
		t.Errorf("one reading came as %q, with %d left", s.post.Log, o.Unaccepted())
	}
}

func TestASavedReadingWaitsToComeAgainThoughTheBrokerIsSlowToAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newShed(t)
		o := s.start()
		d := newDeliveries("s", o.Outbox, nil)
		d.beginHandover(legacy{}, 1, true, true)
		d.take(&arrival{qos: 1, packetID: 7}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
		d.reconnected(true)
		h := d.beginHandover(legacy{}, 1, true, true)
		o.stall(h)
		o.SendAll()
		d.take(&arrival{qos: 1, again: true, packetID: 7}, nil)
		if o.SendAll(); !marksIn(s.post.Log)[saltedLink(h.salt, 7, d.last)] {
			t.Errorf("no successor would know %q", s.post.Log)
		}
	})
}

func TestTheBrokerIsToldOfEveryOfferThatIsNotAccepted(t *testing.T) {
	const count = 2 * mostPages * pageSize
	o := newShed(t).start()
	d := newDeliveries("s", o.Outbox, nil)
	h := d.beginHandover(legacy{}, 1, true, true)
	for id := range uint16(count) {
		d.take(&arrival{qos: 1, packetID: id + 2}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
	}
	o.queue.lanes[0].window, o.queue.lanes[0].peakSince = mostWindow, time.Now().Add(time.Hour)
	o.SendAll()
	if told := len(d.news(h, 0).offers); told != count {
		t.Errorf("it is told of %d offers of %d", told, count)
	}
}

func TestABacklogCostsTheBrokerLittleToBeToldOf(t *testing.T) {
	const count = 20_000
	o := newShed(t).start()
	d := newDeliveries("s", o.Outbox, nil)
	h := d.beginHandover(legacy{}, 1, true, true)
	for id := range uint16(count) {
		d.take(&arrival{qos: 1, packetID: id + 2}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
	}
	if n := d.news(h, 0); len(n.pages) > 0 {
		t.Errorf("%d pages tell of readings that only wait", len(n.pages))
	}
	o.stall(h)
	o.SendAll()
	size := 0
	for _, page := range d.news(h, len(d.due())).pages {
		size += len(encodePage(page))
	}
	if size > 128<<10 {
		t.Errorf("%d bytes go ahead of the first acknowledgement", size)
	}
}

func FuzzDecodePage(f *testing.F) {
	f.Add(encodePage(map[uint64]entry{1: {hash: 2, offer: offer{Publisher: "p", Counter: 3}}}))
	f.Fuzz(func(t *testing.T, page []byte) {
		first, second := map[uint64]entry{}, map[uint64]entry{}
		decodePage(page, first)
		maps.DeleteFunc(first, func(_ uint64, e entry) bool { return e.accepted }) // whose offer may be left out
		if decodePage(encodePage(first), second); !maps.Equal(first, second) {
			t.Errorf("%v came back as %v", first, second)
		}
	})
}

// The other bridge's update may be on a branch, where no review finds it.
func TestAnOfferThatAnotherBridgeHasMadeAndConfirmedKeepsItsName(t *testing.T) {
	s := newShed(t)
	connect := func(o *modelSender, found legacy, by uint64, again bool) (*deliveries, *handover) {
		d := newDeliveries("s", o.Outbox, nil)
		h := d.beginHandover(found, by, true, true)
		d.take(&arrival{qos: 1, again: again, packetID: 7, hash: 1}, func() *Message { return &Message{Subject: "a", Body: envelope("a", nil)} })
		o.dropUpTo(d.takeInheritance(), nil, nil)
		o.SendAll()
		return d, h
	}
	first := s.start()
	d, h := connect(first, legacy{}, 1, false)
	told := d.news(h, 0) // whose answer it never gets

	other := newShed(t)
	other.post = s.post
	second := other.start()
	taken, h := connect(second, legacy{told.summary, told.pages[0]}, 2, true)
	second.noteHandedOver(h, taken.news(h, 0))
	second.SendAll()
	taken.news(h, len(taken.due()))
	taken.acknowledged(1)
	left := taken.news(h, 0).summary
	idle := newDeliveries("s", second.Outbox, nil)
	left = idle.news(idle.beginHandover(legacy{summary: left}, 2, true, true), 0).summary

	d.reconnected(true)
	d.beginHandover(legacy{summary: left}, 1, true, true)
	d.noMoreRepeats()
	first.dropUpTo(d.takeInheritance(), nil, nil)
	if first.SendAll(); len(s.post.Log) != 1 || first.Unaccepted() > 0 {
		t.Errorf("one reading came as %q, with %d left", s.post.Log, first.Unaccepted())
	}
}

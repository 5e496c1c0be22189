package mqtt

import (
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

// relay is bridges that have a broker's queues in turn, each with a new folder or that of any earlier one.
type relay struct {
	*bridgetest.Trial
	sender
	broker modelBroker
	links  [2]relayLink
	notes  [2]shelved
	room   int
	// witnesses are those at the broker, if the bridges use any.
	witnesses   map[uint64]bool
	unwitnessed [2]map[uint16]bool
	record      record
	plan        *plan
	// folders is how many there may be. Readings are equal unless they are numbered.
	folders  int
	numbered bool
	// split hides the stream from every bridge.
	split bool
	sent  map[string]int
	// leeway counts the repeats that MQTT leaves no way to avoid.
	leeway    int
	forgotten [2]*arrival
}

type relayLink struct {
	*deliveries
	output     []func() // what the broker has yet to read
	input      []func()
	neighbours neighbours
	busy       bool // with an errand
}

var sensorTopics = []string{"site/orders/1", "site/gauge/1", "site/gauge/alarm"}

// Each of these asks for all of sensorTopics.
var topicChoices = []string{
	"site/#", "| site/#", "site/# | site/orders/#", "site/# | +/+/alarm site/orders/#",
	"+/+/1 site/gauge/#", "+/+/1 site/gauge/# site/gauge/1 | +/+/alarm site/gauge/alarm",
}

func newRelay(trial *bridgetest.Trial) *relay {
	r, draw := &relay{Trial: trial, sent: map[string]int{}, notes: [2]shelved{{}, {}}, folders: 1}, trial.Random.IntN
	r.Post.AllowsGaps, r.room = draw(2) == 0, noteSizes[1-draw(2)]
	r.broker = modelBroker{ranked: true, lowestFree: r.Seed%3 == 1, oneCopy: draw(2) == 0, window: []int{3, 100}[draw(2)]}
	r.broker.sessions = [2]modelSession{{ids: map[string]int{}, lastID: 1}, {ids: map[string]int{}, lastID: 1}}
	return r
}

func (r *relay) sense() {
	topic, payload := sensorTopics[r.Random.IntN(len(sensorTopics))], "tip"
	if r.sent[topic]++; r.numbered {
		payload = fmt.Sprint(r.sent[topic])
	}
	r.broker.publish(topic, payload)
}

func (r *relay) begin(t topics) {
	if r.Outbox != nil {
		r.EndRun(r.Close)
	}
	folder := r.Random.IntN(r.folders) + 1
	r.sender = newSender(r.Disk, r.Post, fmt.Sprint("folder", folder))
	r.survey()
	saved, _ := r.Adopt()
	earlier := r.record.Topics
	r.record.turnTo(t)
	r.plan = newPlan(r.record)
	for i := range r.links {
		its := slices.DeleteFunc(slices.Clone(saved), func(m *bridge.Message) bool { return !m.IsAtBroker() || m.Delivery.Session != fmt.Sprint(i) })
		r.links[i].deliveries = newDeliveries(fmt.Sprint(i), r.Outbox, uint64(folder), its)
		r.reconnect(i)
	}
	later, whole := r.broker.subscribe(&r.record, r.plan, r.Random, func() bool {
		if len(earlier.all()) == 0 { // nothing is promised before the first subscriptions
			return true
		} else if r.Random.IntN(5) == 0 {
			r.sense()
		}
		return r.Step()
	})
	if whole && r.broker.request(later, r.Step) { // this model has no barrier to wait for, so it forgets no switch
		former := r.record.Switches[:max(len(r.record.Switches)-2, 0)]
		r.record = r.record.changed()
		r.record.Switches = slices.Concat(former, r.record.Switches)
	}
	govern(r.Outbox, map[string]*deliveries{"0": r.links[0].deliveries, "1": r.links[1].deliveries}, func(m *bridge.Message) string { return m.Delivery.Session })
}

func (r *relay) survey() {
	_ = r.Learn(bridge.Survey{Reader: new(client.Client), Delivered: uint64(len(r.Post.Log))}) // it has no site
}

func (r *relay) reconnect(i int) {
	l, s := &r.links[i], &r.broker.sessions[i]
	// The bridge forgets a last message before it acknowledges it, if the next could have the same id.
	if len(s.queue) > 0 && s.queue[0] == r.forgotten[i] {
		r.leeway, r.forgotten[i] = r.leeway+1, nil
	}
	*l, s.sent = relayLink{deliveries: l.deliveries}, 0
	if len(s.ids)+len(r.notes[i])+len(r.sent) == 0 { // a new session has these before it has a subscription
		r.notes[i].store(l.reconnected(legacy{}, r.room, false)...)
	}
	r.write(i, errand{notes: l.reconnected(readLegacy(r.notes[i]), r.room, true)})
	if r.room > 0 {
		return
	} else if r.witnesses == nil { // with no seal, nothing proves that a reading which was on its way is published
		for _, a := range s.queue {
			r.leeway += min(int(a.packetID), 1)
		}
		l.useWitnesses(0, nil, nil)
		return
	}
	// A connection may end between a witness's end and its acknowledgement.
	if r.folders > 1 {
		r.leeway += len(r.unwitnessed[i])
	}
	r.unwitnessed[i] = map[uint16]bool{}
	l.useWitnesses(0, func(marks []uint64) (existed []bool) {
		for _, mark := range marks {
			existed = append(existed, r.endWitness(i, mark))
		}
		return existed
	}, func(marks []uint64) { r.makeWitnesses(i, marks) })
}

func (r *relay) makeWitnesses(i int, marks []uint64) {
	for _, mark := range marks {
		r.witnesses[mark] = true
		delete(r.unwitnessed[i], uint16(mark))
	}
}

func (r *relay) endWitness(i int, mark uint64) (existed bool) {
	if existed = r.witnesses[mark]; existed && uint16(mark) != 0 {
		r.unwitnessed[i][uint16(mark)] = true
	}
	delete(r.witnesses, mark)
	return existed
}

func (r *relay) write(i int, e errand) {
	l := &r.links[i]
	for _, n := range e.notes {
		if l.output = append(l.output, func() { r.notes[i].store(n) }); len(n.content) > r.room {
			r.T.Fatalf("a note has %d bytes", len(n.content))
		}
	}
	end := func(names []uint64) {
		for _, name := range names {
			l.output = append(l.output, func() { delete(r.witnesses, name) })
		}
	}
	end(e.stale)
	for marks := range slices.Chunk(slices.Concat(e.seal, e.witnesses), filtersInAPacket) {
		l.output = append(l.output, func() { r.makeWitnesses(i, marks) })
	}
	end(e.spent)
	for at, name := range e.acks {
		if e.ended != nil {
			for _, mark := range e.ended[at] {
				l.output = append(l.output, func() { r.endWitness(i, mark) })
			}
		}
		l.output = append(l.output, func() { r.broker.sessions[i].acknowledge(r.T, name.PacketID); delete(r.unwitnessed[i], name.PacketID) })
	}
	end(e.clues)
}

// talk is one step on a connection. It reports whether there was one to make.
func (r *relay) talk(i, choice int) bool {
	l := &r.links[i]
	next := func(list *[]func()) {
		first := (*list)[0]
		*list = (*list)[1:]
		first()
	}
	switch {
	case choice == 0:
		a := r.broker.send(&r.broker.sessions[i])
		if a != nil {
			judge := &run{Options: Options{Topics: r.plan.Ordinary, UrgentTopics: r.plan.Urgent}}
			l.input = append(l.input, func() {
				for _, ruled := range l.neighbours.next(r.plan, a, source{urgent: i == 0, withIDs: true}) {
					l.take(ruled.arrival, judge.judge(ruled, i == 0))
				}
			})
		}
		return a != nil
	case choice == 1 && len(l.input) > 0:
		next(&l.input)
	case choice == 2 && !l.busy:
		e := l.nextErrand(true)
		if r.write(i, e); len(e.acks) == 1 && l.owed[0].Disowned && r.broker.lowestFree {
			r.forgotten[i] = r.broker.sessions[i].queue[0]
		}
		l.busy, l.output = true, append(l.output, func() { l.input = append(l.input, func() { l.busy = false; l.done(e) }) })
		return !e.isEmpty()
	case choice == 3 && len(l.output) > 0 && r.Step():
		next(&l.output)
	case choice == 4 && !l.resumed && r.split:
		return l.resume(searchIn(new(bridgetest.ModelPost)))
	case choice == 4 && !l.resumed:
		return l.resume(searchIn(r.Post))
	default:
		return false
	}
	return true
}

func (r *relay) play() {
	draw := r.Random.IntN
	for i := 0; i < 300 && !r.Dead; i++ {
		switch choice, link, lane := draw(200), draw(2), uint8(draw(2)); {
		case choice < 8:
			r.sense()
		case choice < 9:
			r.plan = newPlan(r.record)
			r.reconnect(link)
		case choice < 11 && r.links[link].busy:
			r.links[link].stall()
			r.write(link, r.links[link].nextErrand(false))
		case choice < 150:
			r.talk(link, draw(5))
		case choice < 165:
			_ = r.Save() // it fails if the bridge is killed meanwhile
		case !r.Step():
		case choice < 182:
			r.Offer(lane)
		case choice < 195:
			r.Answer(lane)
		case choice < 198:
			r.survey()
		default:
			r.HangUp(lane)
		}
	}
	r.sense() // while the bridge is away
}

func (r *relay) finish(t topics) {
	r.KillAt = 0
	r.begin(t)
	for idle := 0; idle < 5; idle++ {
		r.SendAll()
		for i := range r.links {
			for r.talk(i, 0) || r.talk(i, 3) || r.talk(i, 1) || r.talk(i, 4) {
			}
			if r.links[i].noteLull(len(r.links[i].owed) == 0); r.talk(i, 2) {
				idle = 0
			}
		}
	}
	for i, notes := range r.notes {
		if waiting := len(r.broker.sessions[i].queue); len(notes) > 1 || waiting+r.Unaccepted() > 0 {
			r.T.Fatalf("the broker is left with %d notes and %d readings, and the bridge with %d", len(notes), waiting, r.Unaccepted())
		}
	}
}

func (r *relay) expectEachOnce(inOrder bool) {
	came, repeats := map[string]int{}, 0
	for _, body := range r.Post.Log {
		var update struct{ Topic, Text string }
		_ = json.Unmarshal([]byte(body), &update)
		if came[update.Topic]++; inOrder && r.leeway == 0 && update.Text != fmt.Sprint(came[update.Topic]) {
			r.T.Fatalf("%s came as number %d: %s", body, came[update.Topic], r.Post.Log)
		}
	}
	for topic, sent := range r.sent {
		if repeats += came[topic] - sent; came[topic] < sent {
			r.T.Fatalf("%d readings on %s came as %d", sent, topic, came[topic])
		}
	}
	if repeats > r.leeway {
		r.T.Fatalf("%d readings came twice, where MQTT explains %d: %s", repeats, r.leeway, r.Post.Log)
	}
}

func passOn(t *testing.T, folders int, numbered bool) {
	t.Parallel()
	bridgetest.AtEachStep(t, func(trial *bridgetest.Trial) {
		newRelay(trial).takeTurns(folders, numbered)
	})
}

func (r *relay) takeTurns(folders int, numbered bool) {
	r.folders, r.numbered = folders, numbered
	for range 6 {
		r.begin(oldTopics)
		r.play()
	}
	r.finish(oldTopics)
	r.expectEachOnce(numbered)
}

func TestOnlyAForgottenReadingComesTwiceAndNotThoseBehindIt(t *testing.T) {
	longtest.Middling(t)
	t.Parallel()
	for seed := range uint64(100) {
		newRelay(bridgetest.NewTrial(t, seed, 0)).takeTurns(3, true)
	}
}

func TestFoldersTakeTurnsAtABrokerThatAllowsNoNotes(t *testing.T) {
	longtest.Middling(t)
	takeTurnsWithNoNotes(t, true)
}

func TestFoldersLoseNothingAtABrokerThatRefusesWitnessesToo(t *testing.T) {
	longtest.Middling(t)
	takeTurnsWithNoNotes(t, false)
}

func takeTurnsWithNoNotes(t *testing.T, witnessed bool) {
	t.Parallel()
	for seed := range longtest.Seeds(uint64(600)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := newRelay(bridgetest.NewTrial(t, seed, int(seed%600)))
			if r.room = 0; witnessed {
				r.witnesses = map[uint64]bool{}
			}
			r.takeTurns([]int{3, 3, 1 << 30, 3}[seed%4], seed%5 == 0)
		})
	}
}

func TestEachReadingGoesOnceThoughItsBridgeIsKilledAndItsFolderLost(t *testing.T) {
	passOn(t, 1<<30, false)
}

func TestEqualReadingsGoOnceWhileFoldersTakeTurns(t *testing.T) {
	longtest.Middling(t)
	passOn(t, 3, false)
}

func TestReadingsKeepTheirOrderWhileFoldersTakeTurns(t *testing.T) {
	longtest.Middling(t)
	passOn(t, 3, true)
}

func TestEachReadingGoesOnceWhereverTheBridgeIsKilledAndHoweverItsTopicsChange(t *testing.T) {
	longtest.Middling(t)
	t.Parallel()
	bridgetest.AtEachStep(t, func(trial *bridgetest.Trial) {
		r := newRelay(trial)
		r.room, r.witnesses = r.room*int(r.Seed%2), map[uint64]bool{}
		choose := func() topics { return topicsOf(topicChoices[r.Random.IntN(len(topicChoices))]) }
		for range 4 {
			r.begin(choose())
			r.play()
		}
		r.finish(choose())
		if r.expectEachOnce(false); r.Close() != nil || r.HasSpools("folder1") {
			r.T.Error("spools are left")
		}
	})
}

package bridge

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

// trial is a bridge's runs on one simulated disk. Each call of the disk, the post or the broker is a step, at which it can be killed.
type trial struct {
	t      *testing.T
	seed   uint64
	random *rand.Rand
	disk   *bridgetest.SimDisk
	post   *bridgetest.ModelPost
	sender *modelSender

	steps, killAt     int
	dead, neverSpills bool
}

func newTrial(t *testing.T, seed uint64, killAt int) *trial {
	r := &trial{t: t, seed: seed, random: rand.New(rand.NewPCG(seed, 0)), disk: bridgetest.NewSimDisk(seed + uint64(killAt)<<32), post: bridgetest.NewModelPost(t), killAt: killAt}
	r.disk.SetFault(func(vfs.Op, string) error {
		if r.step() {
			return nil
		}
		return errors.New("killed")
	})
	return r
}

// step reports whether the bridge lives to make it.
func (r *trial) step() bool {
	r.steps++
	r.dead = r.dead || r.steps == r.killAt
	return !r.dead
}

// start ends the last run in one of three ways, unless it is dead already.
func (r *trial) start(group string) (saved []*Message) {
	ending := r.random.IntN(3)
	if ending == 0 && r.sender != nil {
		_ = r.sender.Close() // it fails if the bridge is killed meanwhile
	} else if ending == 1 {
		r.disk.PowerLoss()
	}
	clear(r.disk.Locked)
	r.dead = false
	o := (&Bridge{Disk: r.disk, Notice: func(string) {}}).NewOutbox(group)
	o.spillFrom = r.random.IntN(2) * outboxRoom
	if r.neverSpills {
		o.spillFrom = outboxRoom
	}
	r.sender = sending(o, r.post)
	saved, _ = o.Adopt()
	return saved
}

// work is one step of the outbox's. It reports a save that succeeded.
func (r *trial) work() (saved bool) {
	switch kind, choice := laneKind(r.random.IntN(2))*urgentLane, r.random.IntN(20); {
	case choice < 6:
		return r.sender.Save() == nil
	case !r.step():
	case choice < 13:
		r.sender.Offer(kind)
	case choice < 18:
		r.sender.Answer(kind)
	case choice < 19:
		r.sender.HangUp(kind)
	default:
		r.sender.current = nil // as when a spool is full
	}
	return false
}

func (r *trial) expectNoSpools() {
	err := r.sender.Close()
	names, _ := r.disk.List()
	if names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, spoolSuffix) }); err != nil || len(names) > 0 {
		r.t.Fatalf("%v are left; %v", names, err)
	}
}

// atEachStep plays a story whole, and then killed at each of its steps in turn.
func atEachStep(t *testing.T, play func(*trial)) {
	t.Run("some steps", func(t *testing.T) { atSteps(t, 3, 11, play) })
	t.Run("every step", func(t *testing.T) {
		longtest.Only(t)
		atSteps(t, 6, 1, play)
	})
}

func atSteps(t *testing.T, seeds, stride int, play func(*trial)) {
	for seed := range uint64(seeds) {
		for killAt, steps := 0, 1; killAt <= steps; killAt += stride {
			func() {
				r := newTrial(t, seed, killAt)
				defer func() {
					if t.Failed() {
						t.Logf("seed %d, killed at step %d", seed, killAt)
					}
				}()
				if play(r); killAt == 0 {
					steps = r.steps
				}
			}()
		}
	}
}

func TestEachSavedEventGoesOnceAndInOrderWhereverTheBridgeIsKilled(t *testing.T) {
	atEachStep(t, func(r *trial) {
		var sent int
		var owed []string
		for range 4 {
			r.start(EventsGroup)
			var unsaved []string
			for i := 0; i < 50 && !r.dead; i++ {
				if r.random.IntN(4) == 0 {
					sent++
					subject := fmt.Sprint(r.random.IntN(3))
					unsaved = append(unsaved, fmt.Sprintf("%s %04d", subject, sent))
					r.sender.Add(&Message{Subject: subject, Body: []byte(unsaved[len(unsaved)-1]), Urgent: r.random.IntN(4) == 0})
				} else if r.work() {
					owed, unsaved = append(owed, unsaved...), nil
				}
			}
		}
		r.killAt = 0
		r.start(EventsGroup)
		r.sender.SendAll()
		latest := map[byte]string{}
		for _, body := range r.post.Log {
			if body <= latest[body[0]] {
				r.t.Fatalf("%q came after %q", body, latest[body[0]])
			}
			latest[body[0]] = body
		}
		if lost := slices.DeleteFunc(owed, func(body string) bool { return slices.Contains(r.post.Log, body) }); len(lost) > 0 {
			r.t.Fatalf("%q were saved, and never sent", lost)
		}
		r.expectNoSpools()
	})
}

func TestASavedEventOfAGroupIsNotSentInTheRoundThatFindsIt(t *testing.T) {
	r := newTrial(t, 0, 0)
	r.start(EventsGroup)
	r.sender.Add(&Message{Subject: "boat", Body: []byte("event"), Group: "239.2.3.1:6969"})
	if err := r.sender.Close(); err != nil {
		t.Fatal(err)
	}
	o := r.sender.NewOutbox(EventsGroup)
	if first, second := o.adoptAndMaySend(), o.adoptAndMaySend(); first || !second || o.Unaccepted() != 1 {
		t.Errorf("it may send: %v, and then %v, with %d waiting", first, second, o.Unaccepted())
	}
}

// Each of these asks for all of sensorTopics.
var (
	sensorTopics = []string{"site/orders/1", "site/gauge/1", "site/gauge/alarm"}
	topicChoices = []topics{
		{Ordinary: []string{"site/#"}},
		{Urgent: []string{"site/#"}},
		{Ordinary: []string{"site/#"}, Urgent: []string{"site/orders/#"}},
		{Ordinary: []string{"site/#"}, Urgent: []string{"+/+/alarm", "site/orders/#"}},
		{Ordinary: []string{"+/+/1", "site/gauge/#"}},
		{Ordinary: []string{"+/+/1", "site/gauge/#", "site/gauge/1"}, Urgent: []string{"+/+/alarm", "site/gauge/alarm"}},
	}
)

// mqttTrial is a trial with a broker. Its readings are mostly equal.
type mqttTrial struct {
	*trial
	broker modelBroker
	run    *mqttRun
	plan   *plan
	links  [2]modelLink

	sent map[string]int
	// changing is set while the broker has parts of two sets of topics. leeway counts the repeats that MQTT leaves no way to avoid.
	changing bool
	leeway   int
}

type modelLink struct {
	*deliveries
	acks  []delivery // that the broker has yet to read
	run   int
	input []*arrival // a nil one is the answer to the ping that follows a run
}

func (r *mqttTrial) sense() {
	topic, payload := sensorTopics[r.random.IntN(len(sensorTopics))], []string{"tip", "tip", "tip", "level"}[r.random.IntN(4)]
	r.broker.publish(topic, payload)
	if r.sent[topic+" "+payload]++; r.changing {
		r.leeway += 4 // one for each further subscription that matches
	}
}

func (r *mqttTrial) startWith(t topics) {
	saved := r.start("mqtt")
	r.run = &mqttRun{Bridge: r.sender.Bridge, topics: t}
	for i := range r.links {
		r.links[i].deliveries = newDeliveries(fmt.Sprint(i), r.sender.Outbox, saved)
		r.reconnect(i)
	}
	notes, err := r.run.holdNotes("", "")
	if err != nil {
		r.t.Fatal(err)
	}
	notes.remember(t)
	_ = r.run.saveNotes(notes) // it fails if the bridge is killed meanwhile
	r.plan = newPlan(t, nil, notes.Past)
	change := func(session int, filter string, id int) {
		ids := r.broker.sessions[session].ids
		if ids[filter] == id || !r.step() {
			return
		}
		if ids[filter], r.changing = id, true; id == 0 {
			delete(ids, filter)
		}
		if r.seed%3 == 2 && len(r.sent) > 0 && r.random.IntN(5) == 0 {
			r.sense()
		}
	}
	for i := range r.links {
		for _, s := range t.subscriptions(i == 0, true) {
			change(i, s.Filter, s.id())
		}
	}
	for i, own := range slices.Backward([][]string{t.Urgent, t.Ordinary}) {
		for _, filter := range notes.Filters {
			if !slices.Contains(own, filter) {
				change(i, filter, 0)
			}
		}
	}
	r.changing = r.changing && r.dead
}

func (r *mqttTrial) reconnect(i int) {
	l, s := &r.links[i], &r.broker.sessions[i]
	// The bridge forgets a last message before it acknowledges it, if the next could have the same id.
	if len(s.queue) > 0 && (s.queue[0].packetID == 1 || r.broker.lowestFree) {
		r.leeway++
	}
	*l, s.sent = modelLink{deliveries: l.deliveries}, 0
	l.reconnected(true)
}

// talk is one step on a connection to the broker. It reports whether there was one to make.
func (r *mqttTrial) talk(i, choice int) bool {
	switch l, s := &r.links[i], &r.broker.sessions[i]; {
	case choice == 0:
		a := r.broker.send(s)
		if a != nil {
			l.input = append(l.input, a)
		}
		return a != nil
	case choice == 1 && len(l.input) > 0:
		a := l.input[0]
		if l.input = l.input[1:]; a == nil {
			l.acknowledged(l.run)
			l.run = 0
		} else {
			l.take(a, func() *Message { return r.run.judge(r.plan, a, source{urgent: i == 0, withIDs: true}) })
			r.sender.dropUpTo(l.takeInheritance(), nil, nil)
		}
	case choice == 2 && l.run == 0:
		l.acks = l.due()
		l.run = len(l.acks)
		return l.run > 0
	case choice == 3 && len(l.acks) > 0 && r.step():
		s.acknowledge(r.t, l.acks[0].PacketID)
		if l.acks = l.acks[1:]; len(l.acks) == 0 {
			l.input = append(l.input, nil)
		}
	default:
		return false
	}
	return true
}

func (r *mqttTrial) finish() {
	for busy := true; busy; {
		r.sender.SendAll()
		busy = false
		for step := range 8 {
			for r.talk(step/4, step%4) {
				busy = true
			}
		}
	}
	for i, l := range r.links {
		if l.noMoreRepeats(); len(r.broker.sessions[i].queue) > 0 {
			r.t.Fatalf("%d messages are left with the broker", len(r.broker.sessions[i].queue))
		}
	}
}

func TestEachReadingGoesOnceWhereverTheBridgeIsKilledAndHoweverItsTopicsChange(t *testing.T) {
	exact := 0
	atEachStep(t, func(base *trial) {
		r, draw := &mqttTrial{trial: base, sent: map[string]int{}}, base.random.IntN
		r.broker = modelBroker{lowestFree: r.seed%3 == 1, oneCopy: draw(2) == 0, window: []int{2, 100}[draw(2)]}
		r.broker.sessions = [2]modelSession{{ids: map[string]int{}, lastID: 1}, {ids: map[string]int{}, lastID: 1}}
		for range 4 {
			if r.startWith(topicChoices[draw(len(topicChoices))]); r.dead && len(r.sent) == 0 {
				continue // nothing is promised before the first subscription
			}
			for i := 0; i < 150 && !r.dead; i++ {
				switch choice := draw(100); {
				case choice < 4:
					r.sense()
				case choice < 5:
					r.reconnect(draw(2))
				case choice < 65:
					r.talk(draw(2), draw(4))
				default:
					r.work()
				}
			}
			r.sense() // while the bridge is away
		}
		r.killAt = 0
		r.startWith(topicChoices[draw(len(topicChoices))])
		r.finish()
		surplus := maps.Clone(r.sent)
		for _, body := range r.post.Log {
			var update struct{ Topic, Text string }
			_ = json.Unmarshal([]byte(body), &update)
			surplus[update.Topic+" "+update.Text]--
		}
		repeats := 0
		for reading, lost := range surplus {
			if repeats -= lost; lost > 0 {
				r.t.Fatalf("%d of %d readings of %s were lost", lost, r.sent[reading], reading)
			}
		}
		if repeats > r.leeway {
			r.t.Fatalf("%d readings came twice, where MQTT explains %d", repeats, r.leeway)
		} else if r.leeway == 0 {
			exact++
		}
		r.expectNoSpools()
	})
	if exact == 0 {
		t.Error("every trial had room for a repeat")
	}
}

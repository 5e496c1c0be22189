package bridge

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast"
)

// session is one client id at the broker, over one connection after another.
type session struct {
	*deliveries
	notes          *heldNotes
	urgent, former bool
}

// connection is a session's present link.
type connection struct {
	*session
	*brokerLink
	turn     *turn
	plan     *plan
	clock    arrivalClock
	handover *handover
	summary  []byte // as the broker last had it
	// after are the connections whose messages go before this one's.
	after []*connection
	// beside are the others that may have earlier messages on a topic which has become urgent, or ceased to be.
	beside []*connection
	moved  siding
	// inForce is closed once the broker has the present topics and no others, and quiet once it has then had nothing more to send.
	inForce, quiet chan struct{}
	// drained is closed no later than quiet, and even if new messages keep coming.
	drained  chan struct{}
	caughtUp atomic.Bool
	arrivals atomic.Int64 // above QoS 0
	answers  chan packets.Packet
	strays   map[int]bool // the identifiers of subscriptions that it has tried to end
	// known are the session's notes as this connection began, and wanted the subscriptions that it is to have.
	known  sessionNotes
	wanted []subscription
	// passed says that a former session has given all that waited in it. What follows is left with the broker.
	passed atomic.Bool
	// hangUp ends this connection alone, and waits for that.
	hangUp func()
}

var errOneSession = refusal{errors.New("the broker gives each user one session, and --urgent-topic needs a second: turn off its use_username_as_clientid, or use --topic")}

// useBroker connects all the sessions, and serves them until one connection breaks or ctx ends. They begin together,
// since an ordinary subscription must not yield to an urgent one that the broker has lost.
func (t *turn) useBroker(ctx context.Context) (linked bool, err error) {
	former := t.heldFormer()
	if err := t.consultBroker(ctx, former); err != nil {
		return false, err
	}
	t.noting.Lock()
	past := t.notes.Past
	known := map[*heldNotes]sessionNotes{t.notes: t.notes.sessionNotes}
	for _, notes := range former {
		past, known[notes] = slices.Concat(past, notes.Past), notes.sessionNotes
	}
	p, inForce := newPlan(t.topics, t.notes.CaughtUp, past), make(chan struct{})
	t.noting.Unlock()
	var all []*connection
	for _, s := range t.sessions {
		if t.hasOneSession.Load() && s.former && !s.urgent {
			t.sessions[1].takeOn(s.deliveries)
		}
	}
	for _, s := range t.sessions {
		notes, held := known[s.notes]
		if !held {
			continue
		} else if t.hasOneSession.Load() && len(t.topics.Urgent) > 0 {
			return false, errOneSession
		} else if t.hasOneSession.Load() && (s.former || s.urgent) {
			s.noMoreRepeats()
			continue
		}
		link, err := t.address.connect(ctx, s.session, t.User, t.Password)
		if errors.As(err, new(rejection)) && (s.former || s.urgent && len(t.topics.Urgent) == 0) {
			s.noMoreRepeats()
			continue // it is opened only in case something waits in it
		} else if err != nil {
			return false, err
		}
		defer func() { _ = link.Close() }()
		s.reconnected(link.SessionPresent)
		c := &connection{
			session: s, brokerLink: link, turn: t, plan: p, inForce: inForce, quiet: make(chan struct{}), drained: make(chan struct{}),
			answers: make(chan packets.Packet, maxPastTopics+1), strays: map[int]bool{}, known: notes,
		}
		if !s.former {
			c.wanted = t.topics.subscriptions(s.urgent, link.hasSubscriptionIDs())
		} else if link.SessionPresent {
			c.wanted = t.remainder(&notes, s.urgent, link.hasSubscriptionIDs())
		} else if !s.urgent { // this connection has made it, and the next bridge must not take it for one that had topics
			t.reviseNotes(s.notes, func(n *sessionNotes) { n.Ceded = sortedSet(slices.Concat(n.Ceded, n.Topics)) })
		}
		all = append(all, c)
	}
	t.beginHandovers(ctx, all)
	t.cutOff.Store(false)
	running, fail := context.WithCancelCause(ctx)
	for _, c := range all {
		c.after = slices.DeleteFunc(slices.Clone(all), func(other *connection) bool {
			return c.former || !other.former || !other.SessionPresent || c.urgent && !other.urgent
		})
		c.beside = slices.DeleteFunc(slices.Clone(all), func(other *connection) bool {
			return c.former || c.urgent == other.urgent || !other.SessionPresent || other.known.Subscribed == nil
		})
		c.hangUp = InBackground(running, func(ctx context.Context) {
			c.serve(ctx, func(err error) {
				if ctx.Err() == nil {
					fail(err)
				}
			})
		})
	}
	if err := t.subscribe(running, all); err != nil {
		fail(err)
	}
	<-running.Done()
	for _, c := range all {
		c.hangUp()
		t.ended = append(t.ended, c.handover)
	}
	fail(nil)
	return true, context.Cause(running)
}

// serve reads the connection until it breaks or ctx ends.
func (c *connection) serve(ctx context.Context, fail func(error)) {
	defer InBackground(ctx, c.keepPinging)()
	defer c.clock.start(ctx, c.brokerLink)()
	defer InBackground(ctx, c.awaitCatchingUp)()
	defer InBackground(ctx, c.releaseMoved)()
	whole, markBroken := context.WithCancel(context.Background())
	defer InBackground(ctx, func(ctx context.Context) { c.keepAcknowledging(ctx, whole) })()
	defer markBroken()
	fail(c.readAll(ctx))
}

// keepAcknowledging closes the connection when ctx ends. whole ends when that breaks.
func (c *connection) keepAcknowledging(ctx, whole context.Context) {
	patient, giveUp := context.WithCancel(whole)
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		Pause(whole, 2*time.Second)
		giveUp()
		_ = c.Close()
	})()
	defer func() { _ = c.Close() }()
	for more, running := false, true; patient.Err() == nil && (running || more); {
		running = Pause(ctx, SaveGap)
		more = c.acknowledge(patient)
	}
	// Closing with input unread would reset the connection.
	_ = c.write(&packets.Disconnect{Properties: new(packets.Properties)})
	Pause(patient, time.Second)
}

// acknowledge first brings the handover up to date. It reports whether it has sent anything.
func (c *connection) acknowledge(ctx context.Context) bool {
	var answers []io.WriterTo
	for _, name := range c.due() {
		if name.QoS == 1 {
			answers = append(answers, &packets.Puback{PacketID: name.PacketID, Properties: new(packets.Properties)})
		} else { // queued for a session that another client had subscribed at QoS 2
			answers = append(answers, &packets.Pubrec{PacketID: name.PacketID, Properties: new(packets.Properties)})
		}
	}
	news := c.news(c.handover, len(answers))
	list := append(c.tell(news), answers...)
	if len(list) == 0 {
		return false
	}
	impatient := time.AfterFunc(handoverPatience, func() { c.outbox.stall(c.handover) })
	defer impatient.Stop()
	if !c.roundTrip(ctx, list...) {
		<-ctx.Done() // they must not be sent twice, since their ids may now be those of others
		return false
	}
	impatient.Stop() // before the handover is put right
	c.acknowledged(len(answers))
	c.outbox.noteHandedOver(c.handover, news)
	return true
}

// readAll keeps a connection's first messages until it is subscribed, since they may then have to wait for another's.
func (c *connection) readAll(ctx context.Context) error {
	var early []*arrival
	defer func() {
		for _, a := range early {
			if a.qos == 0 {
				c.take(ctx, a)
			}
		}
	}()
	for {
		for !c.mayRead() && Pause(ctx, SaveGap) {
			c.turn.Say("%d MiB are waiting for the mesh: leaving the rest with the broker", outboxRoom>>20)
		}
		packet, err := c.read()
		if err != nil {
			return err
		}
		switch packet := packet.(type) {
		case *arrival:
			if c.isLeftBehind(packet) {
				break
			} else if early = append(early, packet); packet.qos > 0 {
				c.arrivals.Add(1)
			}
		case *packets.Suback:
			c.answer(packet)
		case *packets.Unsuback:
			if packet.PacketID != strayPacket {
				c.answer(packet)
			}
		case *packets.Pubrel:
			err = c.write(&packets.Pubcomp{PacketID: packet.PacketID, Properties: new(packets.Properties)})
		case *packets.Disconnect:
			err = errors.New(packet.Reason())
		}
		if err != nil {
			return err
		}
		if len(early) > 0 && c.awaitEarlierSessions(ctx, len(early)) {
			for _, a := range early {
				c.take(ctx, a)
			}
			early = nil
		}
	}
}

// mostEarly bounds the messages that wait in memory for a connection to be subscribed.
const mostEarly = 100

// awaitEarlierSessions reports false if the connection must be read further first.
func (c *connection) awaitEarlierSessions(ctx context.Context, waiting int) bool {
	if len(c.after) > 0 && !IsClosed(c.inForce) {
		return waiting >= mostEarly
	}
	for _, other := range c.after {
		select {
		case <-ctx.Done():
		case <-other.quiet:
		}
	}
	return true
}

func (c *connection) answer(packet packets.Packet) {
	select {
	case c.answers <- packet:
	default: // nothing was asked
	}
}

// take hands a message to an outbox, if it is wanted.
func (c *connection) take(ctx context.Context, a *arrival) {
	t, from := c.turn, source{c.urgent, c.hasSubscriptionIDs(), c.caughtUp.Load(), c.former, c.othersTopics()}
	wanted := matchesAny(t.topics.all(), a.topic)
	if wanted && !c.former && t.successor == nil && c.plan.isStray(a, from) && IsClosed(c.inForce) {
		c.endStrays(a)
	}
	if a.qos == 0 {
		t.takeLoose(ctx, t.judge(c.plan, a, from), c.clock.now())
		return
	}
	// A post that has yet to accept may have been replaced, by one whose bridge has more topics.
	for !wanted && !c.plan.knows(a, from) && !t.hasAccepted.Load() && t.stopping.Err() == nil && Pause(ctx, RetryGap) {
	}
	if t.stopping.Err() == nil && ctx.Err() == nil { // or else the broker keeps it, and all that follow
		c.deliveries.take(a, func() *Message {
			if !from.withIDs && c.former && matchesAny(c.known.Emptied, a.topic) { // another session has it too
				return &Message{progress: progress{Accepted: true}}
			}
			m := t.judge(c.plan, a, from)
			if !a.again && c.hasMovedHere(a.topic) { // one that comes again may have an offer, which must not wait
				m.siding = &c.moved
			}
			return m
		})
	}
}

// othersTopics are those whose readings may be owed to somebody else. Only --session says that a bridge is the same one
// with other topics. Without it, a topic that has gone from here may have moved to another bridge.
func (c *connection) othersTopics() []string {
	switch {
	case c.former:
		return c.known.Topics
	case c.turn.successor != nil:
		return c.turn.successor.Topics
	case !c.known.Named && c.hasSubscriptionIDs() && !c.caughtUp.Load():
		return c.known.Filters
	}
	return nil
}

// judge makes an update of a message, or one that is marked as accepted if it is left out.
func (r *mqttRun) judge(p *plan, a *arrival, from source) *Message {
	leftOut := &Message{progress: progress{Accepted: true}}
	if !p.owns(a, from) {
		return leftOut
	} else if mayBeAnothers := from.former && from.withIDs || matchesAny(from.others, a.topic); !mayBeAnothers && !matchesAny(r.topics.all(), a.topic) { // as when a bridge is split in two
		if from.withIDs || !matchesAny(r.topics.filters(), a.topic) {
			r.Count(1, "left out a message on %.100q, which is not among this bridge's topics", a.topic)
		}
		return leftOut
	}
	body := envelope(a.topic, a.payload)
	if a.payload == nil || len(body) > tidecast.MaxUpdate {
		r.Count(1, "left out a message of %d bytes on %.100q: with its topic, an update is at most %d", a.size, a.topic, tidecast.MaxUpdate)
		return leftOut
	}
	// What may be another bridge's is as urgent as that one would have had it.
	othersOrder := from.urgent && (from.former || !matchesAny(r.topics.all(), a.topic))
	return &Message{Subject: a.topic, Body: body, Urgent: othersOrder || matchesAny(r.topics.Urgent, a.topic)}
}

func (r *mqttRun) takeLoose(ctx context.Context, m *Message, arrived time.Time) {
	if !m.Accepted {
		r.Say("%.100q is sent at QoS 0, which the broker does not keep while this bridge is away; send it at QoS 1", m.Subject)
		if m.Stamped = !r.loose.followsUnstamped(m.Subject); m.Stamped {
			m.Body = withArrival(m.Body, arrived)
		}
		r.loose.AddWhenThereIsRoom(ctx, m)
	}
}

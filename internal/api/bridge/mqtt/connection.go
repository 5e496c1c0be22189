package mqtt

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"tidecast"
	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	// lingerTime is how long a broker is given to read a connection's last packets.
	lingerTime = time.Second
	// Offers wait for a broker that does not answer for so many steps. A time would also pass while this bridge stood still.
	patienceSteps, patienceStep = 10, 100 * time.Millisecond
	// mostQueuedNotes is well within what a broker queues by default.
	mostQueuedNotes = 200
)

// queue is one client id at the broker, over one connection after another.
type queue struct {
	*deliveries
	urgent bool
	// isOwn is false for one of a session that is only being drained.
	isOwn bool
}

// connection is a queue's present link.
type connection struct {
	*queue
	*brokerLink
	*change
	clock     arrivalClock
	wanted    []subscription
	answers   chan *packets.Suback
	testimony chan bool
	strays    map[int]bool // the identifiers of subscriptions that it has tried to end
	drops     dropWatch
	// hasStoppedAsking says that some testimony was not waited for.
	hasStoppedAsking bool
	// arrivals counts those above QoS 0.
	arrivals atomic.Int64
	// drained is closed once the broker has sent all that it took before the present topics were in force. emptied says so beyond doubt.
	drained     chan struct{}
	markDrained func()
	emptied     atomic.Bool
	// held wait at the barrier or for a try, with all that follow them.
	holding   sync.Mutex
	held      []*arrival
	heldCount int // of those above QoS 0
	heldBytes int
	// hasOverflowed says that those have taken all the room that there is for them.
	hasOverflowed     bool
	neighbours        neighbours
	backlog, sinceTry backlog
	hasSentTry        bool
	// stop ends this connection alone, and waits for that. With ends set, the broker then forgets the queue.
	stop func()
	ends atomic.Bool
}

// serve reads the connection until it breaks or ctx ends.
func (c *connection) serve(ctx context.Context, fail func(error)) {
	status := c.latest.Load().Status
	c.noteCursor(status.Cursor)
	if post := hashOf(xxhash.Sum64String(status.Name), uint64(status.Term)); c.shelf.witnessRoot != "" {
		c.useWitnesses(post, func(marks []uint64) []bool { return c.askWitnesses(ctx, marks) }, c.tellWitnesses)
	} else if c.shelf.root == "" {
		c.useWitnesses(post, nil, nil)
	}
	defer bridge.InBackground(ctx, c.keepPinging)()
	defer c.clock.start(ctx, c.brokerLink)()
	defer bridge.InBackground(ctx, c.watchBacklog)()
	defer bridge.InBackground(ctx, func(ctx context.Context) {
		for began, gap := time.Now(), time.Millisecond; (!c.mayResume(c.deliveries, began) || !c.resume(c.searcher(ctx))) && sleep.For(ctx, gap); gap = min(2*gap, patienceStep) {
		}
		if count := c.doubtful(); count > 0 {
			c.Count(count, "%d readings may be repeats, since nothing proves that they were published; "+allowNotes, count)
		}
	})()
	whole, markBroken := context.WithCancel(context.Background())
	defer bridge.InBackground(ctx, func(ctx context.Context) { c.keepRunningErrands(ctx, whole) })()
	defer markBroken()
	if err := c.readAll(ctx); ctx.Err() == nil {
		fail(err)
	}
	c.interrupt()
	c.releaseHeld(ctx, false)
}

// keepRunningErrands closes the connection when ctx ends. whole ends when that breaks.
func (c *connection) keepRunningErrands(ctx, whole context.Context) {
	patient, giveUp := context.WithCancel(whole)
	defer giveUp()
	defer context.AfterFunc(ctx, func() {
		sleep.For(whole, 2*lingerTime)
		giveUp()
		_ = c.Close()
	})()
	defer func() { _ = c.Close() }()
	for more, running, notes := false, true, 0; patient.Err() == nil && (running || more); {
		running = sleep.For(ctx, bridge.SaveGap)
		e := c.nextErrand(true)
		if more = !e.isEmpty(); more && !c.runErrand(patient, e) {
			return // no acknowledgement may be sent twice, since its id may now be another's
		}
		if notes += len(e.notes); notes >= mostQueuedNotes && !c.shelf.retains {
			notes = 0
			c.tidyQueuedNotes(patient)
		}
	}
	// Closing with input unread would reset the connection.
	_ = c.write(disconnecting(c.ends.Load()))
	sleep.For(patient, lingerTime)
}

// runErrand reports whether the broker has read it.
func (c *connection) runErrand(ctx context.Context, e errand) bool {
	number, err := c.ping(c.packetsOf(e)...)
	if err != nil {
		return false
	}
	stopWaiting := bridge.InBackground(ctx, func(ctx context.Context) {
		for steps := 1; sleep.For(ctx, patienceStep); steps++ {
			if steps%patienceSteps == 0 {
				c.stall()
				_, _ = c.ping(c.packetsOf(c.nextErrand(false))...) // the reader tells of a failure
			}
		}
	})
	answered := c.awaitAnswer(ctx, number)
	if stopWaiting(); answered {
		c.done(e)
	}
	return answered
}

func (c *connection) packetsOf(e errand) (list []io.WriterTo) {
	for _, n := range e.notes {
		list = append(list, c.storing(c.shelf, c.shelf.handoverTopic(c.session)+n.name, n.content))
	}
	list = append(list, c.unwitnessing(c.shelf.witnessRoot, e.stale...)...)
	list = append(list, c.witnessing(c.shelf.witnessRoot, slices.Concat(e.seal, e.witnesses)...)...)
	list = append(list, c.unwitnessing(c.shelf.witnessRoot, e.spent...)...)
	for i, name := range e.acks {
		if e.ended != nil {
			list = append(list, c.unwitnessing(c.shelf.witnessRoot, e.ended[i]...)...)
		}
		if name.QoS == 1 {
			list = append(list, &packets.Puback{PacketID: name.PacketID, Properties: new(packets.Properties)})
		} else { // queued for a session that another client had subscribed at QoS 2
			list = append(list, &packets.Pubrec{PacketID: name.PacketID, Properties: new(packets.Properties)})
		}
	}
	return append(list, c.unwitnessing(c.shelf.witnessRoot, e.clues...)...)
}

// tidyQueuedNotes writes all the pages again if one that is still needed holds up many that are not.
func (c *connection) tidyQueuedNotes(ctx context.Context) {
	if notes, left, err := c.readQueuedNotes(ctx, c.session); err != nil {
		_ = c.Close() // before the queue is full, and the broker drops notes
	} else if left > len(notes)+mostQueuedNotes {
		c.deliveries.outbox.Lock()
		defer c.deliveries.outbox.Unlock()
		for _, p := range c.handover.pages {
			p.changed = true
		}
		c.handover.last.Head = math.MaxUint64
	}
}

func (c *connection) readAll(ctx context.Context) error {
	for {
		for !c.mayRead() && sleep.For(ctx, bridge.SaveGap) {
			c.Say("%d MiB are waiting for the mesh: leaving the rest with the broker", bridge.OutboxRoom>>20)
		}
		packet, err := c.read()
		if err != nil {
			return err
		}
		switch packet := packet.(type) {
		case *arrival:
			c.arrive(ctx, packet)
		case *packets.Suback:
			select {
			case c.answers <- packet:
			default: // nobody waits for it
			}
		case *packets.Unsuback:
			for _, reason := range packet.Reasons {
				if packet.PacketID > witnessIDs && len(c.testimony) < cap(c.testimony) {
					c.testimony <- reason == packets.UnsubackSuccess
				}
			}
		case *packets.Pubrel:
			err = c.write(&packets.Pubcomp{PacketID: packet.PacketID, Properties: new(packets.Properties)})
		case *packets.Disconnect:
			err = errors.New(packet.Reason())
		}
		if err != nil {
			return err
		}
	}
}

// mayRead allows more to a queue that is not resumed, since that makes no room.
func (c *connection) mayRead() bool {
	l := c.load()
	if c.deliveries.outbox.HasRoom(c.urgent || !l.resumed) {
		return !c.isHoldFull()
	} else if l.count > 0 {
		c.noteFull()
	}
	return l.count == 0 && !l.resumed
}

func (c *connection) arrive(ctx context.Context, a *arrival) {
	c.holding.Lock()
	defer c.holding.Unlock()
	if a.at = c.clock.now(); a.qos > 0 {
		if c.arrivals.Add(1); !bridge.IsClosed(c.drained) {
			c.backlog.add(a.size)
		}
		if !bridge.IsClosed(c.inForce) {
			c.sinceTry.add(a.size)
		}
		if missing := c.drops.missingBefore(a.packetID); missing > 0 {
			c.Count(missing, "the broker has dropped %d readings or more, since its queue was full or they had expired; for mosquitto, set max_queued_messages 0", missing)
		}
	}
	c.holdOrTake(ctx, a, c.plan.tries.note(a))
}

func (c *connection) holdOrTake(ctx context.Context, a *arrival, isUndecided bool) {
	if isUndecided || len(c.held) > 0 || c.mustWait(a) {
		c.held, c.heldCount, c.heldBytes = append(c.held, a), c.heldCount+min(int(a.qos), 1), c.heldBytes+len(a.topic)+len(a.payload)
	} else {
		c.take(ctx, a)
	}
}

// take hands a message to an outbox.
func (c *connection) take(ctx context.Context, a *arrival) {
	if c.plan.isStray(a, c.source()) && bridge.IsClosed(c.inForce) && !ownTopic.MatchString(a.topic) {
		c.endStrays(a)
	}
	c.takeRuled(ctx, c.neighbours.next(c.plan, a, c.source()))
}

func (c *connection) takeRuled(ctx context.Context, list []ruling) {
	for _, r := range list {
		if r.qos == 0 {
			c.takeLoose(ctx, c.judge(r, c.urgent), r.at)
		} else if c.stopping.Err() == nil && ctx.Err() == nil { // or else the broker keeps it, and all that follow
			c.deliveries.take(r.arrival, c.judge(r, c.urgent))
		}
	}
}

func (c *connection) source() source {
	return source{c.urgent, c.hasSubscriptionIDs(), c.emptied.Load()}
}

// judge makes an update of a message, or one that is marked as accepted if it is left out.
func (r *run) judge(a ruling, cameUrgent bool) *bridge.Message {
	m := new(bridge.Message)
	if m.Accepted = ownTopic.MatchString(a.topic) || !a.counts; m.Accepted {
		return m
	}
	body := envelope(a.topic, a.payload)
	if m.Accepted = a.payload == nil || len(body) > tidecast.MaxUpdate; m.Accepted {
		r.Count(1, "left out a message of %d bytes on %.100q: with its topic, an update is at most %d", a.size, a.topic, tidecast.MaxUpdate)
		return m
	}
	return &bridge.Message{Subject: a.topic, Body: body, Urgent: matchesAny(r.UrgentTopics, a.topic) || cameUrgent && !matchesAny(r.Topics, a.topic)}
}

func (r *run) takeLoose(ctx context.Context, m *bridge.Message, arrived time.Time) {
	if !m.Accepted {
		r.Say("%.100q is sent at QoS 0, which the broker does not keep while this bridge is away; send it at QoS 1", m.Subject)
		if m.Stamped = !r.loose.FollowsUnstamped(m.Subject); m.Stamped {
			m.Body = withArrival(m.Body, arrived)
		}
		r.loose.AddWhenThereIsRoom(ctx, m)
	}
}

package mqtt

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// errNextChange has the bridge connect again at once, for a change of topics that had to wait for an earlier one.
var errNextChange = errors.New("the topics are to change again")

// change brings a session to the topics in its record. It is made with every connection, and
// is the same whether the broker has none of it yet, a part or all. So it can be cut short anywhere.
type change struct {
	*turn
	plan        *plan
	connections []*connection // the urgent one first
	// inForce is closed once the broker has the present topics and no others.
	inForce chan struct{}
	// isOpen says that no message need wait at the barrier.
	isOpen atomic.Bool
}

// useBroker connects all the queues, and serves them until one connection breaks or ctx ends. They begin together,
// since an ordinary subscription must not yield to an urgent one that the broker has lost.
func (t *turn) useBroker(ctx context.Context) (linked bool, err error) {
	earlier, err := t.settleRecord(ctx)
	if err != nil {
		return false, err
	}
	ch := &change{turn: t, plan: newPlan(t.recorded()), inForce: make(chan struct{})}
	ch.plan.isGuess, ch.plan.hidesNone = earlier.Post == "", t.shelf.isUnranked
	ch.isOpen.Store(!ch.plan.record.hasMoves())
	for _, q := range t.queues {
		c, err := ch.connect(ctx, q)
		if err != nil {
			return false, err
		} else if c != nil {
			defer func() { _ = c.Close() }()
			ch.connections = append(ch.connections, c)
		}
	}
	t.cutOff.Store(false)
	running, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	for _, c := range ch.connections {
		c.stop = bridge.InBackground(running, func(ctx context.Context) { c.serve(ctx, fail) })
		defer c.stop()
	}
	defer bridge.InBackground(running, ch.resumeUnconnected)()
	if err := ch.make(running, earlier); err != nil {
		fail(err)
	}
	<-running.Done()
	return true, context.Cause(running)
}

// connect gives nil for a queue that is opened only in case something waits in it, and that the broker does not allow.
func (ch *change) connect(ctx context.Context, q *queue) (c *connection, err error) {
	isNeeded := q.isOwn && (!q.urgent || len(ch.plan.Urgent) > 0)
	var notes map[string][]byte
	if ch.hasOneSession && !isNeeded {
		return nil, nil
	} else if ch.hasOneSession { // where a visit takes the queue from any other bridge, and from this one too
		if notes, err = ch.readHandover(ctx, q.session); err != nil {
			return nil, err
		}
	}
	link, err := ch.run.connect(ctx, q.session)
	if errors.As(err, new(rejection)) && !isNeeded {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	c = &connection{queue: q, brokerLink: link, change: ch, drained: make(chan struct{}), answers: make(chan *packets.Suback, rounds*maxPast), testimony: make(chan bool, longestRun), strays: map[int]bool{}}
	if c.markDrained = sync.OnceFunc(func() { close(c.drained) }); q.isOwn {
		c.wanted = ch.plan.subscriptions(q.urgent, link.hasSubscriptionIDs())
	}
	room := 0
	if !link.SessionPresent {
		c.markDrained()
		c.emptied.Store(true)
	}
	if isNeeded || link.SessionPresent {
		if room = ch.shelf.room; !ch.hasOneSession {
			notes, err = ch.readHandover(ctx, q.session)
		}
	}
	if err == nil {
		err = link.write(c.packetsOf(errand{notes: q.reconnected(readLegacy(notes), room, link.SessionPresent)})...)
	}
	if err != nil {
		link.hangUp(!link.SessionPresent)
	}
	return c, err
}

// resumeUnconnected sends what was saved from a queue that the broker will not open.
func (ch *change) resumeUnconnected(ctx context.Context) {
	for _, q := range ch.queues {
		if !slices.ContainsFunc(ch.connections, func(c *connection) bool { return c.queue == q }) {
			if q.reconnected(legacy{}, 0, false); !q.isOwn {
				ch.Say("the broker will not open session %s, in which readings on this bridge's topics may be waiting", q.session)
			}
			for !q.resume(ch.searcher(ctx)) && sleep.For(ctx, bridge.RetryGap) {
			}
		}
	}
}

// make drains, switches, and then sees the earlier messages out. earlier is the record as it was found.
func (ch *change) make(ctx context.Context, earlier record) error {
	// The queues keep step while a topic moves, so no answer should then be behind a backlog.
	if !ch.isOpen.Load() {
		ch.Notice("the topics have changed: first reading what waits under the earlier ones")
		ch.awaitEmptyPipes(ctx)
	}
	had, announce := ch.hadFilters(earlier), sync.OnceFunc(func() { ch.announce(earlier) })
	if ch.mustTry() {
		if err := ch.winSwitch(ctx, had, announce); err != nil {
			return err
		}
	}
	var kept []string
	for _, c := range ch.connections {
		if c.SessionPresent {
			kept = append(kept, c.session)
		}
	}
	now, later := ch.plan.lastSteps(ch.connections[0].hasSubscriptionIDs(), kept)
	if ch.chosen.isBorrowed && len(kept) == 0 { // the broker has dropped it, and it is not begun again
		now = nil
	}
	if _, err := ch.request(ctx, now, had, !ch.isOpen.Load()); err != nil {
		return err
	}
	close(ch.inForce)
	announce()
	var askers sync.WaitGroup
	defer askers.Wait()
	for _, c := range ch.connections {
		askers.Go(func() { c.askForDrops(ctx) })
	}
	if shelf := ch.shelf; shelf.root != "" && !ch.hasOneSession {
		askers.Go(func() { ch.watchForDiscards(ctx, shelf, ch.chosen.session) })
	} else if len(kept) > 0 {
		ch.Say("cannot test whether the broker kept the readings that came while this bridge was away, as mosquitto with an access list may not after its own restart; the test needs notes, and a second client id")
	}
	if !ch.passBarrier(ctx) {
		return nil
	}
	if _, err := ch.request(ctx, later, nil, true); err != nil {
		return err
	} else if err := ch.endChange(ctx); err != nil {
		return err
	}
	for _, c := range ch.connections {
		if !c.isOwn || c.urgent && len(c.wanted) == 0 || ch.chosen.isBorrowed && len(kept) == 0 {
			c.ends.Store(true)
			c.stop()
		}
	}
	if ch.chosen.isBorrowed {
		return ch.leave(ctx)
	} else if ch.plan.equal(ch.subscribed()) || ch.successor != nil {
		return nil
	}
	ch.awaitAccepting(ctx)
	return errNextChange
}

// hadFilters lists those whose retained messages have been published.
func (ch *change) hadFilters(earlier record) (had []string) {
	if slices.ContainsFunc(ch.connections, func(c *connection) bool { return c.SessionPresent }) {
		had = earlier.Topics.all()
		for _, s := range ch.plan.record.Before {
			had = append(had, s.Topics.all()...)
		}
	}
	return had
}

// request fails if the broker refuses a topic that the bridge is to have. Unless the queues must keep step, each one's
// requests go in one write, which the broker reads whole even if this bridge is then killed.
func (ch *change) request(ctx context.Context, list []request, had []string, inStep bool) (granted bool, err error) {
	for _, b := range ch.batches(list, had, inStep) {
		if err := b.write(b.list...); err != nil {
			return false, err
		} else if inStep && !b.roundTrip(ctx) {
			return false, context.Cause(ctx)
		}
	}
	granted = true
	for _, r := range list {
		if r.id == 0 {
			continue
		}
		c := ch.connectionOf(r.queue)
		select {
		case <-ctx.Done():
			return false, context.Cause(ctx)
		case answer := <-c.answers:
			err := checkGrant(r.Filter, answer)
			if granted = granted && err == nil; err != nil && c.wants(r.Filter) && ch.plan.equal(ch.subscribed()) {
				return false, err
			}
		}
	}
	return granted, nil
}

func checkGrant(filter string, answer *packets.Suback) error {
	if len(answer.Reasons) != 1 {
		return errMalformed
	} else if answer.Reasons[0] != 1 {
		return refusal{fmt.Errorf("the broker will not give %q at QoS 1: %s", filter, answer.Reason(0))}
	}
	return nil
}

// batch is one write.
type batch struct {
	*connection
	list []io.WriterTo
}

// batches has one for each connection, unless the queues must keep step.
func (ch *change) batches(requests []request, had []string, inStep bool) (all []batch) {
	add := func(c *connection, list ...io.WriterTo) {
		for i := len(all) - 1; i >= 0 && (!inStep || i == len(all)-1); i-- {
			if all[i].connection == c {
				all[i].list = append(all[i].list, list...)
				return
			}
		}
		all = append(all, batch{c, list})
	}
	var ending []string
	for i, r := range requests {
		if c := ch.connectionOf(r.queue); r.id != 0 {
			add(c, c.requesting(r, had))
		} else if ending = append(ending, r.Filter); i+1 == len(requests) || requests[i+1].id != 0 || requests[i+1].queue != r.queue {
			add(c, c.unsubscribing(ending)...)
			ending = nil
		}
	}
	return all
}

func (c *connection) requesting(r request, had []string) *packets.Subscribe {
	options := packets.SubOptions{Topic: r.Filter, QoS: 1, RetainHandling: retainedOnlyIfNew}
	if r.isRepeat || coveredByAny(had, r.Filter) {
		options.RetainHandling = neverRetained
	}
	packet := c.subscribing(options)
	if c.hasSubscriptionIDs() {
		packet.Properties.SubscriptionIdentifier = &r.id
	}
	return packet
}

func (c *connection) wants(filter string) bool {
	return slices.ContainsFunc(c.wanted, func(s subscription) bool { return s.Filter == filter })
}

// endStrays ends a subscription of which no record tells. Its filter is one of those that match the message.
func (c *connection) endStrays(a *arrival) {
	if id := slices.Max(append(a.ids, 0)); !c.strays[id] && c.SessionPresent {
		c.strays[id] = true
		_ = c.write(c.unsubscribing(slices.DeleteFunc(filtersMatching(a.topic), c.wants))...) // the next read fails too
	}
}

// askForDrops sends a message through the queue, whose packet id shows what the broker has dropped behind the backlog.
func (c *connection) askForDrops(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-c.drained:
		if topic := c.shelf.handoverTopic(c.session) + "count/1"; c.shelf.root != "" && c.arrivals.Load() > countingRun && len(c.wanted) > 0 {
			c.roundTrip(ctx, c.subscribing(packets.SubOptions{Topic: topic, QoS: 1}), c.storing(shelf{}, topic, nil))
			_ = c.write(c.unsubscribing([]string{topic})...) // the next read fails too
		}
	}
}

func (ch *change) announce(earlier record) {
	if ch.chosen.isBorrowed {
		ch.Notice(fmt.Sprintf("first publishing what waits on %q, which no bridge is reading", ch.plan.all()))
		if !ch.shelf.retains {
			ch.Say("the broker keeps no record of other bridges, so any of these readings that one has published may come twice")
		}
		return
	} else if ch.shelf.witnessRoot != "" {
		ch.Say("the broker lets this bridge keep no notes, so it is slower, and two breaks just as it connects can repeat readings; " + allowNotes)
	} else if ch.shelf.root == "" {
		ch.Say("the broker lets this bridge keep no notes, so a takeover can repeat readings; " + allowNotes)
	}
	if removed := uncovered(earlier.Topics.all(), ch.plan.all()); len(removed) > 0 {
		ch.Say("the broker keeps no readings on %q from now on, but for those that another topic or a running bridge takes", removed)
	}
	if d := (topicSwitch{From: ch.plan.record.Before, To: stage{ch.plan.record.Session, ch.plan.topics}}).sides(); len(d.movers()) > 0 && !d.canBeTried() {
		ch.Say("a shared subscription has changed, so readings of this moment may come twice")
	}
	for _, c := range ch.connections {
		if life := c.Properties.SessionExpiryInterval; life != nil && float64(*life) < sessionLife.Seconds() {
			ch.Say("the broker keeps readings for only %v after this bridge has gone; raise its limit on a session's life", time.Duration(*life)*time.Second)
		}
		switch session := c.session; {
		case c.urgent || !c.isOwn:
		case ch.successor == nil && len(uncovered(ch.subscribed().all(), ch.plan.all())) > 0:
			ch.Notice("first ending an earlier change of topics in session " + session)
		case c.SessionPresent:
			ch.Notice("subscribed, and resumed session " + session)
		case earlier.Post != "":
			ch.Notice("subscribed in a new session, " + session + ": the broker has dropped the earlier one, with any readings that waited in it; for mosquitto, set persistence true")
		default:
			ch.Notice("subscribed in a new session, " + session + ": the broker has kept no earlier messages for it")
		}
	}
}

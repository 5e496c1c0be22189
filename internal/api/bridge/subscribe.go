package bridge

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"
)

const (
	// retainedOnlyIfNew keeps a reconnection from publishing retained messages again, and neverRetained a change of topics.
	retainedOnlyIfNew, neverRetained = 1, 2
	// The ids of packets that end subscriptions. Those that make them follow.
	strayPacket, unsubscribePacket, firstSubscribePacket = 1, 2, 3
	// quietTime is the least that a broker is given to send what it has.
	quietTime    = 250 * time.Millisecond
	drainAnswers = 8
	// backlogPatience is how long a change of topics waits for the sessions' backlogs to be read.
	backlogPatience = 5 * time.Second
)

// subscribe brings the sessions to the present topics. New subscriptions come before old ones end, so that no
// message falls between them. It then lets each former session go, once that is empty.
func (t *turn) subscribe(ctx context.Context, all []*connection) error {
	var had []string // filters whose retained messages have been published
	changing := false
	t.revise(func(n *sessionNotes) {
		if changing = !t.topics.equal(n.Subscribed); !t.topics.equal(n.CaughtUp) {
			n.CaughtUp = nil
		}
		for _, c := range all {
			if c.SessionPresent && !c.urgent && c.notes.Subscribed != nil {
				had = append(had, c.notes.Subscribed.all()...)
			}
		}
	})
	// A message that comes during a change may be published twice, so no answer should then be behind a backlog.
	if changing {
		patient, cancel := context.WithTimeout(ctx, backlogPatience)
		for _, c := range all {
			c.roundTrip(patient)
		}
		cancel()
	}
	for _, c := range all {
		c.caughtUp.Store(!c.SessionPresent)
		if (c.former || !c.urgent) && c.SessionPresent { // the sessions before it have these by now, and its answers may be behind a backlog
			taken := t.topics.Urgent
			if c.former {
				taken = t.topics.all()
			}
			moved := slices.DeleteFunc(c.without(c.known.Filters), func(filter string) bool { return !coveredByAny(taken, filter) })
			_ = c.write(c.unsubscribing(strayPacket, moved)...) // the next write fails too
		}
		if err := c.subscribe(ctx, had); err != nil {
			return err
		}
	}
	for _, c := range slices.Backward(all) {
		if err := c.unsubscribe(ctx); err != nil {
			return err
		}
	}
	t.revise(func(n *sessionNotes) {
		if n.Subscribed, n.Filters = &t.topics, sortedSet(t.topics.filters()); isCaughtUp(all) {
			n.CaughtUp = &t.topics
		}
	})
	close(all[0].inForce)
	t.announce(all)
	defer inBackground(ctx, func(ctx context.Context) { t.emptyFormer(ctx, all) })()
	for !isCaughtUp(all) {
		if !pause(ctx, quietTime) {
			return nil
		}
	}
	t.revise(func(n *sessionNotes) { n.CaughtUp = &t.topics })
	t.noteReturned()
	<-ctx.Done()
	return nil
}

func isCaughtUp(all []*connection) bool {
	return !slices.ContainsFunc(all, func(c *connection) bool { return !c.caughtUp.Load() })
}

func (t *turn) announce(all []*connection) {
	var resumed, former []string
	for _, c := range all {
		if life := c.Properties.SessionExpiryInterval; life != nil && float64(*life) < sessionLife.Seconds() {
			t.say("the broker keeps readings for only %v after this bridge has gone; raise its limit on a session's life", time.Duration(*life)*time.Second)
		}
		if c.SessionPresent && !c.urgent && c.former {
			former = append(former, c.deliveries.session)
		} else if c.SessionPresent && !c.urgent {
			resumed = append(resumed, c.deliveries.session)
		}
	}
	switch {
	case len(resumed) > 0:
		t.Notice("subscribed, and resumed session " + t.notes.Session)
	case len(former) > 0:
		t.Notice(fmt.Sprintf("subscribed in a new session, %s, and taking first what waits under the earlier topics in %s", t.notes.Session, former[0]))
	default:
		t.Notice("subscribed in a new session, " + t.notes.Session + ": the broker has kept no earlier messages for it")
	}
}

// without takes this session's own filters out of a list.
func (c *connection) without(filters []string) []string {
	return slices.DeleteFunc(slices.Clone(filters), func(filter string) bool {
		return slices.ContainsFunc(c.wanted, func(s subscription) bool { return s.Filter == filter })
	})
}

func (c *connection) subscribe(ctx context.Context, had []string) error {
	wanted := c.wanted
	var requests []io.WriterTo
	for i, s := range wanted {
		options := packets.SubOptions{Topic: s.Filter, QoS: 1, RetainHandling: retainedOnlyIfNew}
		if c.former || coveredByAny(had, s.Filter) {
			options.RetainHandling = neverRetained
		}
		request := &packets.Subscribe{PacketID: uint16(firstSubscribePacket + i), Properties: new(packets.Properties), Subscriptions: []packets.SubOptions{options}}
		if requests = append(requests, request); c.hasSubscriptionIDs() {
			request.Properties.SubscriptionIdentifier = new(s.id())
		}
	}
	return c.ask(ctx, requests, func(packet packets.Packet) error {
		answer, _ := packet.(*packets.Suback)
		if answer == nil || len(answer.Reasons) != 1 || int(answer.PacketID-firstSubscribePacket) >= len(wanted) {
			return errMalformed
		} else if answer.Reasons[0] != 1 && !c.former {
			return refusal{fmt.Errorf("the broker will not give %q at QoS 1: %s", wanted[answer.PacketID-firstSubscribePacket].Filter, answer.Reason(0))}
		}
		return nil
	})
}

func (c *connection) unsubscribe(ctx context.Context) error {
	past := c.without(c.known.Filters)
	if c.former { // those have been ended, and orders must not wait behind a backlog to hear so
		past = slices.DeleteFunc(past, func(filter string) bool { return coveredByAny(c.turn.topics.all(), filter) })
	}
	if !c.SessionPresent || len(past) == 0 {
		return nil
	}
	return c.ask(ctx, c.unsubscribing(unsubscribePacket, past), func(packets.Packet) error { return nil })
}

// ask sends requests, and checks the answer to each.
func (c *connection) ask(ctx context.Context, requests []io.WriterTo, check func(packets.Packet) error) (err error) {
	if len(requests) > 0 {
		err = c.write(requests...)
	}
	for left := len(requests); left > 0 && err == nil; left-- {
		select {
		case <-ctx.Done():
			err = context.Cause(ctx)
		case answer := <-c.answers:
			err = check(answer)
		}
	}
	return err
}

// endStrays ends a subscription that another bridge has left in the session. Its filter is one of those that match the message.
func (c *connection) endStrays(a *arrival) {
	id := 0
	if len(a.ids) > 0 {
		id = a.ids[0]
	}
	if filters := c.without(filtersMatching(a.topic)); !c.strays[id] && len(filters) > 0 {
		c.strays[id] = true
		_ = c.write(c.unsubscribing(strayPacket, filters)...) // the next read fails too
	}
}

// awaitCatchingUp finds the point from which all that comes was taken under the present topics.
func (c *connection) awaitCatchingUp(ctx context.Context) {
	answers := 0 // since the topics were in force
	for slack, before := false, int64(-1); pause(ctx, quietTime); {
		hadSlack, inForce := slack, isClosed(c.inForce)
		slack = inForce && c.hasSlack(c.hasSubscriptionIDs())
		if !c.roundTrip(ctx) || c.turn.stopping.Err() != nil { // from then on messages are left unread
			return
		}
		if c.arrivals.Load() == 0 && before == 0 {
			c.noMoreRepeats()
		}
		if slack = slack && c.hasSlack(c.hasSubscriptionIDs()); inForce && (slack || c.arrivals.Load() == before) && !isClosed(c.quiet) {
			close(c.quiet)
		}
		// An answer comes behind all that the broker's limit lets it send. The further ones are for a limit that is small.
		if inForce {
			answers++
		}
		if (isClosed(c.quiet) || answers >= drainAnswers) && !isClosed(c.drained) {
			close(c.drained)
		}
		if before = c.arrivals.Load(); slack && hadSlack {
			c.noMoreRepeats()
			c.caughtUp.Store(true)
			return
		}
	}
}

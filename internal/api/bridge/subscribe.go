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
	quietTime = 250 * time.Millisecond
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
	hurried := changing || slices.ContainsFunc(all, func(c *connection) bool { return c.former })
	var askers []*asker
	for _, each := range all {
		c := &asker{connection: each}
		askers = append(askers, c)
		if c.caughtUp.Store(!c.SessionPresent); c.former {
			c.endCovered(t.topics.all())
		} else if !c.urgent {
			c.endCovered(t.topics.Urgent)
		}
		if err := c.subscribe(had); err != nil {
			return err
		} else if err := c.awaitEffect(ctx, hurried, c.wanted); err != nil {
			return err
		} else if c.urgent && !c.former {
			c.endCovered(t.topics.Urgent)
		}
	}
	for _, c := range slices.Backward(askers) {
		if err := c.unsubscribe(); err != nil {
			return err
		} else if err := c.awaitEffect(ctx, hurried, nil); err != nil {
			return err
		}
	}
	t.revise(func(n *sessionNotes) {
		if n.Subscribed, n.Filters = &t.topics, sortedSet(t.topics.filters()); isCaughtUp(all) {
			n.CaughtUp = &t.topics
		}
	})
	close(all[0].inForce)
	for _, c := range askers {
		if !c.former {
			if err := c.checkAnswers(ctx, nil); err != nil {
				return err
			}
		}
	}
	t.announce(all)
	defer InBackground(ctx, func(ctx context.Context) { t.emptyFormer(ctx, all) })()
	for !isCaughtUp(all) {
		if !Pause(ctx, quietTime) {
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
			t.Say("the broker keeps readings for only %v after this bridge has gone; raise its limit on a session's life", time.Duration(*life)*time.Second)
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

// endCovered ends the old subscriptions whose messages are asked for by these, which must be in force.
func (c *connection) endCovered(taken []string) {
	covered := slices.DeleteFunc(c.without(c.known.Filters), func(filter string) bool { return !coveredByAny(taken, filter) })
	if c.SessionPresent && len(covered) > 0 {
		_ = c.write(c.unsubscribing(strayPacket, covered)...) // the next write fails too
	}
}

// asker is a connection whose subscriptions are being changed.
type asker struct {
	*connection
	checks []func(packets.Packet) error // for the answers that have yet to come
}

func (c *asker) subscribe(had []string) error {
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
	return c.ask(requests, func(packet packets.Packet) error {
		answer, _ := packet.(*packets.Suback)
		if answer == nil || len(answer.Reasons) != 1 || int(answer.PacketID-firstSubscribePacket) >= len(wanted) {
			return errMalformed
		} else if answer.Reasons[0] != 1 && !c.former {
			return refusal{fmt.Errorf("the broker will not give %q at QoS 1: %s", wanted[answer.PacketID-firstSubscribePacket].Filter, answer.Reason(0))}
		}
		return nil
	})
}

func (c *asker) unsubscribe() error {
	if !c.SessionPresent {
		return nil
	}
	return c.ask(c.unsubscribing(unsubscribePacket, c.without(c.known.Filters)), func(packets.Packet) error { return nil })
}

// ask sends requests, and notes how to check the answer to each.
func (c *asker) ask(requests []io.WriterTo, check func(packets.Packet) error) error {
	if len(requests) == 0 {
		return nil
	}
	for range requests {
		c.checks = append(c.checks, check)
	}
	return c.write(requests...)
}

// awaitEffect returns once the broker has done what it was asked, as far as the next step depends on that. A
// session's answers may be behind a backlog, and until the change is over, orders wait and messages come twice.
func (c *asker) awaitEffect(ctx context.Context, hurried bool, asked []subscription) error {
	if len(c.checks) == 0 || c.former {
		return nil
	}
	shown := make(chan struct{})
	if hurried && c.SessionPresent {
		defer InBackground(ctx, func(ctx context.Context) {
			if Pause(ctx, quietTime) && c.confirmAside(ctx, asked) {
				close(shown)
			}
		})()
	}
	return c.checkAnswers(ctx, shown)
}

// checkAnswers leaves the rest for later once enough is closed.
func (c *asker) checkAnswers(ctx context.Context, enough <-chan struct{}) (err error) {
	for len(c.checks) > 0 && err == nil {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-enough:
			return nil
		case answer := <-c.answers:
			err, c.checks = c.checks[0](answer), c.checks[1:]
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
	var answers drain
	for slack, before := false, int64(-1); Pause(ctx, quietTime); {
		hadSlack, inForce, asked := slack, IsClosed(c.inForce), time.Now()
		slack = inForce && c.hasSlack(c.hasSubscriptionIDs())
		if !c.roundTrip(ctx) || c.turn.stopping.Err() != nil { // from then on messages are left unread
			return
		}
		if c.arrivals.Load() == 0 && before == 0 {
			c.noMoreRepeats()
		}
		if slack = slack && c.hasSlack(c.hasSubscriptionIDs()); inForce && (slack || c.arrivals.Load() == before) && !IsClosed(c.quiet) {
			close(c.quiet)
		}
		if inForce && (answers.endsWith(time.Since(asked)) || IsClosed(c.quiet)) && !IsClosed(c.drained) {
			close(c.drained)
		}
		if before = c.arrivals.Load(); slack && hadSlack {
			c.noMoreRepeats()
			c.caughtUp.Store(true)
			return
		}
	}
}

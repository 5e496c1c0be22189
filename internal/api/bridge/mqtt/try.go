package mqtt

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

const (
	// A try's copies are held for so many looks at a broker that sends nothing more, since it may be waiting for them to be acknowledged.
	tryLooks, lookGap = 20, 25 * time.Millisecond
	// mostTries are remembered once their copies are published.
	mostTries = 16
	// slowSwitch is when a bridge says that it has the new topics, though the old subscriptions have yet to end.
	slowSwitch = 3 * time.Second
)

func (ch *change) connectionOf(queue string) *connection {
	if i := slices.IndexFunc(ch.connections, func(c *connection) bool { return c.session == queue }); i >= 0 {
		return ch.connections[i]
	}
	return nil
}

// mustTry reports a switch that is yet to be won, at a broker that has identifiers and still has the old subscriptions.
func (ch *change) mustTry() bool {
	s := ch.plan.record.openSwitch()
	return s != nil && s.Won == 0 && !slices.ContainsFunc(s.sides().from, func(r request) bool {
		c := ch.connectionOf(r.queue)
		return c == nil || !c.SessionPresent || !c.hasSubscriptionIDs()
	})
}

// winSwitch makes tries until the record says that the new subscriptions count. Meanwhile every topic is published.
func (ch *change) winSwitch(ctx context.Context, had []string, announce func()) error {
	for count, gap := 1, lookGap; ; count, gap = count+1, min(2*gap, longestRetryGap) {
		r, try := ch.recorded(), rand.Uint32()|1
		s := *r.openSwitch()
		s.Tries = append(slices.Clip(s.Tries), try)
		if err := ch.save(ctx, r.with(s)); err != nil {
			return err
		}
		ch.plan.tries.begin(s, try)
		granted, err := ch.request(ctx, ch.plan.trySteps(try), had, true)
		if err != nil {
			return err
		} else if count == 1 {
			defer time.AfterFunc(slowSwitch, func() {
				if !ch.plan.equal(ch.subscribed()) {
					ch.Say("the topics of this start are not yet in force: the change before it ends once equal readings pause")
					return
				}
				ch.Notice("the earlier topics stay subscribed until no reading can come twice; nothing need be done")
				announce()
			}).Stop()
		}
		v := ch.awaitVerdict(ctx, s.sides())
		if !v.isClear && ctx.Err() == nil && !granted {
			ch.Say("the broker now refuses an earlier topic, so readings of this moment may come twice")
			v = verdict{isClear: true}
		}
		if isWon, err := ch.decide(ctx, s, try, v); isWon || err != nil {
			return err
		} else if !ch.awaitNextTry(ctx, s) || !sleep.For(ctx, gap) {
			return context.Cause(ctx)
		}
	}
}

// awaitVerdict gives an unclear one if the copies cannot be held until the broker has sent them all.
func (ch *change) awaitVerdict(ctx context.Context, d *sides) verdict {
	for _, c := range ch.connections {
		c.holding.Lock()
		c.sinceTry.hasSample, c.hasSentTry = false, false
		c.holding.Unlock()
	}
	for looks, last := 0, int64(0); looks < tryLooks && ctx.Err() == nil; sleep.For(ctx, lookGap) {
		late := ch.stillSending(ctx, d.removed, d.kept)
		if len(late) == 0 && !ch.plan.tries.verdict().isQuiet {
			late = ch.stillSending(ctx, d.added)
		}
		if len(late) == 0 {
			return ch.plan.tries.verdict()
		}
		var arrivals int64
		isStuck := false
		for _, c := range ch.connections {
			c.holding.Lock()
			held := c.heldBytes
			c.holding.Unlock()
			if held >= bridge.OutboxRoom {
				return verdict{}
			} else if held > 0 && slices.Contains(late, c) {
				isStuck, arrivals = true, arrivals+c.arrivals.Load()
			}
			isStuck = isStuck || held > 0 && ch.isOpen.Load() // only a topic that moves waits for another queue
		}
		if looks++; !isStuck || arrivals != last {
			looks, last = 0, arrivals
		}
	}
	return verdict{}
}

// stillSending lists those of the subscriptions' connections that may have more to come from before the latest try's last request.
func (ch *change) stillSending(ctx context.Context, lists ...[]request) []*connection {
	return slices.DeleteFunc(slices.Clone(ch.connections), func(c *connection) bool {
		if c.hasSentTry || ch.plan.tries.hasPassed(c.session) || !slices.ContainsFunc(slices.Concat(lists...), func(r request) bool { return r.queue == c.session }) {
			return true
		}
		before, wasEmpty := c.arrivals.Load(), c.load().count == 0
		if c.roundTrip(ctx) && c.stopping.Err() == nil { // from then on messages are left unread
			c.holding.Lock()
			defer c.holding.Unlock()
			l := c.load()
			owed := l.count + c.untaken()
			c.hasSentTry = wasEmpty && owed == 0 && c.arrivals.Load() == before || c.sinceTry.hasEnded(owed, l.confirming)
		}
		return c.hasSentTry
	})
}

// decide saves a clear verdict, and then lets the try's copies go.
func (ch *change) decide(ctx context.Context, s topicSwitch, try uint32, v verdict) (isWon bool, err error) {
	if r, won := ch.recorded(), s; v.isClear {
		won.Won, won.Twins = try, v.twins
		if err := ch.save(ctx, r.with(won)); err != nil {
			return false, err
		} else if ch.isSwitchSaved {
			s = won
		} else {
			ch.setRecord(r)
		}
	}
	for _, c := range ch.connections {
		c.holding.Lock()
		defer c.holding.Unlock()
	}
	if ctx.Err() != nil { // so some copies may have been let go already
		return false, context.Cause(ctx)
	}
	ch.plan.tries.decide(s)
	for _, c := range ch.connections {
		held := c.held
		c.hasOverflowed = c.hasOverflowed || c.heldBytes >= bridge.OutboxRoom
		c.held, c.heldCount, c.heldBytes = nil, 0, 0
		for _, a := range held {
			c.holdOrTake(ctx, a, false)
		}
	}
	return s.Won != 0, nil
}

// awaitNextTry lets the broker send the last try's copies, and keeps the list of tries short.
func (ch *change) awaitNextTry(ctx context.Context, s topicSwitch) bool {
	d, isLong := s.sides(), len(s.Tries) >= 2*mostTries
	for len(ch.stillSending(ctx, d.removed, d.kept)) > 0 {
		if !sleep.For(ctx, lookGap) {
			return false
		}
	}
	if isLong && len(ch.stillSending(ctx, d.added)) == 0 && !slices.ContainsFunc(ch.connections, (*connection).holdsAny) {
		ends := ch.ends()
		if ch.awaitAll(ctx, func(c *connection) bool { return c.load().head >= ends[c] }) {
			r := ch.recorded()
			s.Tries = s.Tries[len(s.Tries)-mostTries:]
			ch.setRecord(r.with(s))
		}
	}
	return true
}

// save writes over the session's own connection first, which a bridge that has lost the session cannot do.
func (ch *change) save(ctx context.Context, r record) error {
	c := ch.connectionOf(r.Session)
	if !c.roundTrip(ctx, ch.storingRecord(c.brokerLink, r)...) {
		return context.Cause(ctx)
	} else if !ch.hasOneSession { // where a visit would end that connection
		return ch.saveEverywhere(ctx, r)
	}
	ch.saveHere(r)
	return nil
}

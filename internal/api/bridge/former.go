package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/vfs"
)

// A session that is named after other topics, and has no running bridge, may be this bridge's from before a change. It may
// as well be a neighbour's that is stopped, and nothing tells which. So a bridge does to it only what is right for both:
//
//   - It ends a subscription there only if its own, already in force, ask for all the same messages.
//   - Any other stays, and yields the messages that its own ask for.
//   - It publishes all that waited there, whatever the topic, and leaves what comes later to whoever wants it.

const (
	// runningSuffix names a lock and a lease that a bridge has on its own session while it runs.
	runningSuffix = ".running"
	// leasePatience outlasts the lease of a bridge that has stopped.
	leasePatience = apiwire.LeaseTime + 4*SurveyGap
	// emptierPatience is for a few bridges of other folders to empty a session in turn.
	emptierPatience = 6 * leasePatience
	// emptyTime is how long a former session must have sent nothing before it is let go.
	emptyTime = 2 * time.Second
)

// mayHoldAnyOf reports whether readings on these topics may be waiting in the session.
func (n *sessionNotes) mayHoldAnyOf(t topics) bool {
	notEmptied := func(filters []string) []string {
		return slices.DeleteFunc(slices.Clone(filters), func(filter string) bool { return coveredByAny(n.Emptied, filter) })
	}
	asked := notEmptied(t.all())
	return slices.ContainsFunc(notEmptied(n.Topics), func(filter string) bool { return matchesAny(asked, filter) })
}

// formerSessions gives the other sessions at this site and broker in which readings on these topics may be waiting.
// Every bridge lists them in one order, so that no two wait for each other.
func (b *Bridge) formerSessions(own *sessionNotes, t topics) []sessionNotes {
	return slices.DeleteFunc(b.allNotes(), func(n sessionNotes) bool {
		return n.Place != own.Place || n.Session == own.Session || n.Named || !n.mayHoldAnyOf(t)
	})
}

func (t *turn) allFormer() []sessionNotes {
	return t.formerSessions(&sessionNotes{Place: t.place(t.site), Session: t.session(t.site)}, t.topics)
}

// mayOpen is false for another user's session, unless this bridge has taken on all its topics.
// A broker deletes from a session what the user who opens it may not read.
func (t *turn) mayOpen(n *sessionNotes) bool {
	if n.Login == loginOf(t.User) || n.Login == "" && (t.User == "" || !t.upgraded) {
		return true
	}
	return !slices.ContainsFunc(n.Topics, func(filter string) bool { return !slices.Contains(t.topics.all(), filter) })
}

func (t *turn) tellOfOtherUsers() {
	for _, notes := range t.allFormer() {
		if !t.mayOpen(&notes) {
			t.Say("session %s has topics in common with this bridge, and may be another user's: what waits in it is left for that user's bridge", notes.Session)
		}
	}
}

// unheldFormer leaves out those that the turn has, or cannot have.
func (t *turn) unheldFormer() (sessions []string) {
	held := t.heldFormer()
	for _, notes := range t.allFormer() {
		_, barred := t.barred.Load(notes.Session)
		if !barred && t.mayOpen(&notes) && !slices.ContainsFunc(held, func(n *heldNotes) bool { return n.Session == notes.Session }) {
			sessions = append(sessions, notes.Session)
		}
	}
	return sessions
}

func (t *turn) heldFormer() []*heldNotes {
	t.noting.Lock()
	defer t.noting.Unlock()
	return slices.Clone(t.former)
}

// markRunning tells the folder's other bridges not to wait for this one's session, until ctx ends or unmarkRunning is called.
func (t *turn) markRunning(ctx context.Context) {
	var lock io.Closer
	var err error
	for tries := 0; tries < createTries; tries++ { // another bridge may be trying it
		if lock, err = t.Disk.Lock(t.notes.lease() + runningSuffix); !errors.Is(err, vfs.ErrInUse) || !Pause(ctx, SaveGap) {
			break
		}
	}
	if t.unmarkRunning = func() {}; err != nil {
		return
	}
	unlock := sync.OnceFunc(func() { _ = lock.Close() })
	forget := context.AfterFunc(ctx, unlock)
	t.unmarkRunning = func() { forget(); unlock() }
}

// awaitNotes waits for a bridge that is stopping, or that has the session only to empty it. It is nil if the session's own is running.
func (t *turn) awaitNotes(ctx context.Context, place, session string) *heldNotes {
	for began := time.Now(); ; {
		notes, err := t.holdNotes(place, session)
		if !errors.Is(err, vfs.ErrInUse) {
			return notes
		}
		running, err := t.Disk.Lock((&sessionNotes{Place: place, Session: session}).lease() + runningSuffix)
		if err != nil {
			return nil
		}
		if _ = running.Close(); !t.pauseRenewing(ctx) {
			return nil
		} else if time.Since(began) > stopTime {
			t.Say("waiting for another bridge to finish with session %s, in which the broker keeps readings meanwhile", session)
		}
	}
}

func (t *turn) pauseRenewing(ctx context.Context) bool {
	_, _ = t.renew(ctx, *t.latest.Load()) // the turn's next call has the same answer
	return Pause(ctx, RetryGap)
}

// takeLease is for a former session. One that was known only from the broker has had no holder in this folder.
func (t *turn) takeLease(ctx context.Context, s Survey, notes *heldNotes) bool {
	notes.Holder = cmp.Or(notes.Holder, t.holder)
	held, _ := s.Post.Lease(ctx, t.leaseOf(notes), notes.Holder) // no answer is a no
	return held
}

// awaitLease gives up sooner if the session's own bridge is running, since another that only empties it will soon have done.
func (t *turn) awaitLease(ctx context.Context, s Survey, notes *heldNotes) bool {
	for began, patience := time.Now(), leasePatience; !t.takeLease(ctx, s, notes); {
		if patience == leasePatience {
			if stopped, _ := s.Post.Lease(ctx, t.leaseOf(notes)+runningSuffix, "nobody"); stopped { // no answer is a no
				patience = emptierPatience
			}
		}
		if time.Since(began) > patience || !t.pauseRenewing(ctx) {
			return false
		}
	}
	return true
}

// holdFormer takes the former sessions that no running bridge has.
func (t *turn) holdFormer(ctx context.Context, s Survey) {
	for _, session := range t.unheldFormer() {
		notes := t.awaitNotes(ctx, t.notes.Place, session)
		if notes != nil && !t.awaitLease(ctx, s, notes) {
			notes.release()
			notes = nil
		}
		if notes == nil {
			t.Say("another bridge is using session %s, whose topics overlap this one's: both publish what they have in common", session)
		} else {
			t.former = append(t.former, notes)
		}
	}
}

// watchFolder keeps the notes saved, and ends the turn when a former session has become free, since what is kept there from then on would come twice.
func (t *turn) watchFolder(ctx context.Context) error {
	for Pause(ctx, SurveyGap) {
		t.restoreNotes()
		s := *t.latest.Load()
		if !t.accepting.Load() || s.Status.Uptime < apiwire.LeaseTime.Seconds() || t.stopping.Err() != nil {
			continue
		}
		for _, session := range t.unheldFormer() {
			if notes, err := t.holdNotes(t.place(t.site), session); err == nil {
				free := t.takeLease(ctx, s, notes)
				if notes.release(); free {
					return errNewTurn
				}
			}
		}
	}
	return nil
}

func (t *turn) releaseOthers() {
	for _, notes := range slices.Concat(t.former, t.lenders) {
		notes.release()
	}
}

// remainder lists the subscriptions that must stay in a former session.
func (t *turn) remainder(n *sessionNotes, urgent, withIDs bool) (list []subscription) {
	ceded := sortedSet(slices.Concat(n.Ceded, t.topics.all()))
	for _, s := range cmp.Or(n.Asked, n.Subscribed, &topics{Ordinary: n.Topics}).subscriptions(urgent, withIDs) {
		if !coveredByAny(ceded, s.Filter) {
			list = append(list, subscription{s.Filter, slices.Concat(s.Yields, overlapping(ceded, s.Filter)), t.cession})
		}
	}
	return list
}

// noteCessions comes before any subscription, so that whoever meets an identifier can learn its meaning.
func (t *turn) noteCessions(former []*heldNotes) {
	t.revise(func(n *sessionNotes) { n.Ceded, n.Emptied = nil, nil })
	for _, notes := range former {
		t.reviseNotes(notes, func(n *sessionNotes) {
			n.addPast(nil, slices.Concat(t.remainder(n, true, true), t.remainder(n, false, true)))
		})
	}
}

// isLeftBehind reports a message that a former session took after this bridge's own subscriptions were in force.
func (c *connection) isLeftBehind(a *arrival) bool {
	later := c.former && slices.ContainsFunc(c.wanted, func(s subscription) bool { return slices.Contains(a.ids, s.id()) })
	if later && a.qos > 0 { // one at QoS 0 may have passed the queue
		c.passed.Store(true)
	}
	return later || c.passed.Load()
}

// emptyFormer lets each former session go once all that waited in it is published. The sessions expire by themselves.
func (t *turn) emptyFormer(ctx context.Context, all []*connection) {
	former := t.heldFormer()
	for _, notes := range former {
		if slices.ContainsFunc(all, func(c *connection) bool { return c.notes == notes }) {
			t.reviseNotes(notes, func(n *sessionNotes) { n.Ceded = sortedSet(slices.Concat(n.Ceded, t.topics.all())) })
			t.tellBroker(ctx, notes)
		}
	}
	for _, notes := range former {
		both := slices.DeleteFunc(slices.Clone(all), func(c *connection) bool { return c.notes != notes })
		if !t.awaitEmpty(ctx, notes, both) {
			return
		}
		var left []string
		for _, c := range both {
			for _, s := range c.wanted {
				left = append(left, s.Filter)
			}
			c.hangUp()
		}
		if len(both) == 0 {
			t.barred.Store(notes.Session, true)
			t.Say("the broker will not open session %s, in which readings on this bridge's topics may be waiting", notes.Session)
		} else {
			t.reviseNotes(notes, func(n *sessionNotes) { n.Emptied = n.Ceded })
			t.tellBroker(ctx, notes)
		}
		t.noting.Lock()
		t.former = slices.DeleteFunc(t.former, func(other *heldNotes) bool { return other == notes })
		if len(left) == 0 && notes.Holder != t.holder {
			t.replaced = append(t.replaced, notes)
		}
		t.noting.Unlock()
		if notes.release(); len(left) > 0 {
			t.Notice(fmt.Sprintf("session %s has been emptied. The broker keeps new readings on %q there for seven days, for any bridge that takes them on", notes.Session, left))
		}
	}
}

// awaitEmpty reports false if ctx ends first.
func (t *turn) awaitEmpty(ctx context.Context, notes *heldNotes, both []*connection) bool {
	for _, c := range both {
		// Without identifiers, what came later cannot be told from what waited, and may never stop.
		for before, since := int64(-1), time.Now(); !c.passed.Load(); {
			if now := c.arrivals.Load(); !c.caughtUp.Load() || now != before && c.hasSubscriptionIDs() {
				before, since = now, time.Now()
			}
			if !Pause(ctx, quietTime) || t.stopping.Err() != nil {
				return false
			} else if time.Since(since) >= emptyTime && (c.arrivals.Load() == before || !c.hasSubscriptionIDs()) {
				c.passed.Store(true)
			}
		}
	}
	// Messages that come during a stop are left unread, so the sessions may then seem empty.
	for Pause(ctx, quietTime) && t.stopping.Err() == nil {
		if isCaughtUp(both) && !slices.ContainsFunc(both, func(c *connection) bool { return !c.isIdle() }) && !t.outbox.hasSpoolsOf(notes.lease()) {
			return true
		}
	}
	return false
}

package bridge

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast"
)

// longestRetryGap is reached while connections keep ending soon, as when another client has the same id.
const longestRetryGap = 8 * time.Second

// turn is a time in which a bridge has the lease of its sessions.
type turn struct {
	*mqttRun
	site          string
	notes         *heldNotes
	former        []*heldNotes // of sessions that it has yet to empty
	replaced      []*heldNotes // of emptied sessions that this folder had, and whose every topic this bridge has
	cession       string       // for what it leaves in those
	lenders       []*heldNotes // of sessions at other addresses, whose spools it has
	borrowed      []*Message   // from those
	outbox        *Outbox
	sessions      []*session  // the urgent one, the ordinary one, and then the same for each of former
	ended         []*handover // of the last connections, until the next are tried
	stopping      context.Context
	unmarkRunning func()
	stoodBy       bool // before this turn
	upgraded      bool // as its notes say

	renewed time.Time
	latest  atomic.Pointer[Survey] // that found a post
	// accepting is whether the post was, when last asked, and hasAccepted whether it has been in this turn.
	accepting, hasAccepted atomic.Bool
	brokerKeepsNotes       atomic.Bool
	hasAskedBroker         atomic.Bool // for the handovers, or has failed to reach it
	hasNamesake            atomic.Bool
	cutOff                 atomic.Bool // from the broker, since it last had a connection
	noting                 sync.Mutex  // guards the notes, former and lenders once the sessions run
}

// open takes up what earlier turns have left, and returns those of its messages that the mesh may not have.
func (t *turn) open(ctx context.Context, s Survey) (unaccepted []*Message) {
	all := append([]*heldNotes{t.notes}, t.former...)
	var groups []string
	for _, notes := range slices.Concat(all, t.lenders) {
		groups = append(groups, notes.lease())
	}
	t.outbox = t.NewOutbox(groups...)
	for name := range t.notes.Returned {
		t.outbox.foreign[name] = true
	}
	t.outbox.spillFrom = 4 * outboxRoom // never, since the broker can keep the rest
	_ = t.outbox.Learn(s)               // it has no other site yet
	var saved []*Message
	for tries, whole := 0, false; !whole && tries <= readTries && (tries == 0 || Pause(ctx, RetryGap)); tries++ {
		var more []*Message
		more, whole = t.outbox.Adopt()
		saved = append(saved, more...)
	}
	slices.SortFunc(saved, ByArrival)
	var own []*Message
	for _, m := range saved {
		if m.borrowed = t.isBorrowed(m.spool); m.borrowed {
			t.borrowed = append(t.borrowed, m)
		} else {
			own = append(own, m)
		}
	}
	for _, notes := range all {
		for _, urgent := range []bool{true, false} {
			d := newDeliveries(sessionName(notes.Session, urgent), t.outbox, saved)
			t.sessions = append(t.sessions, &session{deliveries: d, notes: notes, urgent: urgent, former: notes != t.notes})
		}
	}
	for _, m := range own {
		if !slices.ContainsFunc(t.sessions, func(s *session) bool { return s.session == m.Delivery.Session }) {
			t.outbox.disown(m)
		}
	}
	for _, m := range t.borrowed {
		if time.Since(m.Arrived) > sessionLife {
			t.outbox.disown(m)
		}
	}
	unaccepted = slices.DeleteFunc(saved, func(m *Message) bool { return m.Accepted || m.Delivery == (delivery{}) })
	if len(unaccepted) == 0 {
		t.outbox.facts.Seen = tidecast.Cursor{Seq: s.Status.Delivered}
	}
	return unaccepted
}

// run keeps the sessions and the outbox going until ctx ends, or one of them fails.
func (t *turn) run(ctx context.Context, s Survey) error {
	t.stopping = ctx
	review := t.newReview(t.open(ctx, s))
	o := t.outbox
	if t.loose.Learn(s) == nil {
		t.loose.Adopt()
	}
	o.keepOrderWith(t.loose)
	t.begun.Store(true)
	running, fail := context.WithCancelCause(context.WithoutCancel(ctx))
	began := time.Now()
	var workers sync.WaitGroup
	workers.Go(func() { o.keepSaving(running) })
	workers.Go(func() { t.keepTakingOver(running) })
	workers.Go(func() { fail(t.keepConnected(running)) })
	workers.Go(func() { fail(t.watchFolder(running)) })
	workers.Go(func() { t.giveBack(running) })
	workers.Go(func() {
		defer review.stop()
		fail(o.publish(running, func(s Survey) (bool, error) {
			held, err := t.renew(running, s)
			o.setLeasedAt(t.renewed)
			// Another bridge may have offered what is saved here, and only the broker can say so.
			if !s.Status.Accepting {
				began = time.Now()
			}
			mayBegin := len(review.saved) == 0 || t.hasAskedBroker.Load() || time.Since(began) > takeOverTime
			return held && mayBegin && review.isDone(running, s), err
		}))
	})
	select {
	case <-ctx.Done():
		o.drain(running)
	case <-running.Done():
	}
	fail(nil)
	workers.Wait()
	t.restoreNotes()
	if err := o.Close(); errors.Is(context.Cause(running), context.Canceled) {
		return err
	}
	return context.Cause(running)
}

// keepConnected returns when ctx ends, or the broker refuses for good.
func (t *turn) keepConnected(ctx context.Context) error {
	for gap := RetryGap; ctx.Err() == nil; Pause(ctx, gap) {
		began := time.Now()
		linked, err := t.useBroker(ctx)
		if errors.As(err, new(refusal)) || errors.Is(err, errNewTurn) {
			return err
		} else if ctx.Err() != nil {
			break
		} else if errors.Is(err, errTooSoon) {
			t.Say("another post's bridge had this session last; taking over once this post accepts")
			for !t.accepting.Load() && Pause(ctx, SaveGap) {
			}
			continue
		}
		t.Say("the broker at %s: %v; retrying", t.Broker, err)
		if gap = min(2*gap, longestRetryGap); !linked || time.Since(began) > 2*longestRetryGap {
			gap = RetryGap
		}
		if !linked {
			t.noteBrokerAsked()
			continue
		}
		if t.cutOff.Store(true); t.hasNamesake.Load() || t.successor != nil {
			return errNewTurn
		}
		// A post that is cut off may have been replaced, and this must not snatch the session back from its successor's bridge.
		// By the time that a lease runs out, the broker's notes name any successor, and a new turn reads those.
		for lost := time.Now(); !t.accepting.Load() && Pause(ctx, RetryGap); {
			if t.brokerKeepsNotes.Load() && time.Since(lost) > leasePatience {
				return errNewTurn
			}
		}
	}
	return nil
}

// revise changes the notes of the present sessions, and saves them.
func (t *turn) revise(change func(*sessionNotes)) { t.reviseNotes(t.notes, change) }

func (t *turn) reviseNotes(notes *heldNotes, change func(*sessionNotes)) {
	t.noting.Lock()
	defer t.noting.Unlock()
	change(&notes.sessionNotes)
	_ = t.saveNotes(notes) // it tells of a failure itself
}

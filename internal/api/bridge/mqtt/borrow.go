package mqtt

import (
	"context"
	"errors"
	"slices"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/host/sleep"
)

// A session with no topic in common may be this bridge's former one, or that of a second bridge which is stopped. One thing is
// right for both: to publish what waits there, as a spare's bridge would, and to leave its subscriptions as they are.

// sessionToBorrow is empty unless the bridge is new to its topics, or has come back to them.
func (r *run) sessionToBorrow(k known, c choice) string {
	own := k.recordOf(c.session)
	if isNew := len(own.Topics.all())+len(c.retiring) == 0; !isNew && !own.Left || r.hasOneSession {
		return ""
	}
	for _, other := range k.current() {
		if !other.Named && other.Session != c.session && len(other.Topics.all()) > 0 && !slices.Contains(r.passed, other.Session) &&
			!other.mayHoldAnyOf(r.topics()) && r.mayOpen(other) && k.hasOnlyCopies(other) {
			return other.Session
		}
	}
	return ""
}

// hasOnlyCopies is false for a session that has had a topic at the same time as another, and for one of the third or fourth release,
// which began a session with each change.
func (k known) hasOnlyCopies(r record) bool {
	return r.Format == notesFormat && r.Post != "" && !slices.ContainsFunc(k.current(), func(other record) bool {
		return other.Session != r.Session && other.mayHaveDoubled(r)
	})
}

// mayHaveDoubled reports that this session may have taken readings of which the other has copies.
func (r *record) mayHaveDoubled(other record) bool {
	hasYetToEnd := slices.ContainsFunc(r.Before, func(s stage) bool { return other.mayHoldAnyOf(s.Topics) })
	hasHad := slices.ContainsFunc(r.Past, func(s subscription) bool { return matchesAny(other.Topics.all(), s.Filter) })
	return other.mayHoldAnyOf(r.Topics) || hasYetToEnd || hasHad && (r.Doubled == nil || slices.Contains(r.Doubled, other.Session))
}

// doubledBy is asked before a record's topics change, since Past does not say when each was given up. It is never nil.
func (k known) doubledBy(earlier []record) []string {
	sessions := []string{}
	for _, other := range k.current() {
		if slices.ContainsFunc(earlier, func(r record) bool { return r.Session != other.Session && r.mayHaveDoubled(other) }) {
			sessions = append(sessions, other.Session)
		}
	}
	return sessions
}

// current goes by the broker's list, if it has one.
func (k known) current() (all []record) {
	listed := k.atBroker
	if len(listed) == 0 {
		listed = k.inFolder
	}
	for _, r := range listed {
		all = append(all, k.recordOf(r.Session))
	}
	return all
}

// borrow takes a turn at such a session, unless its own bridge has it.
func (t *turn) borrow(ctx context.Context, s bridge.Survey) error {
	holder, successor := t.holder, t.successor
	defer func() { t.holder, t.successor = holder, successor }()
	ctx, t.giveBack = context.WithCancel(ctx)
	defer t.giveBack()
	t.successor = nil
	err := t.take(ctx, s)
	// The lease of a bridge that has stopped lasts a while. No turn has begun while there is no outbox.
	for began := time.Now(); errors.Is(err, errLeased) && t.outbox == nil && time.Since(began) < leasePatience && sleep.For(ctx, bridge.RetryGap); {
		err = t.take(ctx, s)
	}
	switch {
	case errors.As(err, new(refusal)):
		t.Say("cannot read session %s, in which readings on %q may be waiting: %v", t.chosen.session, t.recorded().Topics.all(), err)
	case err == nil, t.successor != nil, errors.As(err, new(standby)) && !errors.Is(err, errNotThePost):
	default:
		return err
	}
	t.passed = append(t.passed, t.chosen.session)
	return errChooseAgain
}

// leave follows the barrier, which does not wait for readings that only the folder has.
func (ch *change) leave(ctx context.Context) error {
	for !ch.hasPublishedSaved() {
		if !sleep.For(ctx, bridge.SaveGap) {
			return nil
		}
	}
	r := ch.recorded()
	r.Left = true
	if err := ch.saveEverywhere(ctx, r); err != nil {
		return err
	}
	ch.giveBack()
	return nil
}

func (t *turn) hasPublishedSaved() bool {
	t.outbox.Lock()
	defer t.outbox.Unlock()
	t.saved = unaccepted(t.saved)
	return len(t.saved) == 0
}

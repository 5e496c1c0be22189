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
	current := k.atBroker
	if len(current) == 0 {
		current = k.inFolder
	}
	for _, listed := range current {
		other := k.recordOf(listed.Session)
		if !other.Named && other.Session != c.session && len(other.Topics.all()) > 0 && !slices.Contains(r.passed, other.Session) &&
			!other.mayHoldAnyOf(r.topics()) && r.mayOpen(other) && k.hasOnlyCopies(other, current) {
			return other.Session
		}
	}
	return ""
}

// hasOnlyCopies is false for a session whose topic has moved to another bridge, and for one of the third or fourth release,
// which began a session with each change.
func (k known) hasOnlyCopies(r record, current []record) bool {
	return r.Format == notesFormat && r.Post != "" && !slices.ContainsFunc(current, func(listed record) bool {
		other := k.recordOf(listed.Session)
		hasHad := func(s subscription) bool { return r.Left && matchesAny(r.Topics.all(), s.Filter) } // perhaps since it was left
		return other.Session != r.Session && (r.mayHoldAnyOf(other.Topics) || slices.ContainsFunc(other.Past, hasHad))
	})
}

// beforeSharedSwitch leaves out what would take over from a shared subscription in a session that was left. The start that was to
// remove that could not end it, so this one does, and adds the rest afterwards.
func beforeSharedSwitch(to stage, earlier []record) topics {
	rest := to.Topics
	for _, r := range earlier {
		if d := (topicSwitch{From: []stage{{r.Session, r.Topics}}, To: to}).sides(); r.Left && !d.canBeTried() {
			isHeir := func(filter string) bool {
				return !slices.Contains(r.Topics.all(), filter) && slices.ContainsFunc(d.added, func(added request) bool { return added.Filter == filter })
			}
			rest = topics{slices.DeleteFunc(slices.Clone(rest.Ordinary), isHeir), slices.DeleteFunc(slices.Clone(rest.Urgent), isHeir)}
		}
	}
	if len(rest.all()) == 0 { // no bridge would find such a session again
		return to.Topics
	}
	return rest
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

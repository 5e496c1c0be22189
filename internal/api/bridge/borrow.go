package bridge

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"
)

// What a stopped bridge has saved under another --broker may be from this broker by another address, from one that is lost,
// or from one whose bridge will be back. A bridge does what is right for all three: it publishes the messages, and
// gives the spools back with that noted. Only a message's own broker can show that it will not come again.

// borrow takes the notes of the stopped bridges at other addresses that have spools, and a topic in common with this one.
func (t *turn) borrow(ctx context.Context) {
	names, _ := t.Disk.List() // the outbox tells of a failure
	t.revise(func(n *sessionNotes) {
		maps.DeleteFunc(n.Returned, func(name string, at time.Time) bool {
			return time.Since(at) > sessionLife || !slices.Contains(names, name)
		})
	})
	for _, other := range t.allNotes() {
		hasSpools := slices.ContainsFunc(names, func(name string) bool {
			_, ok := serialOf(name, other.lease())
			return ok && t.notes.Returned[name].IsZero()
		})
		related := other.Session == t.notes.Session || other.mayHoldAnyOf(t.topics)
		if other.Place == t.notes.Place || !strings.HasPrefix(other.Place, t.site) || !hasSpools || !related {
			continue
		}
		if notes := t.awaitNotes(ctx, other.Place, other.Session); notes != nil {
			t.lenders = append(t.lenders, notes)
		}
	}
}

func (t *turn) isBorrowed(s *spool) bool {
	return slices.ContainsFunc(t.lenders, func(n *heldNotes) bool { return strings.HasPrefix(s.Name, n.lease()) })
}

// giveBack waits until the borrowed messages are published, and that is saved.
func (t *turn) giveBack(ctx context.Context) {
	if len(t.lenders) == 0 {
		return
	}
	for t.outbox.acceptedRun(t.borrowed) < len(t.borrowed) || t.outbox.letGo(t.isBorrowed) != nil {
		if !Pause(ctx, RetryGap) {
			return
		}
	}
	t.noting.Lock()
	defer t.noting.Unlock()
	for _, notes := range t.lenders {
		notes.release()
	}
	t.lenders = nil
}

// noteReturned is for when the broker has sent all that it had. Later turns then leave alone what has been given back.
func (t *turn) noteReturned() {
	if t.outbox.acceptedRun(t.borrowed) < len(t.borrowed) || t.outbox.Save() != nil {
		return
	}
	t.revise(func(n *sessionNotes) {
		returned := map[string]time.Time{}
		for _, m := range t.borrowed {
			returned[m.spool.Name] = time.Now()
		}
		if maps.Copy(returned, n.Returned); len(returned) > 0 {
			n.Returned = returned
		}
	})
}

// own notes that a borrowed message has come from this broker.
func (o *Outbox) own(m *Message) {
	o.mu.Lock()
	defer o.mu.Unlock()
	m.borrowed = false
}

// letGo saves and unlocks spools whose messages need no more sending.
func (o *Outbox) letGo(chosen func(*spool) bool) error {
	o.saving.Lock()
	defer o.saving.Unlock()
	if err := o.write(); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, s := range o.spools {
		if chosen(s) {
			s.Close()
		}
	}
	o.spools = slices.DeleteFunc(o.spools, chosen)
	return nil
}

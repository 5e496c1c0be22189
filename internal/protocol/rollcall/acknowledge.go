package rollcall

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger"
)

// FindPatience is how long an order is sought that the node does not hold, and FindGap how often it must be asked for meanwhile.
const FindPatience, FindGap = 2 * time.Second, 50 * time.Millisecond

// Why an order cannot be acknowledged or asked about.
var (
	ErrNoSuchOrder = errors.New("this node has no urgent update with that number")
	ErrNotFetched  = errors.New("this node has yet to get that update: try again")
	ErrUnsaved     = errors.New("the acknowledgement could not be saved")
)

// seeking is an acknowledgement whose order the book lacks.
type seeking struct {
	at         ledger.Cursor
	search     ledger.OrderSearch
	due, until time.Duration
	done       func(error)
}

// Acknowledge takes an order's cursor or bare number. done hears once that is synced, which needs no link unless the node has lost the order.
func (r *RollCall) Acknowledge(now time.Duration, at ledger.Cursor, done func(error)) {
	at = r.config.Stream.Complete(at)
	if e, found := r.book.orderAt(at); found {
		r.acknowledge(now, e, done)
	} else {
		r.seek(now, &seeking{at: at, until: now + FindPatience, done: done})
	}
}

func (r *RollCall) seek(now time.Duration, s *seeking) {
	switch u, ended := r.config.Stream.FindOrder(&s.search, s.at); {
	case u.Urgent:
		r.NoteRead(u)
		r.acknowledge(now, entryOf(u), s.done)
	case ended:
		s.done(ErrNoSuchOrder)
	case now >= s.until:
		s.done(ErrNotFetched)
	default:
		s.due, r.seeking = now+FindGap, append(r.seeking, s)
	}
}

func (r *RollCall) seekingDue() time.Duration {
	if len(r.seeking) == 0 {
		return control.Never
	}
	return r.seeking[0].due
}

func (r *RollCall) seekOn(now time.Duration) {
	for r.seekingDue() <= now {
		s := r.seeking[0]
		r.seeking = r.seeking[1:]
		r.seek(now, s)
	}
}

func (r *RollCall) acknowledge(now time.Duration, e entry, done func(error)) {
	b := &r.book
	if b.state(e.Name) == Acknowledged {
		done(nil)
		return
	}
	e.State = Acknowledged
	b.saving = append(b.saving, e)
	b.save(now, func(now time.Duration, err error) {
		i := slices.Index(b.saving, e)
		if b.saving = slices.Delete(b.saving, i, i+1); err != nil {
			done(fmt.Errorf("%w: %w", ErrUnsaved, err))
			return
		}
		b.add(e)
		b.onAcknowledgement(now, e.Name)
		r.answerer.stir(now)
		done(nil)
	})
}

// IsConfirmed reports that a post has saved this node's acknowledgement of an order, and has not been revoked since.
func (r *RollCall) IsConfirmed(at ledger.Cursor) bool {
	e, _ := r.book.orderAt(r.config.Stream.Complete(at))
	return e.State == Acknowledged && !r.book.isOwed(e)
}

// State is how far the order of that name has got with this node.
func (r *RollCall) State(name ledger.Name) State { return r.book.state(name) }

// Acknowledgements lists the orders that this node has acknowledged, by their first places.
func (r *RollCall) Acknowledgements() (places []ledger.Cursor, _ error) {
	if !r.book.oneRead {
		return nil, errors.New("this node cannot read its acknowledgements just now")
	}
	listed := map[packet.Origin]bool{{}: true}
	for _, e := range r.book.entries {
		if e.State == Acknowledged && !listed[e.First] {
			listed[e.First], places = true, append(places, ledger.Cursor{Site: r.config.Identity.Site, Term: e.First.Term, Seq: e.First.Seq})
		}
	}
	return places, nil
}

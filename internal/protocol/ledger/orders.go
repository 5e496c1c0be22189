package ledger

import (
	"cmp"
	"crypto/ed25519"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/reading"
)

// These are for the roll call, which finds out who has an urgent update.

// Order is an accepted urgent update.
type Order struct {
	Update
	// A node that holds the packets From up to To can read it.
	From, To uint64
}

// TermID is the term that the node follows, or zero.
func (l *Ledger) TermID() (id TermID) {
	if l.term != nil {
		id = l.term.Term
	}
	return id
}

// TimeOfDay is the time that the post would give an update now, or zero.
func (l *Ledger) TimeOfDay() time.Time { return host{l}.TimeOfDay() }

// HonestKey is the key of a term's post. It is nil if that is unknown or revoked.
func (l *Ledger) HonestKey(term TermID) ed25519.PublicKey {
	if l.keys.Ended(term) {
		return nil
	}
	return l.keys.PostKey(term)
}

// FirstPlace names an update for good, also after it is recovered under another number.
func (u *Update) FirstPlace() packet.Origin {
	first := cmp.Or(u.Origin, u.Cursor)
	return packet.Origin{Term: first.Term, Seq: first.Seq}
}

// OnUrgent has note hear of each urgent update that is read here.
func (l *Ledger) OnUrgent(note func(Update)) { l.noteUrgent = note }

// Holds reports that those packets are accepted, and that the node has them all.
func (l *Ledger) Holds(from, to uint64) bool {
	if l.term == nil || to > l.reading.Packets {
		return false
	}
	for from < to {
		first, end := l.history.backlog.Run(from)
		if first != from || end <= first {
			return false
		}
		from = end
	}
	return true
}

// HasPassed reports that a reader of urgent updates is beyond update seq, or that the node has delivered it and the log will not get
// the packet from which it can be read: the node has shed that, or has a disk that takes nothing.
func (l *Ledger) HasPassed(seq, from uint64) bool {
	return seq <= l.urgentReadTo || seq <= l.reading.Updates && (from < l.log.Trimmed() || l.log.Err() != nil)
}

// OrderSearch is what FindOrder keeps between its calls. The zero value is ready.
type OrderSearch struct {
	// Name, if it is known, also finds a copy that was logged on another branch.
	Name   Name
	epoch  uint64
	urgent *reading.Urgent
	walk   reading.Walk
	after  uint64
}

// searchedAtOnce is how many urgent updates one call of FindOrder reads, in search of one that has left its place.
const searchedAtOnce = 512

// FindOrder reads the urgent update that is at a place, or was first accepted there, and has its packets fetched if need be.
// It must be called several times a second until it has ended. If there is no such order, the update is not Urgent.
func (l *Ledger) FindOrder(s *OrderSearch, at Cursor) (order Update, ended bool) {
	if l.term == nil || at.Seq == 0 || at.Site != l.me.Site {
		return Update{}, true
	}
	hasLeft, limit := l.HasLeft(at), searchedAtOnce
	if !hasLeft {
		if u, known := l.UpdateAt(at.Seq); known {
			return u, true
		}
		limit = 1
	}
	if s.urgent == nil || s.epoch != l.Epoch() {
		s.epoch, s.urgent, s.after = l.Epoch(), reading.NewUrgent(l.history.glances, l.term, l.keys.Books.Find), l.lastBefore(at)
	}
	s.urgent.Extend(l.history.urgent.Packets(), l.history.urgent.Newest)
	s.urgent.Begin(&s.walk, s.after, nil)
	s.walk.Seq = max(s.walk.Seq, s.walk.Unskipped)
	resume, _ := s.urgent.Read(&s.walk, limit, func(p packet.Packet, seq uint64, record packet.Record) {
		u := updateAt(Cursor{Site: l.me.Site, Term: p.Term, Seq: seq}, record)
		if s.after = seq; u.Cursor == at || hasLeft && (u.Origin == at || u.Name == s.Name) {
			order = u
		}
	})
	s.after = max(s.after, resume)
	return order, order.Urgent || !s.walk.Waits() || !hasLeft && s.after >= at.Seq
}

// lastBefore is an update that comes before the one of that place, wherever that is now. A branch is recovered by a term that has beaten it.
func (l *Ledger) lastBefore(at Cursor) (seq uint64) {
	if !l.HasLeft(at) {
		return at.Seq - 1
	}
	for term := range l.term.Line {
		if term.Term.After(at.Term) {
			seq = term.Before
		}
	}
	return seq
}

// OrdersIn lists those that end in accepted packet n, if the node can read that packet and them. No other ends from packet quiet on,
// unless it has passed over what is lost for now.
func (l *Ledger) OrdersIn(n uint64) (orders []Order, quiet uint64, read, hasPassedOver bool) {
	if l.term == nil || n >= l.history.urgent.Packets() {
		return nil, 0, false, false
	}
	p, err := packet.Parse(l.history.glances.Packet(n, nil))
	if err != nil {
		quiet, read = l.lostFrom(n)
		return nil, quiet, read, read
	}
	for seq, end := range p.Ends() {
		if !end.Urgent || end.Echo {
			continue
		}
		first := n
		if end.Continued {
			first -= min(n, p.Back)
		}
		record, lacking, whole := l.reading.Bodies.Update(func(n uint64) []byte { return l.history.glances.Packet(n, nil) }, n, p, end)
		if whole {
			orders = append(orders, Order{updateAt(Cursor{Site: l.me.Site, Term: p.Term, Seq: seq}, record), packet.BlockStart(first), n + 1})
		} else if _, hasPassedOver = l.lostFrom(lacking); !hasPassedOver {
			return nil, 0, false, false
		}
	}
	if !p.HasSkip() {
		return orders, 0, true, hasPassedOver
	}
	return orders, n - min(n, p.Skip), true, hasPassedOver
}

// lostFrom is the start of the hole that packet n is in, if nobody in reach can mend that.
func (l *Ledger) lostFrom(n uint64) (from uint64, lost bool) {
	from, to := l.history.glances.Absent(n)
	return from, from < to && l.history.glances.Lost(from, to)
}

// OrderAt is update seq, if that is urgent and the node holds its end.
func (l *Ledger) OrderAt(seq uint64) (_ Order, found bool) {
	if l.term != nil && seq > 0 {
		orders, _, _, _ := l.OrdersIn(l.history.urgent.Place(seq))
		for _, order := range orders {
			if order.Cursor.Seq == seq {
				return order, true
			}
		}
	}
	return Order{}, false
}

// OtherNames are those that update seq had on the other side of an earlier release's split. Only the post knows them.
func (l *Ledger) OtherNames(now time.Duration, seq uint64) (names []Name) {
	if l.post != nil && l.terms.Forced() > 0 {
		l.readAt(seq, func(_ packet.Packet, record packet.Record) { names = l.desk.OtherNames(now, record) })
	}
	return names
}

// Complete gives a bare number its site and term in the node's history.
func (l *Ledger) Complete(at Cursor) Cursor {
	if l.term == nil || !at.Term.IsZero() {
		return at
	}
	return l.cursorAt(at.Seq)
}

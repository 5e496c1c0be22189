package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"tidecast/internal/base/packet"
)

// These are for the roll call, which finds out who has an urgent update.

// Order is an accepted urgent update. One that is long, or partly missing, has no Body or Label.
type Order struct {
	Update
	// A node that holds the packets From up to To can read it.
	From, To uint64
	// Likeness is zero where the order has no Body.
	Likeness Likeness
}

// Likeness is the same for an update and its retry. Each side of a split may log one of those, at a first place of its own.
type Likeness [8]byte

func likenessOf(r packet.Record) Likeness {
	sum := sha256.New()
	sum.Write(binary.BigEndian.AppendUint64(r.Publisher[:], r.Counter))
	sum.Write(r.Body)
	return Likeness(sum.Sum(nil))
}

// LikenessAt reads all of an accepted update, however long. It is zero if the node cannot.
func (l *Ledger) LikenessAt(at Cursor) (likeness Likeness) {
	l.readAt(at.Seq, func(p packet.Packet, record packet.Record) {
		if p.Term == at.Term {
			likeness = likenessOf(record)
		}
	})
	return likeness
}

// FirstPlace names an update for good, also after it is recovered under another number.
func (u *Update) FirstPlace() packet.Origin {
	first := cmp.Or(u.Origin, u.Cursor)
	return packet.Origin{Term: first.Term, Seq: first.Seq}
}

// OnUrgent has note hear of each urgent update that is read here.
func (l *Ledger) OnUrgent(note func(Update, Likeness)) { l.noteUrgent = note }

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

// regainAtOnce is how many packets of one order Regain has fetched at a time.
const regainAtOnce = 8

// Regain is Holds for orders in packets that the node has shed. It has just those fetched which they need, and
// must be repeated while it says that some are coming.
func (l *Ledger) Regain(from, to uint64) (held, coming bool) {
	if l.term == nil || from >= min(to, l.log.Trimmed()) || to > l.reading.Packets {
		return false, false
	}
	g := l.history.glances
	lacking, held := l.lackOfOrdersIn(to - 1)
	if held || g.Has(lacking) {
		return held, false
	}
	g.Seek(lacking)
	for n := max(from, lacking-min(lacking, regainAtOnce-1)); n < lacking && lacking < to-1; n++ {
		if !g.Has(n) {
			g.Seek(n)
		}
	}
	first, end := g.Absent(lacking)
	return false, first == end
}

// lackOfOrdersIn is the next packet that the orders which end in packet n need, unless they are whole.
func (l *Ledger) lackOfOrdersIn(n uint64) (lacking uint64, whole bool) {
	lacking = n
	source := func(at uint64) []byte {
		raw := l.history.glances.Packet(at, nil)
		if raw == nil && lacking == n {
			lacking = at
		}
		return raw
	}
	p, err := packet.Parse(source(n))
	if err != nil {
		return n, false
	}
	for _, end := range p.Ends() {
		if !end.Urgent {
			continue
		}
		if _, _, whole := l.reading.Bodies.Update(source, n, p, end); !whole {
			return lacking, false
		}
	}
	return 0, true
}

// OrdersIn lists those that end in accepted packet n. No other ends from packet quiet on, which is 0 where the node cannot tell.
func (l *Ledger) OrdersIn(n uint64) (orders []Order, quiet uint64) {
	if l.term == nil || n >= l.history.urgent.Packets() {
		return nil, 0
	}
	p, err := packet.Parse(l.history.glances.Packet(n, nil))
	if err != nil {
		return nil, 0
	}
	for seq, end := range p.Ends() {
		if !end.Urgent {
			continue
		}
		record, whole := l.history.urgent.Glimpse(n, p, end)
		var likeness Likeness
		if whole {
			likeness = likenessOf(record)
		} else {
			record = end.Record
		}
		first := n
		if end.Continued {
			first -= min(n, p.Back)
		}
		orders = append(orders, Order{updateAt(Cursor{Site: l.me.Site, Term: p.Term, Seq: seq}, record), packet.BlockStart(first), n + 1, likeness})
	}
	if !p.HasSkip() {
		return orders, 0
	}
	return orders, n - min(n, p.Skip)
}

// OrderAt is update seq, if that is urgent and the node holds its end.
func (l *Ledger) OrderAt(seq uint64) (_ Order, found bool) {
	if l.term != nil && seq > 0 {
		orders, _ := l.OrdersIn(l.history.urgent.Place(seq))
		for _, order := range orders {
			if order.Cursor.Seq == seq {
				return order, true
			}
		}
	}
	return Order{}, false
}

// Complete gives a bare number its site and term in the node's history.
func (l *Ledger) Complete(at Cursor) Cursor {
	if l.term == nil || !at.Term.IsZero() {
		return at
	}
	return l.cursorAt(at.Seq)
}

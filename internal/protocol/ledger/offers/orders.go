package offers

import (
	"errors"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

const (
	// mostRecalled bounds the bytes of pastOrders, in which each counts as recallCost more than its own.
	mostRecalled, recallCost = 8 << 20, 128
	// The search reads recallStep packets at a time. It comes back to one that it cannot read after recallRetry.
	recallStep, recallRetry = 8, 100 * time.Millisecond
	// It goes on for recallLife after an offer last needed it.
	recallLife = 2 * time.Second
	// mostSpellings bounds the searches for a retry that may be spelt in another way.
	mostSpellings = 32
)

var errOrderUnread = retry{errors.New("the post is looking through its log for what this ends or answers")}

// Urgent is an accepted urgent update.
type Urgent struct {
	Name       packet.Name
	Label      packet.Label
	Superseded bool
}

// pastOrders knows whom the log's urgent updates were for, since the table has none that lacks a subject or has left the state.
// It hears of those that the term numbers, and goes back by the packets' skips for earlier ones when an offer needs that.
type pastOrders struct {
	byName map[packet.Name]packet.Members
	// bySubject has each one's latest order, and proofs has one of each sender's.
	bySubject map[string]packet.Members
	proofs    map[string]string
	// spellings has the ways in which each set of addressees has been typed, the latest last.
	spellings map[packet.Address][]packet.Address
	weight    int
	// It has all that end from packet from on.
	from        uint64
	wantedUntil time.Duration
}

func newPastOrders(from uint64) pastOrders {
	return pastOrders{byName: map[packet.Name]packet.Members{}, bySubject: map[string]packet.Members{}, proofs: map[string]string{},
		spellings: map[packet.Address][]packet.Address{}, from: from}
}

func (p *pastOrders) add(u Urgent, isLatest bool) {
	label, addressees := u.Label, addresseesOf(u.Label)
	p.byName[u.Name], p.weight = addressees, p.weight+recallCost+len(addressees)+len(label.Subject)
	if _, has := p.bySubject[label.Subject]; label.Subject != "" && !label.Removes && !u.Superseded && (isLatest || !has) {
		p.bySubject[label.Subject] = addressees
	}
	if meaning := site.MeaningOf(label.To); label.To != "" && !slices.Contains(p.spellings[meaning], label.To) {
		known := p.spellings[meaning]
		p.spellings[meaning], p.weight = append(known[max(len(known)+1-mostSpellings, 0):], label.To), p.weight+recallCost+2*len(label.To)
	}
	if label.Proof != "" && (isLatest || p.proofs[label.Sender] == "") {
		p.proofs[label.Sender] = label.Proof
	}
}

// Spellings lists the ways in which the orders that it knows of have named the same addressees. mayGrow says to ask again, since it is reading back for more.
func (d *Desk) Spellings(now time.Duration, to packet.Address) (known []packet.Address, mayGrow bool) {
	return slices.Clone(d.orders.spellings[site.MeaningOf(to)]),
		d.term != nil && d.node.Obstacle(now) == "" && d.orders.weight <= mostRecalled && d.awaitsOrders(now)
}

// addresseesOf is what an order's cancellation is to have for its own.
func addresseesOf(order packet.Label) packet.Members {
	if order.IsForUnknown() {
		return packet.Unknown
	}
	return order.For
}

// numberedUrgent hears of each that ends in packet n.
func (d *Desk) numberedUrgent(r packet.Record, n uint64) {
	if d.orders.weight > mostRecalled {
		d.orders = newPastOrders(n + 1)
	}
	label, _, _ := r.CutLabel()
	d.orders.add(Urgent{r.Name(r.Origin), label, r.Superseded}, true)
}

// recallOrders does a step of the search, and returns when the next is due.
func (d *Desk) recallOrders(now time.Duration) (due time.Duration) {
	p := &d.orders
	for range recallStep {
		if p.from == 0 || now >= p.wantedUntil || p.weight > mostRecalled {
			return control.Never
		}
		found, quiet, isRead := d.node.UrgentIn(p.from - 1)
		if !isRead {
			return now + recallRetry
		}
		for _, u := range slices.Backward(found) {
			p.add(u, false)
		}
		p.from = quiet
	}
	return now + time.Millisecond
}

// awaitsOrders is for an offer whose order has not been found. It has the search go on, and reports whether the offer is to wait for that.
func (d *Desk) awaitsOrders(now time.Duration) bool {
	if d.orders.from == 0 {
		return false
	}
	if now >= d.orders.wantedUntil {
		d.forOrders = wait{}
	}
	d.orders.wantedUntil = now + recallLife
	d.node.ReviewBy(now)
	return d.waits(now, &d.forOrders)
}

// addressEnd gives an urgent update that ends an order that order's addressees. One that ends nothing in the log is for everybody.
func (d *Desk) addressEnd(now time.Duration, label *packet.Label) error {
	var isFound bool
	if name, isEnding := packet.NameUnder(packet.EndedPrefix, label.Subject); isEnding && !label.Removes {
		label.For, isFound = d.orders.byName[name]
	} else if d.claims[orderOn+label.Subject] > 0 {
		return retry{errors.New("the order that this cancels is waiting")}
	} else if held, isSure := d.Subjects.Held(label.Subject); isSure && held != "" && !held.Removes() {
		order, _, _ := held.Record().CutLabel()
		label.For, isFound = addresseesOf(order), true
	} else {
		label.For, isFound = d.orders.bySubject[label.Subject]
		if label.For != "" && d.Subjects.IsLoading() { // a routine value for all may have followed that order
			label.For = packet.Unknown
		}
	}
	switch {
	case isFound:
	case d.awaitsOrders(now):
		return errOrderUnread
	case d.orders.from > 0 || d.history.HasHole() || d.node.AwaitsBranch(now):
		label.For = packet.Unknown
	}
	return nil
}

func endsAnOrder(label packet.Label) bool {
	return label.Removes || strings.HasPrefix(label.Subject, packet.EndedPrefix) && packet.IsCommand(label.Subject)
}

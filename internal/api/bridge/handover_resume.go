package bridge

import (
	"cmp"
	"slices"
	"time"
)

// A post that has a publisher's counter takes all those below it to be published, in its log or on a branch.
// So the offers of a series must reach it in their order, whichever runs make them.

func (o *Outbox) reach(accepted offer) {
	if accepted.Counter > 0 {
		o.reached[accepted.Publisher] = offer{Counter: max(accepted.Counter, o.reached[accepted.Publisher].Counter), At: time.Now()}
	}
}

// resumeOffers makes again the offers that other runs have made. A message goes as a new one unless the offer before
// its own is accepted or goes first.
func (o *Outbox) resumeOffers(inherited []*Message) {
	inherited = slices.DeleteFunc(slices.Clone(inherited), func(m *Message) bool { return m.bequest.offer.Counter == 0 })
	for _, m := range inherited {
		if m.Accepted {
			o.reach(m.bequest.offer)
		}
	}
	slices.SortFunc(inherited, func(a, b *Message) int { return cmp.Compare(a.bequest.offer.Counter, b.bequest.offer.Counter) })
	for _, m := range inherited {
		offer := m.bequest.offer
		last, reached := o.resumed[offer.Publisher], o.reached[offer.Publisher].Counter
		if !m.Accepted && (offer.Counter <= reached || offer.Counter == max(last, reached)+1) {
			o.resume(m, m.bequest.entry)
		}
	}
	if len(inherited) > 0 {
		o.queue.merge(time.Now(), nil)
	}
}

func (o *Outbox) resume(m *Message, e entry) {
	if m.Offer, m.tried = e.offer, true; e.offer.Ahead {
		m.Offer.Mark = e.link
	}
	m.Offer.At = time.Now()
	o.resumed[e.offer.Publisher] = max(o.resumed[e.offer.Publisher], e.offer.Counter)
	o.Touch(m)
}

// fillGaps is for a spool whose last write was cut short, and that has an offer without an earlier one of its series.
// That is put back in its place. If it cannot be, it is struck out, so that no successor makes it after the later one.
func (d *deliveries) fillGaps(h *handover) {
	o, saved, begun, filled := d.outbox, map[uint64]*Message{}, map[string]bool{}, false
	for _, m := range d.earlier {
		saved[m.Place] = m
	}
	for _, m := range o.queue.all() {
		begun[m.Offer.Publisher] = begun[m.Offer.Publisher] || m.released
	}
	for id, e := range h.found.entries {
		m, series := saved[id], e.offer.Publisher
		switch isSaved := m != nil && m.Delivery.Hash == e.hash; {
		case e.accepted || e.offer.Counter >= o.resumed[series] || e.offer.Counter <= o.reached[series].Counter:
		case isSaved && (m.IsOffered() || m.Accepted):
		case isSaved && !m.Withheld && !begun[series]:
			o.resume(m, e)
			filled = true
		default:
			e.offer = offer{}
			h.found.entries[id], h.changed[id/pageSize] = e, true
		}
	}
	if filled {
		o.queue.merge(time.Now(), nil)
		for _, l := range o.queue.lanes {
			given := slices.IndexFunc(l.offered, func(m *Message) bool { return !m.released })
			if given >= 0 {
				slices.SortStableFunc(l.offered[given:], func(a, b *Message) int { return cmp.Compare(a.Offer.Turn, b.Offer.Turn) })
			}
		}
	}
}

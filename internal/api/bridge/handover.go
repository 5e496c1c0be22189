package bridge

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// A reading has no name of its own, so nothing in the stream can show whether one that the broker sends again is published.
// But a post takes a publisher's counter only once, even across a split. So the broker is told each reading's offer before any post is,
// and whoever is sent the reading next makes the same offer. An offer of which the broker cannot be told carries a mark instead.

const (
	// pageSize is how many deliveries share one retained message.
	pageSize = 32
	// mostPages bounds those that go with one round trip, unless more must.
	mostPages = 128
	// mostSalts bounds the connections in a row that can end before they have been sent all their repeats.
	mostSalts = 8
	// reachedLife is how long a series that has ended is still told of. Another session's pages may lag that far behind.
	reachedLife = 2 * brokerSilence
)

// entry is what the broker is told of a delivery.
type entry struct {
	hash, link uint64
	offer      offer
	accepted   bool
	// confirming says that it may have been acknowledged, so that its packet id may since have gone to an equal reading.
	confirming bool
}

func (e entry) isWaiting() bool { return e.offer.Counter == 0 && !e.accepted }

// summary is what the broker is told of a session as a whole.
type summary struct {
	// By names the folder that wrote it.
	By uint64 `json:"by"`
	// Salts give the marks of deliveries that have no entry. Each connection has its own, since a broker that loses power uses ids again.
	Salts []uint64 `json:"salts"`
	// Place is that of a delivery which the broker has, or has last had. It tells which time round the packet ids are.
	Place uint64 `json:"place"`
	// Confirmed says that it no longer has that one.
	Confirmed bool `json:"confirmed,omitzero"`
	// Reached has each publisher's last counter that needs no more sending.
	Reached map[string]uint64 `json:"reached,omitzero"`
}

// legacy is what earlier connections have left with the broker.
type legacy struct {
	summary
	entries map[uint64]entry // by place, since mosquitto may have two deliveries with one id
}

// handover is one connection's account of its session, for whoever has that next. It belongs to the outbox's lock.
type handover struct {
	// found loses each entry as its delivery comes again, and the rest when no more will.
	found    legacy
	held     map[uint64]*Message
	changed  map[uint64]bool   // pages, and whether each must go before any more acknowledgements
	reached  map[string]uint64 // as last told
	by, salt uint64
	// place is the latest delivery's packet id, counted on past each time that the ids have come round.
	place uint64
	// written says that the broker lets it be written, paged that it takes packets as large as a page, and stalled that it has lately not answered.
	written, paged, stalled bool
	// leading says that every delivery so far may have been acknowledged before. No reading with a reused id comes that early.
	leading, repeating bool
	inherited          []*Message
	isPending          bool      // while the broker's copy needs what was found
	heardAt            time.Time // when it began, or last had a delivery
}

// bequest is what is known of a withheld message that another run may have offered.
type bequest struct {
	entry
	// links are the salted marks that it may have had, each of which fits no other delivery. plain is the one without a salt.
	links []uint64
	plain uint64
	at    time.Time
	// unsure says that only its place among the repeats can show whether an entry is its own.
	unsure bool
}

// beginHandover comes after reconnected, and before the connection's first message. by is zero if the broker must not be written to.
func (d *deliveries) beginHandover(found legacy, by uint64, paged, sessionKept bool) *handover {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.outbox.mu.Lock()
	defer d.outbox.mu.Unlock()
	h := &handover{found: found, held: map[uint64]*Message{}, changed: map[uint64]bool{}, by: by, place: found.Place, salt: rand.Uint64(), written: by != 0, paged: paged, leading: true, repeating: true, heardAt: time.Now()}
	if d.handover = h; !sessionKept {
		h.endRepeats()
		return h
	}
	for publisher, counter := range found.Reached {
		d.outbox.reach(offer{Publisher: publisher, Counter: counter})
	}
	for _, e := range found.entries {
		if d.outbox.lastTurn = max(d.outbox.lastTurn, e.offer.Turn); e.accepted {
			d.outbox.reach(e.offer)
		}
	}
	d.fillGaps(h)
	withdrawn := false
	for _, m := range d.earlier {
		m.handover = h
		e := found.entries[m.Place]
		if e.hash != m.Delivery.Hash {
			e = entry{}
		}
		// An offer of which the broker was never told gives way to the one that another bridge has made since.
		wasNeverSent := e == entry{} && paged && m.Salted && m.Offer.Mark == 0 && (m.Place > found.Place || m.Place == found.Place && !found.Confirmed)
		isAnother := e.offer.Publisher != m.Offer.Publisher && !e.isWaiting()
		if (isAnother || wasNeverSent) && found.By != 0 && found.By != by && m.IsOffered() && !m.Accepted && !m.released {
			d.outbox.series[m.Offer.Lane], m.Offer, m.tried, withdrawn = offer{}, offer{}, false, true
			d.outbox.Touch(m)
		}
		if m.Accepted || m.IsOffered() || m.Withheld {
			continue
		} else if e.confirming {
			d.inherit(m, entry{})
			m.bequest.unsure = true
		} else if !e.isWaiting() || found.By != 0 && found.By != by {
			d.inherit(m, e)
		}
	}
	if withdrawn {
		d.outbox.queue.merge(time.Now(), nil)
	}
	return h
}

func (d *deliveries) inherit(m *Message, e entry) {
	if m.bequest == nil {
		m.Withheld, m.bequest = true, &bequest{at: time.Now()}
		if d.inherited = append(d.inherited, m); d.handover != nil {
			d.handover.inherited = append(d.handover.inherited, m)
		}
	}
	b := m.bequest
	if b.entry, b.links = e, append(b.links, e.link); m.Salted {
		b.links = append(b.links, m.Link)
	} else if len(d.owed) < mqttWindow/2 { // further on, its id may be that of a reading which has just been acknowledged
		b.plain = m.Link
	}
	for i := 0; d.handover != nil && i < len(d.handover.found.Salts); i++ {
		b.links = append(b.links, saltedLink(d.handover.found.Salts[i], m.Place, m.Delivery.in(d.session)))
	}
}

// advance comes first for each delivery.
func (h *handover) advance(packetID uint16) {
	h.place += (uint64(packetID) + mqttWindow - h.place%mqttWindow) % mqttWindow
}

// saltedLink needs the place, since an id may go to an equal reading as soon as it is acknowledged.
func saltedLink(salt, place uint64, name delivery) uint64 {
	return linkOf(delivery{Hash: salt + place}, name)
}

// claim returns a repeat's entry, which is zero if it has none that holds.
func (h *handover) claim(name delivery) entry {
	e, found := h.found.entries[h.place]
	if found && e.hash != name.Hash || e.confirming && !h.leading {
		e, h.changed[h.place/pageSize] = entry{}, true
	}
	if h.leading && !e.confirming {
		h.leading = false
		h.forget(func(e entry) bool { return e.confirming })
	}
	delete(h.found.entries, h.place)
	return e
}

func (h *handover) forget(isStale func(entry) bool) {
	maps.DeleteFunc(h.found.entries, func(id uint64, e entry) bool {
		if isStale(e) {
			h.changed[id/pageSize] = true
		}
		return isStale(e)
	})
}

func (h *handover) endRepeats() {
	h.forget(func(entry) bool { return true })
	h.repeating = false
}

// hold leaves an entry as confirming, or those that follow it would no longer lead.
func (h *handover) hold(m *Message, session string, e entry) {
	if m.handover, m.confirming, m.handedOver = h, e.confirming, (offer{}); m.bequest != nil {
		m.bequest.unsure = false
	}
	m.Place = h.place
	h.held[m.Place], h.heardAt = m, time.Now()
	m.liveLink, m.hadEntry = saltedLink(h.salt, m.Place, m.Delivery.in(session)), e != entry{}
	h.touch(m)
}

func (h *handover) touch(m *Message) {
	if page := m.Place / pageSize; m.IsOffered() || m.Accepted || m.Disowned || m.confirming || m.hadEntry {
		h.changed[page] = h.changed[page] || m.confirming || m.Disowned
	}
}

// noteExpected lowers each series to the first of its offers that has yet to come again.
func (d *deliveries) noteExpected(first map[string]uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.outbox.mu.Lock()
	defer d.outbox.mu.Unlock()
	if d.handover == nil {
		return
	}
	for _, e := range d.handover.found.entries {
		if o := e.offer; !e.accepted && o.Counter > max(d.outbox.resumed[o.Publisher], d.outbox.reached[o.Publisher].Counter) {
			first[o.Publisher] = min(cmp.Or(first[o.Publisher], o.Counter), o.Counter)
		}
	}
}

// news is what the broker has yet to be told. It must have the pages first.
type news struct {
	pages   map[uint64]map[uint64]entry
	summary summary
	offers  map[*Message]offer
}

// news takes the changes. The first deliveries that are owed, so many, are about to be acknowledged.
func (d *deliveries) news(h *handover, confirming int) (n news) {
	d.mu.Lock()
	defer d.mu.Unlock()
	o := d.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, m := range d.owed[:confirming] {
		m.confirming = true
		o.reach(m.Offer)
		h.touch(m)
	}
	n = news{pages: map[uint64]map[uint64]entry{}, offers: map[*Message]offer{}, summary: summary{By: h.by, Place: h.place}}
	if len(d.owed) > 0 {
		n.summary.Place = d.owed[0].Place
	} else {
		n.summary.Confirmed = h.found.Confirmed || d.last != delivery{}
	}
	// A successor can make no offer that follows a gap in its series.
	for _, l := range o.queue.lanes {
		for i := 0; i < len(l.offered) && len(h.changed) > mostPages; i++ {
			if m := l.offered[i]; h.held[m.Place] == m && m.handedOver != m.Offer {
				h.changed[m.Place/pageSize] = true
			}
		}
	}
	for page, isDue := range h.changed {
		if !isDue && len(n.pages) >= mostPages {
			continue
		}
		delete(h.changed, page)
		n.pages[page] = h.page(page, n.offers)
		// An earlier release would acknowledge without a word here, and such a broker would give the ids to new readings at once.
		if d.reusesIDs || !h.paged {
			clear(n.pages[page])
		}
	}
	h.inherited = slices.DeleteFunc(h.inherited, func(m *Message) bool { return m.bequest == nil })
	h.isPending = h.repeating || len(h.inherited) > 0 || h.isPending && len(h.changed) > 0
	pending := h.isPending
	if pending {
		n.summary.Salts = slices.Clone(h.found.Salts[max(len(h.found.Salts)-mostSalts, 0):])
	}
	if len(n.pages) > 0 || len(h.held) > 0 || h.reached == nil {
		for publisher, counter := range o.queue.firstOffers() {
			o.reach(offer{Publisher: publisher, Counter: counter - 1})
		}
		h.reached = map[string]uint64{}
		for publisher, last := range o.reached {
			if time.Since(last.At) < reachedLife || pending && h.found.Reached[publisher] > 0 {
				h.reached[publisher] = last.Counter
			}
		}
	}
	n.summary.Salts, n.summary.Reached = append(n.summary.Salts, h.salt), h.reached
	return n
}

func (h *handover) page(page uint64, offers map[*Message]offer) map[uint64]entry {
	entries := map[uint64]entry{}
	for i := range uint64(pageSize) {
		id := page*pageSize + i
		switch m := h.held[id]; {
		case m == nil:
			if e, found := h.found.entries[id]; found {
				entries[id] = e
			}
		case m.Disowned:
			delete(h.held, id)
		case m.bequest != nil && m.bequest.hash == m.Delivery.Hash && !m.Accepted:
			entries[id] = m.bequest.entry
		default:
			e := entry{m.Delivery.Hash, 0, m.Offer, m.Accepted, m.confirming}
			if m.Salted || m.Offer.Ahead {
				e.link = m.mark()
			}
			if !e.isWaiting() || e.confirming {
				entries[id] = e
			}
			if !m.Accepted && m.handedOver != m.Offer {
				offers[m] = m.Offer
			}
		}
	}
	return entries
}

// noteHandedOver is for when the broker has shown that it has read the news.
func (o *Outbox) noteHandedOver(h *handover, n news) {
	o.mu.Lock()
	for m, offer := range n.offers {
		m.handedOver = offer
	}
	h.stalled = false
	o.mu.Unlock()
	if len(n.offers) > 0 {
		_ = o.Save() // which lets them go; it tells of a failure itself
	}
}

// stall lets the offers go without the broker.
func (o *Outbox) stall(h *handover) {
	o.mu.Lock()
	defer o.mu.Unlock()
	h.stalled = true
	Wake(o.work)
}

// mayRelease reports whether a successor could know of an offer. It marks one of which the broker cannot be told.
func (o *Outbox) mayRelease(m *Message) bool {
	if !m.isAtBroker() || m.handedOver == m.Offer {
		return true
	} else if h := m.handover; h != nil && h.written {
		if isHeld := h.held[m.Place] == m; isHeld && h.paged && !h.stalled {
			return false
		} else if !isHeld && time.Since(h.heardAt) < handoverPatience { // it may soon come again, and then has a mark that the broker knows
			Wake(o.work)
			return false
		}
	}
	if m.Salted && !m.tried && m.Offer.Mark == 0 {
		m.Offer.Ahead, m.Offer.Mark = true, cmp.Or(m.liveLink, m.Link) // whose salt the broker still has
		o.Touch(m)
	}
	return true
}

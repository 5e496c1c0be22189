package mqtt

import (
	"cmp"
	"maps"
	"slices"

	"tidecast/internal/api/bridge"
)

// inquiry reads, and so ends, what the last connection has left in subscriptions.
type inquiry struct {
	drawer drawer
	seal   uint64
	ended  []uint64 // under that seal
	broker func(names []uint64) []bool
	// isCutShort says that the connection has ended, so that the answers mean nothing.
	isCutShort bool
}

func (q *inquiry) ask(names []uint64) (existed []bool) {
	if !q.isCutShort {
		existed = q.broker(q.drawer.names(names))
	}
	if q.isCutShort = q.isCutShort || len(existed) < len(names); q.isCutShort {
		return make([]bool, len(names))
	}
	for i, name := range names {
		if existed[i] {
			q.ended = append(q.ended, name)
		}
	}
	return existed
}

// guess is an offer that a delivery may have had. With no signpost, it is that the reading is accepted.
type guess struct {
	message  *bridge.Message
	signpost *signpost
	counter  uint64
}

func (g guess) offer() (o bridge.Offer) {
	if g.signpost != nil {
		o = g.signpost.offer(g.counter)
	}
	if o.Ahead {
		o.Mark |= uint64(checkOf(g.message))
	}
	return o
}

// narrow keeps the guesses whose subscription the broker had. Some may share one, for which it can be asked only once.
func (q *inquiry) narrow(guesses []guess, name func(uint64, *bridge.Message, bridge.Offer) uint64) (right []guess) {
	var names []uint64
	sharing := map[uint64][]guess{}
	for _, g := range guesses {
		n := name(q.seal, g.message, g.offer())
		if others := sharing[n]; others == nil {
			names = append(names, n)
		} else if others[0].message != g.message { // a witness stands for one reading
			continue
		}
		sharing[n] = append(sharing[n], g)
	}
	for i, existed := range q.ask(names) {
		if existed {
			right = append(right, sharing[names[i]]...)
		}
	}
	return right
}

// offersOf gives what the witnesses say of some deliveries: an offer, or a zero one if it is accepted.
func (q *inquiry) offersOf(repeats []*bridge.Message) map[*bridge.Message]bridge.Offer {
	if !isWhole(q.seal) {
		return nil
	}
	signposts := q.readSignposts()
	var all, rough, exact []guess
	for _, m := range repeats {
		all = append(all, guess{message: m})
	}
	for _, g := range q.narrow(all, func(seal uint64, m *bridge.Message, _ bridge.Offer) uint64 { return nameOf(seal, m) }) {
		rough = append(rough, g)
		for _, s := range signposts {
			for counter := s.Counter; counter-s.Counter < signpostSpan; counter += clueSpan - counter%clueSpan {
				rough = append(rough, guess{g.message, s, counter})
			}
		}
	}
	for _, g := range q.narrow(rough, clueTo) {
		exact = append(exact, g)
		for g.counter++; g.signpost != nil && g.counter%clueSpan != 0; g.counter++ {
			exact = append(exact, g)
		}
	}
	told := map[*bridge.Message]bridge.Offer{}
	for _, g := range q.narrow(exact, witnessTo) {
		if _, has := told[g.message]; !has {
			told[g.message] = g.offer()
		}
	}
	return told
}

// findWitnessed gives the repeats the offers that they have had, and lists the orphans that are published.
func (d *deliveries) findWitnessed(seen sightings) (published []*bridge.Message, whole bool) {
	d.outbox.Lock()
	w := d.witnesses
	if d.outbox.Unlock(); w == nil {
		return nil, true
	}
	q := new(inquiry)
	if w.ask != nil {
		q = d.openCopy(w)
	}
	d.outbox.Lock()
	repeats := slices.Clone(d.owed[:d.repeats])
	d.outbox.Unlock()
	told := q.offersOf(repeats)
	if q.isCutShort {
		return nil, false
	}
	if published = d.goByWitnesses(q.seal, told, seen); w.ask != nil {
		d.replaceCopies(w, q)
	}
	return published, !q.isCutShort
}

// goByWitnesses takes in what was told under the seal that was found.
func (d *deliveries) goByWitnesses(found uint64, told map[*bridge.Message]bridge.Offer, seen sightings) (published []*bridge.Message) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	w := d.witnesses
	for _, m := range d.owed[:d.repeats] {
		// It may have gone with no witness, and its mark may be in another post's stream.
		mayBeElsewhere := !isWhole(found) && w.anew[m] == nil || isWhole(found) && !w.isOwn && (found^w.seal)&sealPost != 0
		if _, isTold := told[m]; !isTold && !m.Accepted && !m.IsOffered() && (mayBeElsewhere || seen.markOf(m, m.Body) != 0) {
			w.doubtful++
		}
	}
	for _, m := range d.orphans { // whose witnesses went with their acknowledgements
		if d.sessionKept && m.Link&cameAgain != 0 && !m.IsOffered() && seen.markOf(m, m.Body) != 0 {
			published = append(published, m)
		}
	}
	if !w.isOwn {
		d.distrustMemory(told, seen)
	}
	clear(w.anew)
	d.adopt(told)
	return unaccepted(published)
}

func (d *deliveries) mayBePublished(m *bridge.Message, seen sightings) bool {
	return m.Accepted || m.IsOffered() && (m.Link == 0 || seen.marks[m.Offer.Mark] || m.Offer.After+mqttWindow < d.outbox.Delivered())
}

// distrustMemory forgets what no witness bears out. Another bridge may have had the queue since, and acknowledged those readings,
// so that these are equal ones with the same ids. Or it has made later offers of their series, after which a post takes these for published.
func (d *deliveries) distrustMemory(told map[*bridge.Message]bridge.Offer, seen sightings) {
	w := d.witnesses
	offers := map[*bridge.Message]bridge.Offer{}
	for _, m := range d.earlier {
		if d.mayBePublished(m, seen) || w.ask != nil && m.IsOffered() {
			if w.unproven[m] = true; m.IsOffered() || m.Link != 0 { // or else it was left out
				w.doubtful++
			}
		}
	}
	for i, m := range d.owed[:d.repeats] {
		offer, isTold := told[m]
		fresh, mayRepeat := w.anew[m], d.mayBePublished(m, seen)
		switch {
		case fresh == nil || fresh.Accepted || isTold && (offer.Counter == 0 || isSameOffer(offer, m.Offer)):
			continue
		case m.Accepted:
			fresh.Delivery, fresh.Place, fresh.After, fresh.Withheld = m.Delivery, m.Place, d.outbox.Delivered(), true
			if m.Link != 0 || w.ask == nil {
				fresh.Link = d.linkOf(fresh)
			}
			w.unlinked[fresh] = w.unlinked[m]
			d.outbox.Disown(m)
			d.outbox.AddLocked(fresh)
			if d.owed[i] = fresh; isTold {
				told[fresh] = offer
				delete(told, m)
			}
		case w.ask == nil && mayRepeat:
			m.Link, offers[m] = d.witnessedLink(m), bridge.Offer{}
		case w.ask != nil && m.IsOffered():
			offers[m] = bridge.Offer{}
		}
		if mayRepeat && !isTold {
			w.doubtful++
		}
	}
	d.outbox.Rearrange(nil, offers)
}

// adopt goes by the witnesses where the folder knows no better, and puts them back under the new seal.
func (d *deliveries) adopt(told map[*bridge.Message]bridge.Offer) {
	var accepted []*bridge.Message
	offers := map[*bridge.Message]bridge.Offer{}
	maps.DeleteFunc(told, func(m *bridge.Message, _ bridge.Offer) bool { return !d.witnesses.canVouchFor(m) })
	witnessed := slices.DeleteFunc(slices.Clone(d.owed[:d.repeats]), func(m *bridge.Message) bool { _, isTold := told[m]; return !isTold })
	for _, m := range witnessed {
		if told[m].Counter == 0 {
			accepted = append(accepted, m)
		} else if !m.Accepted && (!m.IsOffered() || isSameOffer(told[m], m.Offer) && told[m].Ahead && !m.Offer.Ahead) {
			offers[m] = told[m]
		}
	}
	d.putInTurn(offers)
	d.outbox.Rearrange(accepted, offers)
	slices.SortStableFunc(witnessed, byTurn)
	for _, m := range witnessed {
		d.vouch(m)
	}
}

// putInTurn makes each series go in the order of its counters, and each topic in that of its deliveries. A witness gives only a
// lower limit of a turn, while the folder has some offers with their true ones.
func (d *deliveries) putInTurn(offers map[*bridge.Message]bridge.Offer) {
	var delivered []*line
	series := map[string]bool{}
	for _, m := range slices.Concat(d.orphans, d.owed, d.earlier) {
		if offer := cmp.Or(offers[m], m.Offer); !m.Accepted && offer.Counter > 0 {
			delivered, series[offer.Publisher] = append(delivered, &line{m, offer}), true
		}
	}
	counted := slices.SortedStableFunc(slices.Values(delivered), func(a, b *line) int { return cmp.Compare(a.offer.Counter, b.offer.Counter) })
	raise := func(lines []*line, key func(*line) string) {
		next := map[string]uint64{}
		for _, l := range lines {
			if l.offer.Turn < next[key(l)] {
				l.offer.Turn = next[key(l)]
				offers[l.Message] = l.offer
			}
			next[key(l)] = l.offer.Turn + 1
		}
	}
	for range series { // each round settles at least the earliest that is left
		raise(delivered, func(l *line) string { return l.Subject })
		raise(counted, func(l *line) string { return l.offer.Publisher })
	}
}

package mqtt

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tidecast"
	"tidecast/internal/api/bridge"
)

// searcher gives see the stream's updates after a place, while that returns true. It reports false if no post can yet give them all.
type searcher func(after tidecast.Cursor, see func(tidecast.Update) bool) bool

// resume finds out what other runs have done with the session's messages, and lets them go on. It reports false if that is not yet known.
func (d *deliveries) resume(search searcher) bool {
	d.outbox.Lock()
	ready, orphans, mayBeMarked := d.hasHeardEnough(), d.othersMayHave(d.orphans), d.repeats > 0
	since, delivered := d.found.Since, d.outbox.Delivered()
	if d.found.Format != notesFormat {
		since, mayBeMarked = delivered-min(delivered, mqttWindow), d.inherited || d.witnesses != nil && d.repeats+len(orphans) > 0
	}
	d.outbox.Unlock()
	if !ready {
		return false
	}
	marks, sighted := map[uint64]bool{}, newSightings(d.session)
	published, whole := d.findPublished(search, orphans)
	if !whole || mayBeMarked && !search(tidecast.Cursor{Seq: since}, func(u tidecast.Update) bool {
		body, mark := bridge.WithoutMark(u.Body)
		if marks[mark] = mark != 0; !u.Recovered && d.handover.room == 0 {
			sighted.add(mark, body)
		}
		return true
	}) {
		return false
	}
	witnessed, whole := d.findWitnessed(sighted)
	if !whole {
		return false
	}
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.marks = marks
	d.takeOn(slices.Concat(published, witnessed))
	return true
}

// hasHeardEnough waits for every offer that must be made again, since a post that has a publisher's
// counter takes all those below it to be published. Any that has not come by a lull has expired.
func (d *deliveries) hasHeardEnough() bool {
	if d.repeatsEnded || d.lulled {
		return true
	} else if d.repeats == 0 || d.witnesses != nil {
		return false
	}
	known := d.next
	if len(d.earlier) > 0 {
		known = max(known, d.earlier[len(d.earlier)-1].Place+1)
	}
	for place, e := range d.found.entries {
		if place >= known && !e.accepted {
			return false
		}
	}
	return true
}

func (d *deliveries) hasNoOrphansToSeek() bool {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	return d.hasHeardEnough() && len(d.othersMayHave(d.orphans)) == 0
}

func (d *deliveries) isPublished(m *bridge.Message) bool {
	return d.found.entryOf(m).accepted || d.marks != nil && d.marks[saltedLink(d.found.Salt, m)]
}

// takeOn brings the messages into line with the pages and the marks.
func (d *deliveries) takeOn(published []*bridge.Message) {
	offers := map[*bridge.Message]bridge.Offer{}
	// Beside another bridge's offers, one that is on no page was never sent, or has a mark that would have been found.
	repeats := unaccepted(slices.Concat(d.owed[:d.repeats], d.earlier))
	ownOffersStand := d.knowsAll() || !slices.ContainsFunc(repeats, func(m *bridge.Message) bool {
		e := d.found.entryOf(m)
		return e != entry{} && e.offer.Publisher != m.Offer.Publisher
	})
	for _, m := range repeats {
		told := d.found.entryOf(m).offer
		switch isSame := told.Publisher == m.Offer.Publisher && told.Counter == m.Offer.Counter; {
		case d.isPublished(m):
			published = append(published, m)
		case isSame && told.Mark == m.Offer.Mark, ownOffersStand && told.Counter == 0, d.knowsAll() && m.Offer.Ahead:
		default:
			offers[m] = told
		}
	}
	d.outbox.Rearrange(published, offers)
	d.letGo()
	d.withholdFar()
	if d.tellAll(); d.repeatsEnded {
		d.supersede()
	}
}

func (d *deliveries) letGo() {
	for _, m := range slices.Concat(d.orphans, d.owed, d.earlier) {
		m.Withheld = false
	}
	d.resumed = true
	d.disownOrphans()
	d.outbox.LookAgain()
}

// resumeAlone is for a broker that cannot be reached, and may never be again. What is saved here goes, with marks,
// unless the stream shows that another bridge has been at it. Only the broker can say how far that one came.
func (d *deliveries) resumeAlone(search searcher) {
	d.outbox.Lock()
	resumed, unsure := d.resumed, !d.knowsAll() && d.found.Format == notesFormat
	var saved []*bridge.Message
	if !resumed {
		saved = d.othersMayHave(slices.Concat(d.orphans, d.owed, d.earlier))
	}
	d.outbox.Unlock()
	if published, whole := d.findPublished(search, saved); resumed || !unsure && whole && len(published) == 0 {
		d.stall()
		d.outbox.Lock()
		defer d.outbox.Unlock()
		d.interrupted, d.isDeaf = false, true
		d.letGo()
	}
}

func unaccepted(list []*bridge.Message) []*bridge.Message {
	return slices.DeleteFunc(slices.Clone(list), func(m *bridge.Message) bool { return m.Accepted })
}

func (d *deliveries) othersMayHave(list []*bridge.Message) []*bridge.Message {
	if d.knowsAll() {
		return nil
	}
	return unaccepted(list)
}

// findPublished looks in the stream for messages of which the broker can no longer tell. Where the broker has gone on past one,
// any equal update will do. For the rest, each update stands for one, and none counts that may be an earlier one from here.
func (d *deliveries) findPublished(search searcher, saved []*bridge.Message) (found []*bridge.Message, whole bool) {
	if len(saved) == 0 {
		return nil, true
	}
	d.outbox.Lock()
	head, after, seen := d.found.Head, saved[0].After, d.outbox.Seen()
	if d.repeats > 0 && head > 0 {
		head = d.owed[0].Place
	}
	passed, rest := map[uint64][]*bridge.Message{}, map[uint64][]*bridge.Message{}
	for _, m := range saved {
		hash, wanted := xxhash.Sum64(m.Body), rest
		if m.Place < head && head-m.Place < placesInASession {
			wanted = passed
		}
		wanted[hash], after = append(wanted[hash], m), min(after, m.After)
	}
	d.outbox.Unlock()
	after = max(after, seen.Seq-min(seen.Seq, mqttWindow)) // earlier releases noted only that
	mayBeAnothers, owing := sinceLone(saved), map[uint64]int{}
	whole = search(tidecast.Cursor{Seq: after}, func(u tidecast.Update) bool {
		body, _ := bridge.WithoutMark(u.Body)
		switch hash := xxhash.Sum64(body); {
		case !mayBeAnothers(u):
		case len(passed[hash]) > 0:
			found = append(found, passed[hash]...)
			owing[hash], passed[hash] = len(passed[hash])-1, nil
		case owing[hash] > 0:
			owing[hash]--
		case len(rest[hash]) > 0 && u.Cursor.Compare(seen) > 0:
			found, rest[hash] = append(found, rest[hash][0]), rest[hash][1:]
		}
		return len(found) < len(saved)
	})
	return found, whole
}

package mqtt

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"tidecast"
	"tidecast/internal/api/bridge"
)

// placesInASession keeps the places of one session far from those of any other, since each begins at a random multiple of it.
const placesInASession = 1 << 32

// mostParked bounds the bytes that wait for a forgotten delivery's acknowledgement. More are taken, at the risk of repeats.
const mostParked = bridge.OutboxRoom / 4

// deliveries is a session's messages that the broker may send again, as it does after any break. It does no I/O, and belongs to the outbox's lock.
//
// A packet id and a payload do not tell a repeat from an equal reading, since an id is free once it is acknowledged.
// The order does: a broker sends all that it still has, in the first order, before anything new. So every delivery
// is remembered, even one that is left out, until the broker has shown that it has read the acknowledgement.
type deliveries struct {
	session string
	outbox  *bridge.Outbox
	folder  uint64 // names this bridge in a summary

	// owed came over this connection, in this order, in which MQTT wants them acknowledged.
	owed []*bridge.Message
	// earlier came over one that has ended, and follow owed if they come again.
	earlier []*bridge.Message
	// orphans are no longer with the broker. Until the session is resumed, nobody knows whether it lost them or another bridge published them.
	orphans []*bridge.Message
	// next is the least place that the next delivery can have.
	next uint64
	// reusesIDs says that the broker has been seen to go back to a packet id that was free, where most count on.
	reusesIDs bool
	// toldHead is the last summary's Head that the broker has shown that it has read.
	toldHead uint64
	sitting
}

// sitting is what is known of a session's latest connection.
type sitting struct {
	found       legacy
	handover    *handover
	witnesses   *witnesses // nil if the broker keeps notes
	sessionKept bool
	salt        uint64
	// since is where the post's stream was before the search for marks.
	since   tidecast.Cursor
	lastNew uint16 // the packet id of the latest delivery that was no repeat
	// repeats counts the deliveries that the broker had sent before, and inherited says that the first was unknown here.
	repeats   int
	inherited bool
	// lulled says that the broker has paused, and repeatsEnded that it has sent again all that it will.
	lulled, repeatsEnded bool
	// forked says that the broker may give other readings the places of some that it has lost.
	forked bool
	// resumed says that all which other runs have done is known, so that offers may be made.
	resumed bool
	// interrupted says that the connection has ended, perhaps by a successor's. Offers then wait until another has been tried.
	interrupted bool
	// isDeaf says that the broker is out of reach, or that there is no room to read up to its answer. Even an offer that can have no mark must then go.
	isDeaf     bool
	confirming int             // how many of owed are being acknowledged
	marks      map[uint64]bool // that were in the stream when it resumed
	// parked came behind a forgotten delivery. If that comes again it shifts their places, so they get none until it cannot.
	parked      []judged
	parkedBytes int
}

type judged struct {
	arrival *arrival
	message *bridge.Message
}

func newDeliveries(session string, o *bridge.Outbox, folder uint64, saved []*bridge.Message) *deliveries {
	d := &deliveries{session: session, outbox: o, folder: folder, earlier: saved}
	d.reconnected(legacy{}, 0, true)
	return d
}

// reconnected comes before a connection's first message, and returns the notes that the broker must have before it has a subscription.
func (d *deliveries) reconnected(found legacy, room int, sessionKept bool) []note {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.owed, d.earlier = nil, append(d.owed, d.earlier...)
	if found.By == ^d.folder && d.resumed {
		found.By = d.folder
	}
	d.sitting = sitting{found: found, sessionKept: sessionKept, handover: newHandover(found, room), salt: cmp.Or(found.Salt, rand.Uint64())}
	for _, m := range d.earlier {
		m.Withheld = true
	}
	if lost := d.toldHead - found.Head; sessionKept && found.Head < d.toldHead && lost < placesInASession {
		d.outbox.Count(int(lost), "the broker has gone back to an earlier save, so up to %d readings may come twice, and any that it took since then and had not sent are lost", lost)
	}
	if d.toldHead = 0; sessionKept {
		d.toldHead = found.Head
	}
	opening := found.summary
	d.handover.last.By = 0 // so that it is written
	if !d.knowsAll() {
		opening.By = ^d.folder
	}
	if !sessionKept {
		d.endRepeats()
		d.handover.dropFormer(math.MaxUint64)
		d.next, d.salt, d.found.entries = placesInASession*(2+rand.Uint64N(1<<28)), rand.Uint64(), nil
		opening.Head, opening.Salt, opening.Since = d.next, d.salt, d.outbox.Delivered()
		return d.handover.news(opening)
	}
	if len(d.earlier) > 0 {
		d.next = d.earlier[0].Place
	}
	for d.next = cmp.Or(found.Head, d.next, 1); len(d.earlier) > 0 && d.earlier[0].Place < found.Head && !d.earlier[0].Delivery.Lone; {
		d.lose(1)
	}
	if found.Format != notesFormat {
		return nil
	}
	opening.Marks = d.mustMark()
	return d.handover.news(opening)
}

func (d *deliveries) noteCursor(at tidecast.Cursor) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.since = at
}

// knowsAll reports that no other folder's bridge has had the session since this one's.
func (d *deliveries) knowsAll() bool { return d.found.By == d.folder }

// mustMark reports that another bridge may have marked the next delivery, on another side of a split.
func (d *deliveries) mustMark() bool {
	return !d.repeatsEnded && (!d.knowsAll() || d.found.Marks) && d.handover.room > 0
}

// lose notes that the broker does not have the first of earlier, so many.
func (d *deliveries) lose(count int) {
	if d.orphans, d.earlier = append(d.orphans, d.earlier[:count]...), d.earlier[count:]; d.resumed {
		d.disownOrphans()
	}
}

func (d *deliveries) disownOrphans() {
	for _, m := range d.orphans {
		if w := d.witnesses; w != nil {
			w.withdraw(m)
			m.Withheld = false
		}
		if m.IsOffered() { // perhaps by another bridge too, so it must stay as it is
			m.Link = 0
		}
	}
	d.outbox.Disown(d.orphans...)
	d.orphans = nil
}

func (d *deliveries) loseRest() {
	d.forked = d.forked || len(d.earlier) > 0 && d.earlier[len(d.earlier)-1].Place >= d.next
	d.lose(len(d.earlier))
}

func (d *deliveries) endRepeats() {
	if d.repeatsEnded {
		return
	}
	d.loseRest()
	if d.repeatsEnded = true; d.resumed {
		d.supersede()
	}
}

// take adds a message to the outbox, unless it has come before. One that is left out comes marked as accepted.
func (d *deliveries) take(a *arrival, m *bridge.Message) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	if len(d.owed) != 1 || !d.owed[0].Disowned {
		d.place(a, m)
	} else if d.parked, d.parkedBytes = append(d.parked, judged{a, m}), d.parkedBytes+len(a.payload)+len(m.Body); d.parkedBytes > mostParked {
		d.unpark()
	}
}

func (d *deliveries) unpark() {
	for _, p := range d.parked {
		d.place(p.arrival, p.message)
	}
	d.parked, d.parkedBytes = nil, 0
}

func (d *deliveries) place(a *arrival, m *bridge.Message) {
	name := bridge.Delivery{Session: d.session, PacketID: a.packetID, Hash: a.hash, QoS: a.qos}
	skipped := (uint64(a.packetID) + mqttWindow - d.next%mqttWindow) % mqttWindow
	d.next += skipped
	var known *bridge.Message
	if a.again && !d.repeatsEnded && !d.hasGoneBack(name) {
		if known = d.recall(name); d.witnesses != nil && d.witnesses.unproven[known] {
			if d.orphans, known = append(d.orphans, known), nil; d.resumed {
				d.disownOrphans()
			}
		}
		d.inherited, d.repeats = d.inherited || known == nil && d.repeats == 0, d.repeats+1
	} else {
		d.reusesIDs, d.lastNew = d.reusesIDs || a.packetID <= d.lastNew && d.lastNew < mqttWindow/2, a.packetID
		d.endRepeats()
	}
	lasts := !a.expires && !m.Accepted
	if known != nil {
		if d.witnesses != nil && !d.resumed {
			d.witnesses.anew[known] = m
		}
		m, known.Place = known, d.next
	} else {
		m.Delivery, m.Place, m.After, m.Withheld = name, d.next, d.outbox.Delivered(), !d.resumed || d.isFar(len(d.owed))
		if !d.repeatsEnded {
			m.Accepted, m.After = m.Accepted || d.isPublished(m), min(m.After, d.found.publishedAfter(m))
			if hasLastID := skipped == mqttWindow-1; hasLastID && d.repeats == 1 && !m.Accepted && d.found.Head > 0 && d.found.entryOf(m) == (entry{}) {
				d.outbox.Count(1, "a reading on %.100q may be a repeat: it has the packet id of the one that was being confirmed when the connection broke", m.Subject)
			}
		}
		if d.witnesses == nil || d.witnesses.ask == nil || !a.expires { // a witness would outlast it
			m.Link = d.linkOf(m)
		}
		d.outbox.AddLocked(m)
	}
	if d.mustMark() {
		m.Heard = cmp.Or(m.Heard, d.since)
	}
	if d.witnesses != nil && lasts && m.Link == 0 {
		d.witnesses.unlinked[m] = true
	}
	if d.resumed && !d.repeatsEnded && m.Accepted {
		d.handover.tell(m)
	}
	d.owed, d.next = append(d.owed, m), d.next+1
}

// hasGoneBack reports a broker that has given the next packet id to another reading, as it does after a power cut.
func (d *deliveries) hasGoneBack(name bridge.Delivery) bool {
	return d.knowsAll() && len(d.earlier) > 0 && d.earlier[0].Delivery.PacketID == name.PacketID && d.earlier[0].Delivery.Hash != name.Hash
}

// recall returns nil for a message that is not among the rest of those that came before. A broker leaves out any that has expired.
func (d *deliveries) recall(name bridge.Delivery) (m *bridge.Message) {
	at := slices.IndexFunc(d.earlier, func(m *bridge.Message) bool {
		isInPlace := m.Place == d.next || m.Delivery.Lone || d.found.Format != notesFormat
		return isInPlace && m.Delivery.PacketID == name.PacketID && m.Delivery.Hash == name.Hash && !m.Disowned
	})
	switch isLone := len(d.earlier) > 0 && d.earlier[0].Delivery.Lone; {
	case at >= 0 && isLone:
		m = d.earlier[at]
		d.earlier = slices.Delete(d.earlier, at, at+1)
	case at >= 0:
		d.lose(at)
		m, d.earlier = d.earlier[0], d.earlier[1:]
	case !isLone:
		d.loseRest()
	}
	return m
}

// load is what a connection has yet to acknowledge.
type load struct {
	count, confirming, parked     int
	head, next                    uint64
	resumed, repeatsEnded, isDeaf bool
}

func (d *deliveries) load() load {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	return load{len(d.owed) + len(d.parked), d.confirming, len(d.parked), d.head(), d.next, d.resumed, d.repeatsEnded, d.isDeaf}
}

// noteLull is for a broker that has sent nothing for a while. If it is owed nothing, it has nothing more.
func (d *deliveries) noteLull(isEmpty bool) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	if d.lulled = true; isEmpty {
		d.endRepeats()
	}
}

func (d *deliveries) noteFull() {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	d.lulled, d.isDeaf = true, true
}

package mqtt

import (
	"cmp"
	"io"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
)

// delivery is a message that the broker may send again.
type delivery struct {
	id  uint16
	qos byte
	// size is that of its payload.
	size int
	// message is its record. It is nil for one that is left out, as it would be again. latest is that, or a marked copy that has been added since.
	message, latest *bridge.Message
	// early lets it be confirmed once it is saved, if it is in the way, and isConfirmed says that it may have been.
	early, isConfirmed bool
	// isInDoubt says that a connection has passed without it. If the broker had lost its state by then, it may have sent
	// an equal reading under the same id into that connection, and would now call that a repeat.
	isInDoubt bool
}

// queue tells the deliveries that a broker sends again from new ones, and confirms each once it is safe. It does no I/O.
//
// MQTT readings have no names, so each is saved with its packet id and hash, and remembered until the broker has shown that it
// has read the confirmation. A delivery is left out only where it must be a remembered one. Where it merely may be, it is published, marked.
type queue struct {
	name   string
	outbox *bridge.Outbox
	// The deliveries that are remembered are those of earlier connections, then those that are being confirmed, and then the rest.
	earlier, confirming, owed []*delivery
	// known is what has been seen of the deliveries as a whole, and bookmark its saved copy. With none, nothing is certain.
	known    bridge.Delivery
	bookmark *bridge.Message
	// savedID is the packet id of the last one that this run has saved.
	savedID uint16
	// sightings have what each packet id has last brought.
	sightings map[uint16]sighting
	connection
}

// connection is what a queue knows of its present one.
type connection struct {
	*requester
	out   []io.WriterTo
	asked map[uint16]string // the filters of unanswered requests
	pings []ping
	// isLocal says that the broker is on this machine, so a reading may be left to the spool.
	isLocal bool
	// owedBytes is the size of the deliveries that are owed.
	owedBytes int
	// current are the identifiers that it has subscribed with, and proofs those whose copies show that it is drained.
	current, proofs map[int]bool
	// isDrained says that the broker has sent all that it queued before watchForDrain, and isIdle that it then had nothing more.
	watching, isDrained, isIdle bool
	arrivals                    int
	numbering
	// repeatsEnded says that the broker has sent again all that it will, and hasFreedIDs that it has read a confirmation.
	repeatsEnded, hasFreedIDs bool
	// stray is the last copy that came by another folder's filter. The plan's own copy of that reading may come next.
	stray *arrival
	// isLost says that the broker has dropped a session that it had.
	isLost bool
	// hasResumed says that it has shown where it begins with those.
	hasResumed bool
	// pausedAt is when the bridge stood still, until the broker has answered a later ping. What is read meanwhile may have lain in the socket since.
	pausedAt time.Time
	// hasNewFilters says that the broker may send it the messages that it retains.
	hasNewFilters  bool
	mustSave, ends bool
}

// ping is one that has not been answered. Its answer shows that the broker has read all that went before.
type ping struct {
	confirms []*delivery
	// arrivals is their count when it was sent, if it is to find out whether the queue is idle. Otherwise it is -1.
	arrivals     int
	followsPause bool
}

// newQueue takes the saved messages in their order.
func newQueue(name string, o *bridge.Outbox, saved []*bridge.Message) *queue {
	q := &queue{name: name, outbox: o, known: bridge.Delivery{Session: name}, sightings: map[uint16]sighting{}}
	for _, m := range keeping(saved, func(m *bridge.Message) bool { return m.IsAtBroker() && m.Delivery.Session == name }) {
		if !isBookmark(m) {
			q.owed = append(q.owed, &delivery{id: m.Delivery.PacketID, qos: m.Delivery.QoS, message: m, latest: m})
		} else {
			q.dropBookmark()
			q.bookmark, q.known = m, m.Delivery
		}
	}
	for _, d := range q.owed {
		if d.isConfirmed, d.isInDoubt = q.known.Early || d.message.Accepted, q.known.InDoubt || q.bookmark == nil; q.bookmark == nil {
			q.known.PacketID = d.id
		}
	}
	if q.known.LostUpTo != 0 {
		q.known.Doubted, q.known.LostUpTo = untilDrained, 0
	}
	return q
}

// prepare comes before each attempt to connect, and the bookmark must be moved between the two.
func (q *queue) prepare(wasLent bool) {
	for _, d := range q.earlier {
		d.isInDoubt = true
	}
	for _, d := range slices.Concat(q.confirming, q.owed) {
		d.isInDoubt = d.isInDoubt || wasLent // and so there have been connections since
	}
	q.earlier = keeping(slices.Concat(q.confirming, q.owed, q.earlier), func(d *delivery) bool { return d.message != nil })
	q.confirming, q.owed, q.connection = nil, nil, connection{asked: map[uint16]string{}, current: map[int]bool{}}
}

func (q *queue) connected(r *requester, isLocal bool) {
	if q.requester, q.isLocal, q.known.Early = r, isLocal, false; !r.SessionPresent {
		q.endRepeats()
		q.known.PacketID, q.known.Span, q.known.Skips, q.known.Doubted = 0, 1, 0, 0
		clear(q.sightings)
	} else if q.known.Reuses { // so its ids show nothing
		q.known.Doubted = untilDrained
	}
}

func (q *queue) endRepeats() {
	q.forget(q.earlier...)
	q.earlier, q.repeatsEnded, q.known.IsWhole = nil, true, true
}

func (q *queue) forgetAll() {
	q.forget(slices.Concat(q.earlier, q.confirming, q.owed)...)
	q.dropBookmark()
}

func (q *queue) forget(list ...*delivery) {
	for _, d := range list {
		if d.message != nil {
			q.outbox.Disown(d.message)
		}
	}
}

// recall returns the remembered delivery that this one must be, or else may be. isKept says that it would have been remembered.
func (q *queue) recall(a *arrival, isKept bool) (_ *delivery, isCertain bool) {
	q.isDrained = q.isDrained || slices.ContainsFunc(a.ids, func(id int) bool { return q.proofs[id] })
	if !a.again {
		q.endRepeats()
	}
	at := q.find(a, isKept)
	if at < 0 {
		return nil, false
	}
	d := q.earlier[at]
	q.forget(q.earlier[:at]...) // a broker sends them again in their first order
	q.earlier = q.earlier[at+1:]
	// At QoS 1 an id is free once it is confirmed, and only a broker that counts is sure not to have used it again.
	isCertain = !d.isInDoubt && (d.qos == 2 || !d.isConfirmed || q.known.Counts)
	d.isInDoubt = false
	return d, isCertain
}

// find gives a delivery's place among the earlier ones, or -1. mosquitto 2.0.11 keeps to no window, so a packet id may come round
// while it is remembered. Only the place at which the broker has resumed then tells one round from another.
func (q *queue) find(a *arrival, isKept bool) int {
	isIt := func(d *delivery) bool { return d.id == a.packetID && d.message.Delivery.Hash == a.hash }
	at, last := slices.IndexFunc(q.earlier, isIt), len(q.earlier)-1
	if last < 0 || !isKept && at < 0 {
		return at
	} else if !q.hasResumed {
		// It may be any that follows only confirmed ones, or the one that follows them all. The latest loses nothing, but may repeat the others.
		for i := max(at, 0); at >= 0 && i <= last && q.earlier[i].isConfirmed; i++ {
			if i < last && isIt(q.earlier[i+1]) {
				at, q.known.IsWhole = i+1, false
			} else if i == last && last-at >= packetIDs/2 && isAfter(a.packetID, q.earlier[last].id) && q.known.Counts {
				at, q.known.IsWhole = -1, false
			}
		}
	}
	if q.hasResumed = true; at < 0 && q.known.Counts && isAfter(a.packetID, q.earlier[last].id) { // so the broker is past them all
		q.forget(q.earlier...)
		q.earlier = nil
	}
	return at
}

func (q *queue) watchForDrain(proofs []meaning) {
	q.watching, q.isDrained, q.proofs = true, false, map[int]bool{}
	for i := range q.pings {
		q.pings[i].arrivals = -1
	}
	for _, m := range proofs {
		q.proofs[m.ID] = m.Queue == q.name
	}
}

func (q *queue) notePause(since time.Time) {
	q.pausedAt = cmp.Or(q.pausedAt, since)
	for i := range q.pings {
		q.pings[i].followsPause = false
	}
}

func (q *queue) dropBookmark() {
	if q.bookmark != nil {
		q.outbox.Disown(q.bookmark)
	}
	q.bookmark = nil
}

// moveBookmark returns the one that it replaces, which must stand until the new one is saved.
func (q *queue) moveBookmark() (replaced *bridge.Message) {
	if q.known.InDoubt = len(q.earlier) > 0; q.ends || q.bookmark != nil && q.bookmark.Delivery == q.known {
		return nil
	}
	replaced, q.bookmark, q.mustSave = q.bookmark, newBookmark(q.known), true
	q.outbox.AddLocked(q.bookmark)
	return replaced
}

func isBookmark(m *bridge.Message) bool { return m.IsAtBroker() && m.Delivery.QoS == 0 }

func newBookmark(known bridge.Delivery) *bridge.Message {
	m := &bridge.Message{Delivery: known}
	m.Accepted = true
	return m
}

// backlog is an amount of deliveries.
type backlog struct{ count, bytes int }

// fullBacklog leaves the broker's window room for two batches.
var fullBacklog = backlog{window - 2*batch, 64 << 20}

// ready counts the deliveries that the next save makes safe to confirm, if it succeeds or does not. MQTT wants them confirmed in order.
//
// The broker keeps its copy until the mesh has the reading. But once its window is full, new readings are only in its memory.
// And one that a later reading has passed would keep that unconfirmed too. So on this machine, those are left to the spool. See journal/when-a-reading-is-confirmed.md.
func (q *queue) ready(isSaved bool, most backlog) int {
	rest, passed := backlog{len(q.owed), q.owedBytes}, 0
	for i := len(q.owed) - 1; i > 0 && passed == 0 && isSaved && q.isLocal; i-- {
		if m := q.owed[i].latest; m != nil && m.Accepted {
			passed = i
		}
	}
	for i, d := range q.owed {
		isInTheWay := i < passed || rest.count > most.count || rest.bytes > most.bytes
		if d.latest != nil && !d.latest.Accepted && (!d.early || !isSaved || !isInTheWay) {
			return i
		}
		rest = backlog{rest.count - 1, rest.bytes - d.size}
	}
	return len(q.owed)
}

// answer gives what is to be sent, with so many confirmations.
func (q *queue) answer(count int, mustPing bool) (out []io.WriterTo) {
	if out, q.out = q.out, nil; q.ends {
		return out
	}
	confirms := q.owed[:count:count]
	for _, d := range confirms {
		if d.isConfirmed, q.owedBytes = true, q.owedBytes-d.size; d.qos == 1 {
			out = append(out, &packets.Puback{PacketID: d.id, Properties: new(packets.Properties)})
		} else {
			out = append(out, &packets.Pubrec{PacketID: d.id, Properties: new(packets.Properties)})
		}
	}
	q.confirming, q.owed = append(q.confirming, confirms...), q.owed[count:]
	switch isQuiet := len(out)+len(q.pings)+len(q.owed)+len(q.confirming) == 0; {
	case isQuiet && (!q.repeatsEnded || q.watching || q.known.Doubted > 0):
		q.pings = append(q.pings, ping{nil, q.arrivals, !q.pausedAt.IsZero()})
	case count > 0 || mustPing:
		q.pings = append(q.pings, ping{confirms, -1, !q.pausedAt.IsZero()})
	default:
		return out
	}
	return append(out, &packets.Pingreq{})
}

func (q *queue) pingAnswered() {
	if len(q.pings) == 0 {
		return
	}
	p := q.pings[0]
	q.forget(p.confirms...)
	q.pings, q.confirming, q.hasFreedIDs = q.pings[1:], q.confirming[len(p.confirms):], q.hasFreedIDs || len(p.confirms) > 0
	if p.followsPause {
		q.pausedAt = time.Time{}
	}
	if p.arrivals == q.arrivals {
		q.endRepeats()
		q.endDoubt()
		q.isDrained, q.isIdle, q.watching = q.isDrained || q.watching, q.isIdle || q.watching, false
	}
}

// released forgets a delivery at QoS 2. The broker may use its id again only once that is saved.
func (q *queue) released(id uint16) {
	isIt := func(d *delivery) bool { return d.id == id && d.qos == 2 }
	q.arrivals++ // it has held a place in the broker's window, so more may follow
	if at := slices.IndexFunc(q.confirming, func(d *delivery) bool { return isIt(d) && d.message != nil }); at >= 0 {
		q.forget(q.confirming[at])
		q.confirming[at].message = nil
	} else if at := slices.IndexFunc(q.earlier, isIt); at >= 0 {
		q.forget(q.earlier[at])
		q.earlier = slices.Delete(q.earlier, at, at+1)
	}
	q.out, q.mustSave = append(q.out, &packets.Pubcomp{PacketID: id, Properties: new(packets.Properties)}), true
}

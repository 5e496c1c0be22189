package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
)

// A broker that lets a bridge write nothing still keeps its subscriptions, and says whether one existed when it is ended.
// So there an offer goes only once the broker has its witness: a subscription that is named after the delivery and the whole offer,
// and that ends just before the acknowledgement. Whoever is sent the reading next finds that, and makes the same offer, as it would from a page.
// Subscriptions cannot be listed, so others are clues to the name. A wrong clue can only hide a witness.

// witnessIDs begins the packet ids of their requests, whose answers are kept apart from all others.
const witnessIDs = 1 << 15

// mostWitnessed bounds a lane's offers that are on their way, since mosquitto searches all of a client's subscriptions for each request.
const mostWitnessed = 512

// witnesses is one connection's. It belongs to the outbox's lock.
type witnesses struct {
	// ask ends some, and says which the broker had. It gives nil if the connection ends first, and is nil if the broker refuses them.
	ask func(marks []uint64) []bool
	// tell makes some, ahead of whatever is asked next.
	tell      func(marks []uint64)
	of        map[*bridge.Message]witness
	signposts [signpostCount]*signpost
	// The next errand's.
	stale, fresh, spent []uint64
	// The first also makes the second copy of what was found, and ends what is left of the old one.
	second, leftOver []uint64
	onTheirWay       [bridge.LaneCount]int
	// nextTurn lies beyond those of the offers that have had a witness.
	nextTurn [bridge.LaneCount]uint64
	// anew has what each message that was recalled would be as a new reading, until the queue is resumed.
	anew map[*bridge.Message]*bridge.Message
	// unproven had not come again when the queue was resumed. What looks like one of them may be a new reading.
	unproven map[*bridge.Message]bool
	// unlinked can have a witness but no mark.
	unlinked map[*bridge.Message]bool
	// doubtful counts the readings that are published for want of proof, though an equal one with their packet id has been.
	doubtful int
	// post names the post and its term.
	post, seal uint64
	// isOwn says that a seal which was found is this folder's, so that its memory's need not wait for the witnesses to be read.
	isOwn, isSealed bool
}

// witness has no offer and no signpost once its reading is accepted.
type witness struct {
	telling
	signpost *signpost
}

// clueSpan is how many counters share a clue.
const clueSpan = 32

// nameOf gives a subscription that is about a delivery. With no more than that, it is the clue that the delivery has a witness.
func nameOf(seal uint64, m *bridge.Message, about ...uint64) uint64 {
	return hashOf(append([]uint64{seal, m.Delivery.Hash}, about...)...)<<16 | uint64(m.Delivery.PacketID)
}

// clueTo narrows down an offer's counter. A zero offer says that the reading is accepted.
func clueTo(seal uint64, m *bridge.Message, o bridge.Offer) uint64 {
	return nameOf(seal, m, seriesOf(o), o.Counter/clueSpan)
}

func witnessTo(seal uint64, m *bridge.Message, o bridge.Offer) uint64 {
	return nameOf(seal, m, seriesOf(o), o.Counter/clueSpan, o.Counter)
}

func seriesOf(o bridge.Offer) uint64 {
	return hashOf(xxhash.Sum64String(o.Publisher), uint64(o.Lane), o.Mark>>32)
}

// cameAgain is set in the link of a delivery that another bridge may have published before this one had it.
const cameAgain = 1 << 63

// witnessedLink ends in what a successor knows of the delivery. With no witnesses the rest is random, so that a folder can find its own offer.
func (d *deliveries) witnessedLink(m *bridge.Message) uint64 {
	link := 1<<32 | uint64(checkOf(m))
	if d.witnesses.ask == nil {
		link |= uint64(rand.Uint32()>>1) << 32
	}
	if !d.repeatsEnded {
		link |= cameAgain
	}
	return link
}

// isWitnessedMark is true of one that an equal reading may have too.
func isWitnessedMark(mark uint64) bool { return mark&^cameAgain>>32 == 1 }

func checkOf(m *bridge.Message) uint32 {
	return uint32(tagOf(m.Delivery.Session))<<16 | uint32(m.Delivery.PacketID)
}

func tagOf(queue string) uint16 { return uint16(xxhash.Sum64String(queue)) }

// sightings are one queue's marks in the stream.
type sightings struct {
	tag    uint16
	marks  map[uint64]bool
	latest map[[2]uint64]uint64 // the mark, by its check and the hash of its update
}

func newSightings(queue string) sightings {
	return sightings{tagOf(queue), map[uint64]bool{}, map[[2]uint64]uint64{}}
}

func (s sightings) add(mark uint64, body []byte) {
	if mark != 0 && uint16(mark>>16) == s.tag {
		s.marks[mark], s.latest[[2]uint64{uint64(uint32(mark)), xxhash.Sum64(body)}] = true, mark
	}
}

func (s sightings) markOf(m *bridge.Message, body []byte) uint64 {
	return s.latest[[2]uint64{uint64(checkOf(m)), xxhash.Sum64(body)}]
}

func (d *deliveries) useWitnesses(post uint64, ask func([]uint64) []bool, tell func([]uint64)) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	// A spool has a renewed reading last.
	if slices.SortStableFunc(d.earlier, func(a, b *bridge.Message) int { return cmp.Compare(a.Place, b.Place) }); len(d.earlier) > 0 {
		d.next = d.earlier[0].Place
	}
	d.witnesses = &witnesses{
		post: post, ask: ask, tell: tell, of: map[*bridge.Message]witness{}, anew: map[*bridge.Message]*bridge.Message{},
		unproven: map[*bridge.Message]bool{}, unlinked: map[*bridge.Message]bool{},
	}
}

// vouch asks for the witness of what has now become of a message. It reports false if there is no room for that yet.
func (d *deliveries) vouch(m *bridge.Message) bool {
	w, next := d.witnesses, witness{telling: telling{round: d.handover.round + 1}}
	if !m.Accepted {
		next.offer = m.Offer
	}
	last, had := w.of[m]
	if had && isSameOffer(last.offer, next.offer) {
		return true
	} else if !m.Accepted {
		if !had && w.onTheirWay[m.Offer.Lane] >= mostWitnessed && !w.holdsUpOthers(m) {
			return false
		} else if next.signpost = w.signpostTo(m.Offer); next.signpost == nil {
			w.withdraw(m) // which may free one
			return false
		}
		w.onTheirWay[m.Offer.Lane]++
		w.nextTurn[m.Offer.Lane] = max(w.nextTurn[m.Offer.Lane], m.Offer.Turn+1)
	}
	if had {
		w.spent = append(w.spent, witnessTo(w.seal, m, last.offer), clueTo(w.seal, m, last.offer))
	} else {
		w.fresh = append(w.fresh, nameOf(w.seal, m))
	}
	w.of[m], w.fresh = next, append(w.fresh, clueTo(w.seal, m, next.offer), witnessTo(w.seal, m, next.offer))
	return true
}

// holdsUpOthers reports an offer that must not wait for room, since that may be held by those behind it.
func (w *witnesses) holdsUpOthers(m *bridge.Message) bool {
	return m.Offer.Turn < w.nextTurn[m.Offer.Lane]
}

func isSameOffer(a, b bridge.Offer) bool { return a.Publisher == b.Publisher && a.Counter == b.Counter }

// canVouchFor is false for a reading that is left out, and for one that expires, which its witness would outlast.
func (w *witnesses) canVouchFor(m *bridge.Message) bool {
	return w.ask != nil && (m.Link != 0 || w.unlinked[m])
}

// mayGo marks an offer, and reports whether the broker has its witness or it can have none.
func (d *deliveries) mayGo(m *bridge.Message) bool {
	w := d.witnesses
	if d.outbox.MarkOffer(m); !w.canVouchFor(m) || w.unproven[m] {
		return true
	} else if !d.vouch(m) {
		return w.holdsUpOthers(m)
	}
	return w.of[m].round <= d.handover.confirmed
}

// end gives the subscriptions that a message had.
func (w *witnesses) end(m *bridge.Message) (proof, clues []uint64) {
	last, had := w.of[m]
	delete(w.unlinked, m)
	if delete(w.of, m); !had {
		return nil, nil
	}
	return []uint64{witnessTo(w.seal, m, last.offer)}, []uint64{clueTo(w.seal, m, last.offer), nameOf(w.seal, m)}
}

// withdraw is for a witness that no acknowledgement will end.
func (w *witnesses) withdraw(m *bridge.Message) {
	if proof, clues := w.end(m); proof != nil {
		names := slices.Concat(proof, clues)
		w.stale, names = append(w.stale, names...), inBothCopies(names)
		isStale := func(name uint64) bool { return slices.Contains(names, name) }
		w.fresh, w.second = slices.DeleteFunc(w.fresh, isStale), slices.DeleteFunc(w.second, isStale)
	}
}

// addWitnesses completes an errand that has its acknowledgements.
func (d *deliveries) addWitnesses(e *errand) {
	w := d.witnesses
	for _, m := range d.owed[:len(e.acks)] {
		proof, clues := w.end(m)
		e.ended, e.clues = append(e.ended, inBothCopies(proof)), append(e.clues, inBothCopies(clues)...)
	}
	before, inUse := w.onTheirWay, map[*signpost]bool{}
	clear(w.onTheirWay[:])
	// A topic changes lanes only when its earlier readings are accepted, so the broker hears of those first.
	offered := w.fresh
	w.fresh = nil
	var accepted []*bridge.Message
	for m, one := range w.of {
		if !m.Accepted {
			w.onTheirWay[m.Offer.Lane]++
			inUse[one.signpost] = true
		} else if one.signpost != nil {
			accepted = append(accepted, m)
		}
	}
	slices.SortFunc(accepted, byTurn)
	for _, m := range accepted {
		d.vouch(m)
	}
	if freed := w.takeDownSignposts(inUse); freed || w.onTheirWay != before {
		d.outbox.LookAgain()
	}
	e.stale, e.spent = slices.Concat(w.leftOver, inBothCopies(w.stale)), inBothCopies(w.spent)
	e.witnesses = slices.Concat(w.second, inBothCopies(append(w.fresh, offered...)))
	w.stale, w.fresh, w.spent, w.second, w.leftOver = nil, nil, nil, nil, nil
	d.handover.round++
	d.withholdFar()
}

func byTurn(a, b *bridge.Message) int { return cmp.Compare(a.Offer.Turn, b.Offer.Turn) }

// isFar reports that a successor would have to resume before it was sent a delivery with so many ahead of it, and so would miss its witness.
func (d *deliveries) isFar(ahead int) bool {
	return ahead >= mqttWindow && d.witnesses != nil && d.witnesses.ask != nil && !d.isDeaf
}

func (d *deliveries) withholdFar() {
	ahead := 0
	for _, list := range [][]*bridge.Message{d.owed, d.earlier} {
		for _, m := range list {
			if waits := d.isFar(ahead) && !m.IsOffered(); waits != m.Withheld {
				m.Withheld = waits
				d.outbox.LookAgain()
			}
			ahead++
		}
	}
}

func (d *deliveries) doubtful() int {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	if d.witnesses == nil {
		return 0
	}
	return d.witnesses.doubtful
}

// filtersInAPacket is small, since some brokers have a limit.
const filtersInAPacket = 8

func (l *brokerLink) witnessing(root string, marks ...uint64) (list []io.WriterTo) {
	fitting := l.packetRoom() / (len(witnessFilter(root, 0)) + 3)
	for some := range slices.Chunk(marks, min(max(fitting, 1), filtersInAPacket)) {
		packet := &packets.Subscribe{PacketID: l.nextPacketID() + witnessIDs, Properties: new(packets.Properties)}
		for _, mark := range some {
			packet.Subscriptions = append(packet.Subscriptions, packets.SubOptions{Topic: witnessFilter(root, mark), RetainHandling: neverRetained})
		}
		list = append(list, packet)
	}
	return list
}

func witnessFilter(root string, mark uint64) string { return fmt.Sprintf("%sw/%016x", root, mark) }

func (l *brokerLink) unwitnessing(root string, marks ...uint64) []io.WriterTo {
	var filters []string
	for _, mark := range marks {
		filters = append(filters, witnessFilter(root, mark))
	}
	return l.unsubscribing(filters)
}

func (c *connection) tellWitnesses(marks []uint64) {
	_ = c.write(c.witnessing(c.shelf.witnessRoot, marks...)...) // the next read fails too
}

// askWitnesses takes all for missing if there is no room to read up to the answers.
func (c *connection) askWitnesses(ctx context.Context, marks []uint64) (existed []bool) {
	if c.hasStoppedAsking { // so late answers would be taken for these
		_ = c.write(c.unwitnessing(c.shelf.witnessRoot, marks...)...) // no seal may be left; the next read fails too
		return make([]bool, len(marks))
	}
	looks := time.NewTicker(patienceStep)
	defer looks.Stop()
	for some := range slices.Chunk(marks, cap(c.testimony)) {
		list := c.unwitnessing(c.shelf.witnessRoot, some...)
		for _, packet := range list {
			packet.(*packets.Unsubscribe).PacketID += witnessIDs
		}
		_ = c.write(list...) // the next read fails too
		for wanted := len(existed) + len(some); len(existed) < wanted; {
			select {
			case <-ctx.Done():
				return nil
			case <-looks.C:
				if c.hasStoppedAsking = c.load().isDeaf; c.hasStoppedAsking {
					return make([]bool, len(marks))
				}
			case answer := <-c.testimony:
				existed = append(existed, answer)
			}
		}
	}
	return existed
}

func saysItExisted(answer *packets.Unsuback) bool {
	return slices.Equal(answer.Reasons, []byte{packets.UnsubackSuccess})
}

// keepsWitnesses reports a broker that allows one, and tells it from one that it never had.
func (l *brokerLink) keepsWitnesses(root string) bool {
	mark := rand.Uint64()
	list := slices.Concat(l.witnessing(root, mark), l.unwitnessing(root, mark), l.unwitnessing(root, mark))
	var answers []bool
	for number, err := l.ping(list...); err == nil && l.pingAnswers.Load() < number; {
		var packet any
		packet, err = l.read()
		if answer, ok := packet.(*packets.Unsuback); ok {
			answers = append(answers, saysItExisted(answer))
		}
	}
	return slices.Equal(answers, []bool{true, false})
}

package mqtt

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/packets"

	"tidecast/internal/api/bridge"
)

// A broker that lets a bridge write nothing still keeps its subscriptions, and says whether one existed when it is ended.
// So there each update has a mark, and the broker has a subscription that is named after it until the reading is acknowledged.
// The mark says that a reading with this packet id and payload is published. Its witness says that this is still the same one.
//
// A bridge that cannot see a mark, as in a split, acknowledges the reading and leaves its witness. So further subscriptions spell out a seal, a bit each,
// which every bridge breaks before it acknowledges anything. Witnesses count only under the seal that is found, and a folder's memory only under its own.

// witnessIDs begins the packet ids of their requests, whose answers are kept apart from all others.
const witnessIDs = 1 << 15

// mostWitnessed bounds a lane's offers that are on their way, since mosquitto searches all of a client's subscriptions for each request.
const mostWitnessed = 512

// witnesses is one connection's. It belongs to the outbox's lock.
type witnesses struct {
	// ask ends some, and says which the broker had. It gives nil if the connection ends first, and is nil if the broker refuses them.
	ask        func(marks []uint64) []bool
	of         map[*bridge.Message][]witness
	fresh      []*bridge.Message
	stale      []uint64
	onTheirWay [bridge.LaneCount]int
	// anew has what each message that was recalled would be as a new reading, until the queue is resumed.
	anew map[*bridge.Message]*bridge.Message
	// unproven had not come again when the queue was resumed. What looks like one of them may be a new reading.
	unproven map[*bridge.Message]bool
	// doubtful counts the readings that are published for want of proof, though an equal one with their packet id has been.
	doubtful int
	// post names the post and its term.
	post, seal uint64
	isSealed   bool
}

// The parts of a seal. The rest is random. It is made and broken from one end, so only a whole one has both.
const sealEnds, sealFolder, sealPost uint64 = 1<<63 | 1, (1<<23 - 1) << 40, (1<<16 - 1) << 24

// witness has the round in which the broker is sent it.
type witness struct {
	mark  uint64
	round int
}

// cameAgain is set in the link of a delivery that another bridge may have published before this one had it.
const cameAgain = 1 << 63

// witnessedLink is half a random number, and half what a successor knows of the delivery.
func (d *deliveries) witnessedLink(m *bridge.Message) uint64 {
	link := uint64(rand.Uint32()>>1|1)<<32 | uint64(checkOf(m))
	if !d.repeatsEnded {
		link |= cameAgain
	}
	return link
}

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

func (d *deliveries) useWitnesses(post uint64, ask func([]uint64) []bool) {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	// A spool has a renewed reading last.
	if slices.SortStableFunc(d.earlier, func(a, b *bridge.Message) int { return cmp.Compare(a.Place, b.Place) }); len(d.earlier) > 0 {
		d.next = d.earlier[0].Place
	}
	d.witnesses = &witnesses{post: post, ask: ask, of: map[*bridge.Message][]witness{}, anew: map[*bridge.Message]*bridge.Message{}, unproven: map[*bridge.Message]bool{}}
}

// under gives the name of a mark's witness.
func under(seal, mark uint64) uint64 { return mark ^ hashOf(seal&^sealPost)<<16 }

// spelling names the subscriptions for the bits that are set.
func (d *deliveries) spelling(seal uint64) (names []uint64) {
	for bit := range uint64(64) {
		if seal>>bit&1 == 1 {
			names = append(names, bit<<32|uint64(tagOf(d.session))<<16)
		}
	}
	return names
}

// breakSeal gives the one that the broker had, or zero.
func (d *deliveries) breakSeal(w *witnesses) (seal uint64, whole bool) {
	if w.ask == nil {
		return 0, true
	}
	answers := w.ask(d.spelling(math.MaxUint64))
	for bit, existed := range answers {
		if existed {
			seal |= 1 << bit
		}
	}
	return seal, answers != nil
}

// hasWitness asks for one, and reports whether the broker has read that.
func (d *deliveries) hasWitness(m *bridge.Message, mark uint64) bool {
	w := d.witnesses
	mark = under(w.seal, mark)
	if i := slices.IndexFunc(w.of[m], func(other witness) bool { return other.mark == mark }); i >= 0 {
		return w.of[m][i].round <= d.handover.confirmed
	}
	w.of[m], w.fresh = append(w.of[m], witness{mark, d.handover.round + 1}), append(w.fresh, m)
	return false
}

// mayGo marks an offer, and reports whether it has its witness or can have none.
func (d *deliveries) mayGo(m *bridge.Message) bool {
	w := d.witnesses
	if d.outbox.MarkOffer(m); !m.Offer.Ahead || w.ask == nil {
		return true
	} else if w.of[m] == nil {
		if w.onTheirWay[m.Offer.Lane] >= mostWitnessed {
			return false
		}
		w.onTheirWay[m.Offer.Lane]++
	}
	return d.hasWitness(m, m.Offer.Mark)
}

// end gives the marks of all that a message may have.
func (w *witnesses) end(m *bridge.Message) (marks []uint64) {
	for _, one := range w.of[m] {
		marks = append(marks, one.mark)
	}
	own := under(w.seal, m.Offer.Mark)
	if delete(w.of, m); w.ask != nil && m.Offer.Ahead && !slices.Contains(marks, own) {
		marks = append(marks, own)
	}
	return marks
}

// addWitnesses completes an errand that has its acknowledgements.
func (d *deliveries) addWitnesses(e *errand) {
	w := d.witnesses
	for _, m := range d.owed[:len(e.acks)] {
		e.ended = append(e.ended, w.end(m))
	}
	for _, m := range w.fresh {
		for _, one := range w.of[m] {
			e.witnesses = append(e.witnesses, one.mark)
		}
	}
	if !w.isSealed && w.ask != nil {
		e.seal, w.isSealed = d.spelling(w.seal), true
	}
	before := w.onTheirWay
	clear(w.onTheirWay[:])
	for m := range w.of {
		if !m.Accepted {
			w.onTheirWay[m.Offer.Lane]++
		}
	}
	if w.onTheirWay != before {
		d.outbox.LookAgain()
	}
	e.stale, w.stale, w.fresh = w.stale, nil, nil
	d.handover.round++
}

// succeed chooses the seal that follows the one found. It returns a test for a repeat whose mark may be in another post's stream.
func (d *deliveries) succeed(found uint64) (mayBeElsewhere func(*bridge.Message) bool) {
	w := d.witnesses
	w.seal = sealEnds | hashOf(d.folder)&sealFolder | hashOf(w.post)&sealPost | rand.Uint64()&^(sealFolder|sealPost)
	differs := found ^ w.seal
	if differs&sealEnds != 0 {
		return func(m *bridge.Message) bool { return w.anew[m] == nil }
	} else if differs&sealFolder == 0 { // so none is mistaken
		w.seal = found&^sealPost | w.seal&sealPost
		clear(w.anew)
	}
	return func(*bridge.Message) bool { return differs&sealFolder != 0 && differs&sealPost != 0 }
}

// findWitnessed lists the repeats that are published.
func (d *deliveries) findWitnessed(seen sightings) (published []*bridge.Message, whole bool) {
	d.outbox.Lock()
	w := d.witnesses
	if d.outbox.Unlock(); w == nil {
		return nil, true
	}
	found, whole := d.breakSeal(w)
	if !whole {
		return nil, false
	}
	d.outbox.Lock()
	mayBeElsewhere := d.succeed(found)
	var suspects []*bridge.Message
	var questions []uint64
	for _, m := range d.owed[:d.repeats] {
		if mark := seen.markOf(m, cmp.Or(w.anew[m], m).Body); mark != 0 {
			suspects, questions = append(suspects, m), append(questions, under(found, mark))
		} else if !m.Accepted && !m.IsOffered() && mayBeElsewhere(m) {
			w.doubtful++
		}
	}
	d.outbox.Unlock()
	answers := make([]bool, len(questions))
	if found != 0 {
		answers = w.ask(questions)
	}
	if len(answers) < len(questions) {
		return nil, false
	}
	d.outbox.Lock()
	defer d.outbox.Unlock()
	for i, existed := range answers {
		if existed {
			d.hasWitness(suspects[i], under(found, questions[i])) // since asking has ended it
			published = append(published, suspects[i])
		} else if !suspects[i].Accepted && !suspects[i].IsOffered() {
			w.doubtful++
		}
	}
	for _, m := range d.orphans { // whose witnesses went with their acknowledgements
		if d.sessionKept && m.Link&cameAgain != 0 && !m.IsOffered() && seen.markOf(m, m.Body) != 0 {
			published = append(published, m)
		}
	}
	for _, m := range d.earlier {
		if (w.seal^found)&^sealPost != 0 && d.mayBePublished(m, seen) {
			if w.unproven[m] = true; m.IsOffered() || m.Link != 0 { // or else it was left out
				w.doubtful++
			}
		}
	}
	d.renewMistaken(seen)
	return unaccepted(published), true
}

func (d *deliveries) mayBePublished(m *bridge.Message, seen sightings) bool {
	return m.Accepted || m.IsOffered() && (m.Link == 0 || seen.marks[m.Offer.Mark] || m.Offer.After+mqttWindow < d.outbox.Delivered())
}

func (d *deliveries) doubtful() int {
	d.outbox.Lock()
	defer d.outbox.Unlock()
	if d.witnesses == nil {
		return 0
	}
	return d.witnesses.doubtful
}

// renewMistaken is for readings that were recalled as published, but have no witness. If another bridge has had the queue since, it may have
// acknowledged those, and these are equal ones with the same ids.
func (d *deliveries) renewMistaken(seen sightings) {
	w := d.witnesses
	offers := map[*bridge.Message]bridge.Offer{}
	for i, m := range d.owed[:d.repeats] {
		switch fresh := w.anew[m]; {
		case fresh == nil || fresh.Accepted || w.of[m] != nil || !d.mayBePublished(m, seen):
			continue
		case m.Accepted:
			fresh.Delivery, fresh.Place, fresh.After, fresh.Withheld, fresh.Link = m.Delivery, m.Place, d.outbox.Delivered(), true, d.witnessedLink(m)
			d.outbox.Disown(m)
			d.outbox.AddLocked(fresh)
			d.owed[i] = fresh
		default:
			m.Link, offers[m] = d.witnessedLink(m), bridge.Offer{}
		}
		w.doubtful++
	}
	d.outbox.Rearrange(nil, offers)
	clear(w.anew)
}

func (l *brokerLink) witnessing(root string, mark uint64) io.WriterTo {
	packet := l.subscribing(packets.SubOptions{Topic: witnessFilter(root, mark), RetainHandling: neverRetained})
	packet.PacketID += witnessIDs
	return packet
}

func witnessFilter(root string, mark uint64) string { return fmt.Sprintf("%sw/%016x", root, mark) }

func (l *brokerLink) unwitnessing(root string, marks ...uint64) []io.WriterTo {
	var filters []string
	for _, mark := range marks {
		filters = append(filters, witnessFilter(root, mark))
	}
	return l.unsubscribing(filters)
}

// askWitnesses takes all for missing if there is no room to read up to the answers.
func (c *connection) askWitnesses(ctx context.Context, marks []uint64) (existed []bool) {
	for some := range slices.Chunk(marks, cap(c.testimony)) {
		var list []io.WriterTo
		for _, mark := range some {
			list = append(list, &packets.Unsubscribe{PacketID: c.nextPacketID() + witnessIDs, Topics: []string{witnessFilter(c.shelf.witnessRoot, mark)}, Properties: new(packets.Properties)})
		}
		_ = c.write(list...) // the next read fails too
		for wanted := len(existed) + len(some); len(existed) < wanted; {
			select {
			case <-ctx.Done():
				return nil
			case <-time.After(patienceStep):
				if c.load().isDeaf {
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
	list := slices.Concat([]io.WriterTo{l.witnessing(root, mark)}, l.unwitnessing(root, mark), l.unwitnessing(root, mark))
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

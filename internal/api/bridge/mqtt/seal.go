package mqtt

import (
	"math"
	"math/rand/v2"
	"slices"
)

// Subscriptions spell out seals, a bit each. Witnesses count only under a seal that is found whole, and a folder's memory only under its own.
// A connection breaks every seal before it offers or acknowledges anything.
//
// To read witnesses is to end them, and the connection may break meanwhile. So the broker has two copies of them, each with its seal.
// A connection reads one, and makes it again before it touches the other. One broken connection therefore always leaves a whole copy.

// The parts of a seal. The rest is random. It is made and broken from one end, so only a whole one has both.
const sealEnds, sealFolder, sealPost uint64 = 1<<63 | 1, (1<<23 - 1) << 40, (1<<16 - 1) << 24

// drawer keeps apart subscriptions that would have one name.
type drawer uint64

// The memory's drawer has only a seal. A folder that finds its own can replace that at once, so it needs neither copy.
const firstCopy, secondCopy, memory drawer = 0, 1 << 63, 1 << 62

func (in drawer) other() drawer { return in ^ secondCopy }

func (in drawer) names(plain []uint64) (names []uint64) {
	for _, name := range plain {
		names = append(names, name^uint64(in))
	}
	return names
}

// inBothCopies ends with the one that is read first.
func inBothCopies(plain []uint64) []uint64 { return append(secondCopy.names(plain), plain...) }

func isWhole(seal uint64) bool { return seal&sealEnds == sealEnds }

// spelling names the subscriptions for the bits that are set.
func (d *deliveries) spelling(seal uint64) (names []uint64) {
	for bit := range uint64(64) {
		if seal>>bit&1 == 1 {
			names = append(names, bit<<32|uint64(tagOf(d.session))<<16)
		}
	}
	return names
}

// breakSeal turns the inquiry to a drawer, and to as much of a seal as that had.
func (d *deliveries) breakSeal(q *inquiry, in drawer) {
	q.drawer, q.seal = in, 0
	for bit, existed := range q.ask(d.spelling(math.MaxUint64)) {
		if existed {
			q.seal |= 1 << bit
		}
	}
	q.ended = nil
}

// openCopy draws this connection's seal, and begins an inquiry into the first copy that is whole.
func (d *deliveries) openCopy(w *witnesses) *inquiry {
	q := &inquiry{broker: w.ask}
	seal := sealEnds | hashOf(d.folder)&sealFolder | hashOf(w.post)&sealPost | rand.Uint64()&^(sealFolder|sealPost)
	for _, in := range []drawer{memory, firstCopy, secondCopy} {
		d.breakSeal(q, in)
		d.outbox.Lock()
		w.seal, w.isOwn = seal, w.isOwn || (q.seal^seal)&(sealEnds|sealFolder) == 0
		if d.outbox.Unlock(); in != memory && isWhole(q.seal) {
			break
		}
	}
	return q
}

// replaceCopies makes again the one that was read, its seal last, and only then breaks the other's.
func (d *deliveries) replaceCopies(w *witnesses, q *inquiry) {
	d.outbox.Lock()
	whole, read := slices.Concat(w.fresh, d.spelling(w.seal)), q.drawer
	w.fresh, w.second, w.leftOver = nil, read.other().names(whole), read.other().names(q.ended)
	d.outbox.Unlock()
	_ = d.outbox.Save() // the seal vouches for what the folder now remembers; it tells of a failure itself
	w.tell(read.names(whole))
	d.breakSeal(q, read.other())
}

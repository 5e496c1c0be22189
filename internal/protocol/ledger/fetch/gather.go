package fetch

import (
	"bytes"
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/packet"
)

const (
	// lookAhead is how many blocks may be on their way at once.
	lookAhead = 128
	// overtakeAfter is how long a block may be on its way before a lane with nothing new to bring is
	// asked for it too. Without that, one slow lane would hold up all.
	overtakeAfter = 3 * time.Second
	// passedBy is how much later a block may be ordered on the same link, and still come first. Past that the
	// first block's lane is held up further off, and another is asked for it at once, or a reader would wait for it.
	passedBy = 1500 * time.Millisecond
	// searchesAtOnce is how many wants with no lane a node searches for at a time. Each search may flood.
	searchesAtOnce = 2
)

// lack is the packets of one block that are wanted and have not come, with a bit for each.
type lack struct {
	block   place
	packets uint64
}

func (l lack) first() place {
	return place{l.block.term, l.block.n + uint64(bits.TrailingZeros64(l.packets))}
}

// below is the bits of a block's packets that come before packet n.
func below(start, n uint64) uint64 { return 1<<min(n-min(n, start), packet.BlockSize) - 1 }

// lacks yields a want block by block, less what has come and what nobody in reach holds.
func (f *Fetcher) lacks(now time.Duration, w Want, yield func(lack) bool) {
	for w.From < w.To {
		n := w.From
		if w.Backward {
			n = w.To - 1
		}
		l := lack{block: place{w.Branch, packet.BlockStart(n)}}
		from, to := l.block.n, l.block.n+packet.BlockSize
		l.packets = below(from, w.To) &^ below(from, w.From)
		for _, loss := range f.losses {
			if lost := below(l.block.n, loss.To) &^ below(l.block.n, loss.From); loss.Branch == w.Branch && l.packets&lost != 0 {
				loss.wantedAt, l.packets = now, l.packets&^lost
				from, to = min(from, packet.BlockStart(loss.From+packet.BlockSize-1)), max(to, loss.To)
			}
		}
		if gathered := f.gathered[l.block]; gathered != nil {
			for i, raw := range gathered {
				if raw != nil {
					l.packets &^= 1 << i
				}
			}
		}
		if l.packets != 0 && !yield(l) {
			return
		}
		if w.Backward {
			w.To = from
		} else {
			w.From = to
		}
	}
}

// gather keeps every lane busy with the most urgent blocks that it leads to, and searches where none leads.
func (f *Fetcher) gather(now time.Duration) {
	f.reviewLanes(now)
	latest := map[place]*order{} // for each block
	for _, o := range f.orders {
		if o.keep && (!o.background || !latest[o.block].serves(false)) {
			latest[o.block] = o
		}
	}
	var slow []*order
	blocks, searches, wanting, background := 0, 0, false, false
	f.loadOrders(now, false)
	for w := range f.node.Wants {
		// Orders in the background may be held back further on, so they take no room from the others.
		if wanting = true; w.Background && !background {
			background = true
			f.loadOrders(now, true)
		}
		f.lacks(now, w, func(l lack) bool {
			if blocks++; !f.hasLane(l.first()) && searches < searchesAtOnce {
				searches++
				f.findLane(now, l.first())
			} else if blocks == 1 {
				f.findMoreLanes(now, l.first())
			}
			next, last := &order{lack: l, background: w.Background}, latest[l.block]
			ordered := last.serves(w.Background)
			passed := ordered && !last.background && last.placedAt+passedBy < f.filledFrom[last.via]
			if (passed || !ordered) && f.ask(now, next) {
				latest[l.block], ordered = next, true
			} else if ordered && now >= last.placedAt+overtakeAfter {
				slow = append(slow, next)
			}
			return ordered && blocks < lookAhead
		})
		if blocks >= lookAhead {
			break
		}
	}
	for _, o := range slow {
		f.ask(now, o)
	}
	if blocks > 0 {
		f.wakeBy(now + overtakeAfter)
	}
	// Only the remains of blocks that were lost, or are wanted no more, can add up to so many.
	if !wanting && len(latest) == 0 || len(f.gathered) > 2*lookAhead+maxOrders {
		clear(f.gathered)
		f.unseen = nil
	}
	f.reviewLosses(now)
}

// ask places an order of the node's own on the lane with the most room, and reports whether one had any.
func (f *Fetcher) ask(now time.Duration, wanted *order) bool {
	var best *lane
	for _, l := range f.lanes {
		if f.hasRoom(l) && l.leadsTo(wanted.first()) && (best == nil || l.room > best.room) &&
			!slices.ContainsFunc(f.orders, func(o *order) bool { return o.lane == l && o.block == wanted.block && o.serves(wanted.background) }) {
			best = l
		}
	}
	if best == nil {
		return false
	}
	wanted.overbooked = f.links[best.via].room <= 0
	wanted.packets &= below(wanted.block.n, best.end)
	wanted.asker, wanted.via, wanted.search, wanted.lane, wanted.cost, wanted.keep = nobody, best.via, best.search, best, best.cost, true
	f.load(now, wanted)
	f.place(now, wanted)
	return true
}

func (f *Fetcher) collect(at place, content []byte) {
	if f.gathered[at.block()] == nil {
		f.gathered[at.block()] = new(Block)
	}
	if slot := &f.gathered[at.block()][at.n%packet.BlockSize]; *slot == nil {
		*slot = bytes.Clone(content)
		if f.fetched++; !slices.Contains(f.unseen, at.block()) {
			f.unseen = append(f.unseen, at.block())
		}
	}
}

// unpack hands the node a block of which an order has come in full.
func (f *Fetcher) unpack(now time.Duration, o *order) {
	f.Review()
	f.filledFrom[o.via] = max(f.filledFrom[o.via], o.placedAt)
	if f.handOver(now, o.block) == Forged {
		f.closeLane(o.lane)
	}
}

func (f *Fetcher) handOver(now time.Duration, block place) Verdict {
	f.unseen = slices.DeleteFunc(f.unseen, func(p place) bool { return p == block })
	verdict := f.node.Take(now, block.term, block.n, f.gathered[block])
	if verdict != Incomplete {
		delete(f.gathered, block)
	}
	return verdict
}

// handOverOrphans hands over what came for orders that have since been given up. It may be all that the node
// lacked, and then no further order would be placed, or filled.
func (f *Fetcher) handOverOrphans(now time.Duration) {
	for _, block := range slices.Clone(f.unseen) {
		if !slices.ContainsFunc(f.orders, func(o *order) bool { return o.keep && o.block == block }) {
			f.handOver(now, block)
		}
	}
}

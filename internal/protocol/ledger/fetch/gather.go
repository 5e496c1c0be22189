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
	orderedAt := map[place]time.Duration{} // the time of each block's latest order
	for _, o := range f.orders {
		if o.keep {
			orderedAt[o.block] = o.placedAt
		}
	}
	var slow []lack
	blocks, searches, wanting := 0, 0, false
	for w := range f.node.Wants {
		wanting = true
		f.lacks(now, w, func(l lack) bool {
			if blocks++; !f.hasLane(l.first()) && searches < searchesAtOnce {
				searches++
				f.findLane(now, l.first())
			} else if blocks == 1 {
				f.findMoreLanes(now, l.first())
			}
			at, ordered := orderedAt[l.block]
			if ordered && now >= at+overtakeAfter {
				slow = append(slow, l)
			} else if !ordered && f.ask(now, l) {
				orderedAt[l.block], ordered = now, true
			}
			if !ordered {
				f.reserve(l.first())
			}
			return ordered && blocks < lookAhead
		})
		if blocks >= lookAhead {
			break
		}
	}
	for _, l := range slow {
		f.ask(now, l)
	}
	if blocks > 0 {
		f.wakeBy(now + overtakeAfter)
	}
	// Only the remains of blocks that were lost, or are wanted no more, can add up to so many.
	if !wanting && len(orderedAt) == 0 || len(f.gathered) > 2*lookAhead+maxOrders {
		clear(f.gathered)
	}
	f.reviewLosses(now)
}

// reserve keeps less urgent wants off the links by which a packet is to come, though they have lanes of their own there.
func (f *Fetcher) reserve(p place) {
	for _, l := range f.lanes {
		if l.leadsTo(p) {
			for _, other := range f.lanes {
				if other.via == l.via && !other.leadsTo(p) {
					other.room = 0
				}
			}
		}
	}
}

// ask orders a lack on the lane with the most room, and reports whether one had any.
func (f *Fetcher) ask(now time.Duration, wanted lack) bool {
	var best *lane
	for _, l := range f.lanes {
		if f.hasRoom(l) && l.leadsTo(wanted.first()) && (best == nil || l.room > best.room) &&
			!slices.ContainsFunc(f.orders, func(o *order) bool { return o.lane == l && o.block == wanted.block }) {
			best = l
		}
	}
	if best == nil {
		return false
	}
	f.load(now, best)
	wanted.packets &= below(wanted.block.n, best.end)
	f.place(now, &order{lack: wanted, asker: nobody, via: best.via, search: best.search, lane: best, keep: true}, best.cost)
	return true
}

func (f *Fetcher) collect(at place, content []byte) {
	if f.gathered[at.block()] == nil {
		f.gathered[at.block()] = new(Block)
	}
	if slot := &f.gathered[at.block()][at.n%packet.BlockSize]; *slot == nil {
		*slot = bytes.Clone(content)
		f.fetched++
	}
}

// unpack hands the node a block of which an order has come in full.
func (f *Fetcher) unpack(now time.Duration, o *order) {
	f.Review()
	verdict := f.node.Take(now, o.block.term, o.block.n, f.gathered[o.block])
	if verdict == Forged {
		f.closeLane(o.lane)
	}
	if verdict != Incomplete {
		delete(f.gathered, o.block)
	}
}

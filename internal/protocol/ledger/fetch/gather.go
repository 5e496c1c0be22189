package fetch

import (
	"math/bits"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
)

const (
	// lookAhead is how many blocks may be on their way at once.
	lookAhead = 128
	// orderGap is the least time between rounds of ordering, so that an order is for more than a packet or two.
	orderGap = 50 * time.Millisecond
	// lateSpan is the wait in queues after which packets are ordered on another lane too. Without that, one slow lane would hold up all.
	lateSpan = 2 * queueSpan
	// sharedSpan is added to it where both lanes are on one channel.
	sharedSpan = 5 * time.Second
	// waryFor is how long after a forgery each block comes by one lane, so that the next is traced to its lane.
	waryFor = time.Minute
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

// gathering is what has come of a block, and the lane on which it was last ordered, if any.
type gathering struct {
	packets Block
	have    uint64
	orphans uint64 // see sortOut
	lane    *lane
	lateAt  time.Duration
	// isDue has it handed over once, though more of it is on order.
	isDue bool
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
			if lost := loss.within(l.block); l.packets&lost != 0 {
				loss.wantedAt, l.packets = now, l.packets&^lost
				from, to = min(from, packet.BlockStart(loss.From+packet.BlockSize-1)), max(to, loss.To)
			}
		}
		if gathered := f.gathered[l.block]; gathered != nil {
			l.packets &^= gathered.have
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

// gather keeps every lane busy with the most urgent packets that it leads to, and searches where none leads.
func (f *Fetcher) gather(now time.Duration) {
	f.reviewLanes(now)
	coming := map[place][]*order{}
	for _, o := range f.orders {
		if o.keep {
			coming[o.block] = append(coming[o.block], o)
		}
		if o.lane != nil {
			o.lane.load(now, o)
		}
	}
	blocks, searches, wanting := 0, 0, false
	f.pressing = false
	for w := range f.node.Wants {
		wanting, f.pressing = true, f.pressing || w.Priority == Pressing
		f.lacks(now, w, func(l lack) bool {
			if blocks++; !f.hasLane(l.first()) && searches < searchesAtOnce {
				searches++
				f.findLane(now, l.first())
			} else if blocks == 1 {
				f.findMoreLanes(now, l.first())
			}
			return f.ask(now, l, w.Priority, coming) && blocks < lookAhead
		})
		if blocks >= lookAhead {
			break
		}
	}
	if blocks > 0 {
		f.wakeBy(now + searchGap)
	}
	// Only the remains of blocks that were lost, or are wanted no more, can add up to so many.
	if len(f.unseen) == 0 && !wanting && len(coming) == 0 || len(f.gathered) > 2*lookAhead+maxOrders {
		clear(f.gathered)
		f.unseen = nil
	}
}

// ask divides among the lanes, the fastest first, the packets that are not on order, or are later than the lane would be.
// It reports whether all are now on order.
func (f *Fetcher) ask(now time.Duration, wanted lack, priority Priority, coming map[place][]*order) bool {
	for _, l := range f.lanes {
		part := lack{wanted.block, wanted.packets & below(wanted.block.n, l.end)}
		for _, o := range coming[wanted.block] {
			if !f.mayRepeat(now, o, l) && priority <= max(o.priority, l.priority) {
				part.packets &^= o.packets
			}
		}
		for room := l.room(priority, f.WaitedFor); bits.OnesCount64(part.packets) > room; {
			part.packets &^= 1 << (bits.Len64(part.packets) - 1)
		}
		if part.packets == 0 || !l.leadsTo(part.first()) || !f.mayShare(now, l, part.block) || len(f.orders) >= 2*maxOrders {
			continue
		}
		o := &order{lack: part, asker: nobody, via: l.via, lane: l, keep: true, priority: priority, lateAt: now + l.span(lateSpan)}
		f.place(now, o, l.search, l.cost)
		g := f.gathering(o.block)
		g.lane, g.lateAt = l, o.lateAt
		l.load(now, o)
		coming[o.block] = append(coming[o.block], o)
	}
	for _, o := range coming[wanted.block] {
		wanted.packets &^= o.packets
	}
	return wanted.packets == 0
}

// mayRepeat reports whether an order is so late that another lane is to bring its packets too. On one channel that mostly just
// takes air from the first.
func (f *Fetcher) mayRepeat(now time.Duration, o *order, l *lane) bool {
	late := now - o.lateAt - l.wait()
	return o.lane != l && late >= 0 && (late >= sharedSpan || !f.shareChannel(o.via, l.via))
}

func (f *Fetcher) shareChannel(a, b control.Port) bool {
	return f.outbox.Link(a).Shared && f.outbox.Link(b).Shared
}

// mayShare reports whether a lane may bring a part of a block. A forger would spoil every block that it had a part in.
func (f *Fetcher) mayShare(now time.Duration, l *lane, block place) bool {
	g := f.gathered[block]
	return now >= f.waryUntil || g == nil || g.lane == l || now >= g.lateAt || !slices.Contains(f.lanes, g.lane)
}

func (f *Fetcher) gathering(block place) *gathering {
	if f.gathered[block] == nil {
		f.gathered[block] = new(gathering)
	}
	return f.gathered[block]
}

func (f *Fetcher) collect(at place, content []byte, priority Priority) {
	if g, i := f.gathering(at.block()), at.n%packet.BlockSize; g.packets[i] == nil {
		g.packets[i], g.have = slices.Clone(content), g.have|1<<i
		if priority != Early {
			f.fetched++
		}
		if !slices.Contains(f.unseen, at.block()) {
			f.unseen = append(f.unseen, at.block())
		}
	}
}

// Forget lets go of a packet that has come and is not yet taken, so that it is fetched again if it is wanted.
func (f *Fetcher) Forget(term packet.Term, n uint64) {
	if g, i := f.gathered[place{term, n}.block()], n%packet.BlockSize; g != nil {
		g.packets[i], g.have = nil, g.have&^(1<<i)
	}
	f.Review()
}

// Holds reports whether there is such a packet.
func (f *Fetcher) Holds(term packet.Term, n uint64) bool {
	g := f.gathered[place{term, n}.block()]
	return g != nil && g.packets[n%packet.BlockSize] != nil
}

// Gained says that the node has more of a block by other means. What has come of it is never fetched again, and may now be of use.
func (f *Fetcher) Gained(term packet.Term, start uint64) {
	if g := f.gathered[place{term, start}]; g != nil && g.have != 0 {
		f.HandOverAgain(term, start)
	}
}

// HandOverAgain has the node look again at a block that was Incomplete.
func (f *Fetcher) HandOverAgain(term packet.Term, start uint64) {
	f.again = append(f.again, place{term, start})
	f.Review()
}

// HandOverNow has the node look at a packet that has come, without waiting for the rest of its block.
func (f *Fetcher) HandOverNow(term packet.Term, n uint64) {
	if block := (place{term, n}).block(); f.Holds(term, n) {
		f.gathered[block].isDue = true
		f.HandOverAgain(term, block.n)
	}
}

// handOver gives the node what has come of each block of which no more is on order.
func (f *Fetcher) handOver(now time.Duration) {
	for _, block := range f.again {
		if f.gathered[block] != nil && !slices.Contains(f.unseen, block) {
			f.unseen = append(f.unseen, block)
		}
	}
	f.again = nil
	f.unseen = slices.DeleteFunc(f.unseen, func(block place) bool {
		g := f.gathered[block]
		if !g.isDue && slices.ContainsFunc(f.orders, func(o *order) bool { return o.keep && o.block == block }) {
			return false
		}
		switch g.isDue = false; f.node.Take(now, block.term, block.n, &g.packets) {
		case Forged:
			if l := g.lane; l != nil && slices.Contains(f.ports, l.via) {
				f.complain(now, l.search.at, l.via, l.cost)
			}
			f.closeLane(g.lane)
			f.waryUntil = now + waryFor
			delete(f.gathered, block)
		case Taken:
			delete(f.gathered, block)
		case Incomplete:
			if f.holes(block) != 0 {
				f.sortOut(block, g)
			}
		}
		f.Review()
		return true
	})
}

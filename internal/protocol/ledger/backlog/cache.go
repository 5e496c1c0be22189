package backlog

import (
	"cmp"
	"slices"
	"sort"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/fetch"
)

// cacheBlocks is 29 MB of full packets, and holds all that the fastest radio brings while a short backlog is cleared.
const cacheBlocks = 6 * readAhead

// cache holds verified packets for readers, where the log has shed them or cannot store them. Its blocks are in order.
type cache []*cached

// cached is some packets of a block, with nil for the others. The last is never nil. isRemains says that the block's remains are among them.
type cached struct {
	start     uint64
	packets   [][]byte
	isRemains bool
}

// run is the first stretch of them at or after from, which is before the end.
func (c *cached) run(from uint64) (first, end uint64) {
	for first = max(from, c.start); c.packets[first-c.start] == nil; {
		first++
	}
	for end = first; end < c.end() && c.packets[end-c.start] != nil; {
		end++
	}
	return first, end
}

// remains returns those of the block at start, or nil.
func (c cache) remains(start uint64) *cached {
	if at := c.search(start); at < len(c) && c[at].start == start && c[at].isRemains {
		return c[at]
	}
	return nil
}

func (c *cached) add(more *cached) {
	all := make([][]byte, max(len(c.packets), len(more.packets)))
	copy(all, c.packets)
	for i, raw := range more.packets {
		if raw != nil {
			all[i] = raw
		}
	}
	c.packets, c.isRemains = all, c.isRemains || more.isRemains
}

func (c *cached) end() uint64 { return c.start + uint64(len(c.packets)) }

// search is the index of the first block that has a packet at or after n.
func (c cache) search(n uint64) int {
	return sort.Search(len(c), func(i int) bool { return c[i].end() > n })
}

// remember adds some packets of a block to the cache, in place of the block that is furthest from any reader.
func (b *Backlog) remember(block *cached) {
	for len(block.packets) > 0 && block.packets[len(block.packets)-1] == nil {
		block.packets = block.packets[:len(block.packets)-1]
	}
	if len(block.packets) == 0 {
		return
	}
	at := b.cache.search(block.start)
	if at < len(b.cache) && b.cache[at].start == block.start {
		b.cache[at].add(block)
		return
	}
	b.cache = slices.Insert(b.cache, at, block)
	if len(b.cache) > cacheBlocks {
		furthest := slices.MaxFunc(b.cache, func(x, y *cached) int { return cmp.Compare(b.distance(x.start), b.distance(y.start)) })
		b.cache = slices.DeleteFunc(b.cache, func(c *cached) bool { return c == furthest })
	}
}

// distance is how far packet n is from the nearest reader. What lies behind one counts as further off, since it
// is needed only for the start of a long update.
func (b *Backlog) distance(n uint64) uint64 {
	least := uint64(fetch.None)
	for _, w := range b.waits {
		least = min(least, n-min(n, w.packet)+4*(w.packet-min(n, w.packet)))
	}
	return least
}

// Shedding says that the log is about to delete those packets. Any that a waiting reader is close to go to the cache.
func (b *Backlog) Shedding(from, to uint64) {
	b.keepOwed(to)
	for start := from; start < to; start += packet.BlockSize {
		if b.distance(start) > 2*cacheBlocks*packet.BlockSize {
			continue
		}
		var packets [][]byte
		for n := start; n < start+packet.BlockSize; n++ {
			packets = append(packets, b.log.Read(n, nil))
		}
		b.remember(&cached{start: start, packets: packets})
	}
}

// Packet appends packet n from the log or the cache to into, or returns nil.
func (b *Backlog) Packet(n uint64, into []byte) []byte {
	if raw := b.log.Read(n, into); raw != nil {
		return raw
	}
	if at := b.cache.search(n); at < len(b.cache) && b.cache[at].start <= n {
		if raw := b.cache[at].packets[n%packet.BlockSize]; raw != nil {
			return append(into, raw...)
		}
	}
	return nil
}

// Run is the first stretch at or after from that Packet can return. It is empty if there is none, and the next may touch it.
func (b *Backlog) Run(from uint64) (first, end uint64) {
	first, end = b.log.Run(from)
	if at := b.cache.search(from); at < len(b.cache) {
		if cachedFirst, cachedEnd := b.cache[at].run(from); first == end || cachedFirst < first {
			return cachedFirst, cachedEnd
		}
	}
	return first, end
}

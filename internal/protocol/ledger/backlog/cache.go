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

// cached is the first packets of a block.
type cached struct {
	start   uint64
	packets [][]byte
}

func (c *cached) end() uint64 { return c.start + uint64(len(c.packets)) }

// search is the index of the first block that has a packet at or after n.
func (c cache) search(n uint64) int {
	return sort.Search(len(c), func(i int) bool { return c[i].end() > n })
}

// remember puts a block in the cache, in place of the one that is furthest from any reader.
func (b *Backlog) remember(start uint64, packets [][]byte) {
	if len(packets) == 0 {
		return
	}
	b.cache = slices.DeleteFunc(b.cache, func(c *cached) bool { return c.start == start })
	b.cache = slices.Insert(b.cache, b.cache.search(start), &cached{start, packets})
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
	for start := from; start < to; start += packet.BlockSize {
		if b.distance(start) > 2*cacheBlocks*packet.BlockSize {
			continue
		}
		var packets [][]byte
		for n := start; n < start+packet.BlockSize; n++ {
			raw := b.log.Read(n, nil)
			if raw == nil {
				break
			}
			packets = append(packets, raw)
		}
		b.remember(start, packets)
	}
}

// Packet appends packet n from the log or the cache to into, or returns nil.
func (b *Backlog) Packet(n uint64, into []byte) []byte {
	if raw := b.log.Read(n, into); raw != nil {
		return raw
	}
	if at := b.cache.search(n); at < len(b.cache) && b.cache[at].start <= n {
		return append(into, b.cache[at].packets[n%packet.BlockSize]...)
	}
	return nil
}

// Run is the first stretch at or after from that Packet can return. It is empty if there is none, and the next may touch it.
func (b *Backlog) Run(from uint64) (first, end uint64) {
	first, end = b.log.Run(from)
	if at := b.cache.search(from); at < len(b.cache) {
		if c := b.cache[at]; first == end || max(c.start, from) < first {
			return max(c.start, from), c.end()
		}
	}
	return first, end
}

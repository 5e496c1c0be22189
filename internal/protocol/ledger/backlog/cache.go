package backlog

import (
	"cmp"
	"slices"
	"sort"

	"tidecast/internal/base/packet"
)

// cacheBlocks is 19 MB of full packets. It is four times what is read ahead, so that a reader which
// goes backwards in steps finds its last step still there, and nothing is fetched twice.
const cacheBlocks = 4 * readAhead

// cache holds verified packets for readers, where the log has shed them or cannot store them.
type cache struct {
	blocks []*cached // in order
	uses   uint64
}

// cached is the first packets of a block.
type cached struct {
	start   uint64
	packets [][]byte
	usedAt  uint64
}

func (c *cached) end() uint64 { return c.start + uint64(len(c.packets)) }

// search is the index of the first block that has a packet at or after n.
func (c *cache) search(n uint64) int {
	return sort.Search(len(c.blocks), func(i int) bool { return c.blocks[i].end() > n })
}

func (c *cache) put(start uint64, packets [][]byte) {
	if len(packets) == 0 {
		return
	}
	c.blocks = slices.DeleteFunc(c.blocks, func(b *cached) bool { return b.start == start })
	if len(c.blocks) == cacheBlocks {
		stalest := slices.MinFunc(c.blocks, func(a, b *cached) int { return cmp.Compare(a.usedAt, b.usedAt) })
		c.blocks = slices.DeleteFunc(c.blocks, func(b *cached) bool { return b == stalest })
	}
	c.uses++
	c.blocks = slices.Insert(c.blocks, c.search(start), &cached{start, packets, c.uses})
}

// Packet appends packet n from the log or the cache to into, or returns nil.
func (b *Backlog) Packet(n uint64, into []byte) []byte {
	if raw := b.log.Read(n, into); raw != nil {
		return raw
	}
	c := &b.cache
	at := c.search(n)
	if at == len(c.blocks) || c.blocks[at].start > n {
		return nil
	}
	c.uses++
	c.blocks[at].usedAt = c.uses
	return append(into, c.blocks[at].packets[n%packet.BlockSize]...)
}

// Run is the first stretch at or after from that Packet can return. It is empty if there is none, and the next may touch it.
func (b *Backlog) Run(from uint64) (first, end uint64) {
	first, end = b.log.Run(from)
	if at := b.cache.search(from); at < len(b.cache.blocks) {
		if c := b.cache.blocks[at]; first == end || max(c.start, from) < first {
			return max(c.start, from), c.end()
		}
	}
	return first, end
}

// Has reports whether Packet can return all from from up to to.
func (b *Backlog) Has(from, to uint64) bool { return len(b.appendGaps(nil, from, to, b.Run)) == 0 }

package store

import (
	"iter"
	"math/bits"
	"slices"
	"sync"
)

const (
	chunkPackets = 64 // one bit each in a word
	// maxChunks bounds memory: 19 MB of full packets, or 54 s of the stream at 300 a second.
	maxChunks = 256
	// keptChunks is how many stay once they are synced, for neighbours that are a moment behind.
	keptChunks = 4
)

// chunk is the slots of 64 consecutive packets, encoded as on disk. Each mask has a bit per slot.
type chunk struct {
	first   uint64
	slots   []byte
	present uint64
	dirty   uint64 // present and yet to be given to a job
	writing uint64 // present and in the running job
}

func (c *chunk) unsynced() uint64 { return c.dirty | c.writing }

// runs yields the stretches of packets whose bits are set.
func (c *chunk) runs(mask uint64) iter.Seq[Span] {
	first := c.first // the chunk may be reused meanwhile
	return func(yield func(Span) bool) {
		for mask != 0 {
			from := bits.TrailingZeros64(mask)
			to := from + bits.TrailingZeros64(^(mask >> from))
			if !yield(Span{first + uint64(from), first + uint64(to)}) {
				return
			}
			mask &^= 1<<to - 1
		}
	}
}

// memory holds every packet that is not yet synced, and the last few that are.
type memory struct {
	slotSize int
	order    []*chunk // least recently put first
}

// spareChunks serves every log in the process.
var spareChunks = sync.Pool{New: func() any { return new(chunk) }}

func (m *memory) slots(c *chunk, s Span) []byte {
	return c.slots[int(s.From-c.first)*m.slotSize : int(s.To-c.first)*m.slotSize]
}

// chunkOf looks from the newest, which is nearly always the one.
func (m *memory) chunkOf(n uint64) *chunk {
	for _, c := range slices.Backward(m.order) {
		if c.first == n-n%chunkPackets {
			return c
		}
	}
	return nil
}

// find returns packet n's slot, or nil.
func (m *memory) find(n uint64) []byte {
	c := m.chunkOf(n)
	if c == nil || c.present>>(n%chunkPackets)&1 == 0 {
		return nil
	}
	return m.slots(c, Span{n, n + 1})
}

// isFull reports whether packet n needs a chunk to be evicted first.
func (m *memory) isFull(n uint64) bool { return len(m.order) >= maxChunks && m.chunkOf(n) == nil }

// claim returns the slot for packet n to be encoded into.
func (m *memory) claim(n uint64) []byte {
	c := m.chunkOf(n)
	if c == nil {
		c = spareChunks.Get().(*chunk)
		if size := chunkPackets * m.slotSize; len(c.slots) != size { // it is new, or from a log of another packet size
			c.slots = make([]byte, size)
		}
		*c = chunk{first: n - n%chunkPackets, slots: c.slots}
		m.order = append(m.order, c)
	} else if last := len(m.order) - 1; m.order[last] != c {
		i := slices.Index(m.order, c)
		m.order = append(slices.Delete(m.order, i, i+1), c)
	}
	c.present |= 1 << (n % chunkPackets)
	c.dirty |= 1 << (n % chunkPackets)
	return m.slots(c, Span{n, n + 1})
}

// evict frees one chunk, a synced one if it can, and returns the packets that were only there, and those of them that the running job has.
func (m *memory) evict() (lost, writing iter.Seq[Span]) {
	i := max(0, slices.IndexFunc(m.order, func(c *chunk) bool { return c.unsynced() == 0 }))
	c := m.order[i]
	defer spareChunks.Put(c)
	m.order = slices.Delete(m.order, i, i+1)
	return c.runs(c.unsynced()), c.runs(c.writing &^ c.dirty)
}

func (m *memory) unsyncedChunks() (count int) {
	for _, c := range m.order {
		if c.unsynced() != 0 {
			count++
		}
	}
	return count
}

// shrink frees all but the newest few synced chunks.
func (m *memory) shrink() {
	for limit := m.unsyncedChunks() + keptChunks; len(m.order) > limit; {
		m.evict()
	}
}

// forget drops a range of packets.
func (m *memory) forget(s Span) {
	for _, c := range m.order {
		if part := s.overlap(Span{c.first, c.first + chunkPackets}); !part.empty() {
			mask := uint64(1)<<(part.To-c.first) - uint64(1)<<(part.From-c.first)
			c.present &^= mask
			c.dirty &^= mask
			c.writing &^= mask
		}
	}
}

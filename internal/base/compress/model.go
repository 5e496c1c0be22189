package compress

import "math/bits"

// A symbol is one of 16, and its chance is out of 1<<chanceBits.
const (
	symbolBits = 4
	symbols    = 1 << symbolBits
	chanceBits = 15
	// Each symbol always keeps one part, and learning shares out the rest.
	learnt = 1<<chanceBits - symbols
)

// odds has, for each symbol, the sum of the learnt chances of those before it. They lie four to a word, so that
// finding a symbol and learning from it each take a few steps, and no branch.
type odds [symbols / 4]uint64

const eachLane = 0x0001_0001_0001_0001

func oddsOf(lane func(symbol uint64) uint64) (o odds) {
	for symbol := range uint64(symbols) {
		o[symbol/4] |= lane(symbol) << (symbol % 4 * 16)
	}
	return o
}

var (
	evenOdds = oddsOf(func(symbol uint64) uint64 { return symbol * learnt / symbols })
	keptOdds = oddsOf(func(symbol uint64) uint64 { return symbol })
	// lanesAfter masks the sums that include each symbol.
	lanesAfter = func() (masks [symbols]odds) {
		for seen := range masks {
			masks[seen] = oddsOf(func(symbol uint64) uint64 { return 0xFFFF * min(max(symbol, uint64(seen))-uint64(seen), 1) })
		}
		return masks
	}()
)

func (o *odds) share(symbol uint32) share {
	next := symbol + 1
	from, to := uint16(o[symbol/4%4]>>(symbol%4*16)), uint16(o[next/4%4]>>(next%4*16))+uint16(next/symbols*learnt)
	return share{uint32(from) + symbol, uint32(to-from) + 1, chanceBits}
}

// find returns the symbol whose share has that point.
func (o *odds) find(point uint32) uint32 {
	// A lane keeps its top bit where its symbol starts at or before the point.
	const tops = eachLane << chanceBits
	points := uint64(point)*eachLane | tops
	reached := (points-o[0]-keptOdds[0])&tops | (points-o[1]-keptOdds[1])&tops>>1 | (points-o[2]-keptOdds[2])&tops>>2 | (points-o[3]-keptOdds[3])&tops>>3
	return uint32(bits.OnesCount64(reached) - 1)
}

// learn takes one part in 1<<shift from every symbol, and gives it to this one.
func (o *odds) learn(symbol uint32, shift uint8) {
	shift %= 16
	inLane, gain, after := uint64(0xFFFF>>shift)*eachLane, uint64(learnt>>shift)*eachLane, &lanesAfter[symbol%symbols]
	o[0] += gain&after[0] - o[0]>>shift&inLane
	o[1] += gain&after[1] - o[1]>>shift&inLane
	o[2] += gain&after[2] - o[2]>>shift&inLane
	o[3] += gain&after[3] - o[3]>>shift&inLane
}

// A context is a hash of whatever a symbol is foreseen from.
type context uint32

func (c context) and(more uint32) context { return (c ^ c>>15 + context(more) + 1) * 0x9E3779B1 }

// contexts are a narrow context, which foresees well once it has been seen, and a broad one that stands in until then.
type contexts struct{ broad, narrow context }

func (c contexts) and(more uint32) contexts { return contexts{c.broad.and(more), c.narrow.and(more)} }

const (
	broadBits, narrowBits = 10, 12
	// A context learns at about one part in as many symbols as it has seen, up to mostSeen. It starts as if it had
	// seen a few.
	broadSeen, narrowSeen, mostSeen = 6, 6, 254
	// A narrow context also teaches the broad one until it has seen so many.
	grownSeen = 16
)

// model is what both ends have learnt from a stream so far.
type model struct {
	broad      [1 << broadBits]odds
	narrow     [1 << narrowBits]odds
	broadSeen  [1 << broadBits]uint8
	narrowSeen [1 << narrowBits]uint8
	// owners has the low byte of the context that each of narrow is for, or 0.
	owners [1 << narrowBits]uint8
}

func (m *model) reset() {
	for i := range m.broad {
		m.broad[i], m.broadSeen[i] = evenOdds, broadSeen
	}
	clear(m.owners[:])
}

func (c contexts) places() (broad, narrow context, owner uint8) {
	return c.broad >> (32 - broadBits), c.narrow >> (32 - narrowBits), max(uint8(c.narrow>>8), 1)
}

func (m *model) foresee(c contexts) *odds {
	broad, narrow, owner := c.places()
	if m.owners[narrow] == owner {
		return &m.narrow[narrow]
	}
	return &m.broad[broad]
}

// learn takes in a symbol. A new narrow context pushes out any other that has its place.
func (m *model) learn(c contexts, symbol uint32) {
	broad, narrow, owner := c.places()
	if m.owners[narrow] != owner {
		m.owners[narrow], m.narrow[narrow], m.narrowSeen[narrow] = owner, m.broad[broad], narrowSeen
	}
	if m.narrowSeen[narrow] < grownSeen {
		m.broad[broad].learn(symbol, see(&m.broadSeen[broad]))
	}
	m.narrow[narrow].learn(symbol, see(&m.narrowSeen[narrow]))
}

// see counts a symbol, and returns the shift at which to learn it.
func see(seen *uint8) uint8 {
	*seen = min(*seen+1, mostSeen)
	return uint8(bits.Len8(*seen) - 1)
}

package compress

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// The parser is no part of the format, so these may change freely. They trade the encoder's time for room.
const (
	// window is how many bytes are parsed at a time, and so the longest copy.
	window = 2048
	// tries is how many earlier places with the same hashBytes are compared.
	tries, hashBytes, hashBits = 8, 4, 15
	// Only the latest mostOlder places lead on to earlier ones, since each takes four bytes.
	mostOlder = 1 << 18
	// A copy of surelyBest bytes is taken without a look at other ways through it.
	surelyBest = 256
	// leastRecent is the shortest copy worth trying at a recent distance.
	leastRecent = 2
	// tokenPrice is added to each token, for the time that every reader spends on it.
	tokenPrice = priceOfBit
)

// parser finds the cheapest tokens for some bytes, at the model's present prices.
type parser struct {
	// origin is added to each place in newest, so that those of earlier streams lie before this one, and need no clearing.
	origin int32
	known  int // how many places have been indexed
	// newest has the last place in the history with each hash, and older is a ring of the one before each place.
	newest [1 << hashBits]int32
	older  []int32
	routes []route
	tokens []token
}

// A route is the cheapest known way to a byte of the window.
type route struct {
	price price
	last  token
	place place
}

const unreached = price(math.MaxUint32)

func hashAt(history []byte, at int) uint32 {
	return binary.LittleEndian.Uint32(history[at:]) * 0x9E3779B1 >> (32 - hashBits)
}

// restart forgets the whole history.
func (p *parser) restart() {
	if p.origin, p.known = p.origin+int32(p.known), 0; p.origin > math.MaxInt32/2 {
		p.origin = 0
		clear(p.newest[:])
	}
}

// index makes the places before end known.
func (p *parser) index(history []byte, end int) {
	end = min(end, len(history)-hashBytes+1)
	if len(p.older) < min(end, mostOlder) {
		p.older = append(make([]int32, 0, min(2*end, mostOlder)), p.older...)[:min(2*end, mostOlder)]
	}
	for at := p.known; at < end; at++ {
		newest := &p.newest[hashAt(history, at)]
		p.older[uint(at)%mostOlder], *newest = *newest-p.origin, p.origin+int32(at)
	}
	p.known = max(p.known, end)
}

// forget undoes index for a history that is about to be cut to that length.
func (p *parser) forget(history []byte, length int) {
	for at := p.known - 1; at > length-hashBytes; at-- {
		p.newest[hashAt(history, at)], p.known = p.origin+p.older[at%mostOlder], at
	}
}

// before is the last place before that one with the same hash, or not above 0. Places that were forgotten may have overwritten a window's worth.
func (p *parser) before(at int32) int32 {
	if int(at)+mostOlder < p.known+window {
		return 0
	}
	return p.older[uint32(at)%mostOlder]
}

// parse returns tokens for history from start on. They last until the next call.
func (p *parser) parse(c *coder, from place, history []byte, start int) []token {
	p.routes = slices.Grow(p.routes[:0], window+1)[:len(history)-start+1]
	for i := range p.routes {
		p.routes[i].price = unreached
	}
	p.routes[0] = route{place: from}
	for i, furthest := 0, 0; start+i < len(history); i++ {
		// A route is hopeless if another has got further for less.
		if p.routes[i].price <= p.routes[furthest].price {
			furthest = max(furthest, i+p.extend(c, p.routes[i:], history, start+i))
		}
	}
	p.tokens = p.tokens[:0]
	for i := len(p.routes) - 1; i > 0; i -= int(p.routes[i].last.length) {
		p.tokens = append(p.tokens, p.routes[i].last)
	}
	slices.Reverse(p.tokens)
	return p.tokens
}

// extend tries each token that could follow routes[0], which ends at that place, and returns the longest's length.
func (p *parser) extend(c *coder, routes []route, history []byte, at int) (longest int) {
	here := &routes[0]
	try := func(t token) {
		if price, there := here.price+tokenPrice+c.priceOf(&here.place, history[:at], t), &routes[t.length]; price < there.price {
			*there = route{price, t, here.place}
			there.place.pass(t, history[:at+int(t.length)])
		}
	}
	tryCopy := func(k kind, source, least int) {
		if beat := max(longest, least-1); at+beat < len(history) && history[source+beat] == history[at+beat] {
			if length := commonLength(history[source:], history[at:]); length > beat {
				longest = length
				try(token{kind: k, length: uint16(length), distance: uint32(at - source)})
			}
		}
	}
	for k, distance := range here.place.recent {
		tryCopy(recentCopy+kind(k), at-int(distance), leastRecent)
	}
	if p.index(history, at); at+hashBytes <= len(history) {
		for source, left := p.newest[hashAt(history, at)]-p.origin, tries; source > 0 && left > 0; source, left = p.before(source), left-1 {
			tryCopy(farCopy, int(source), hashBytes)
		}
	}
	if longest < surelyBest {
		try(literal(history[at]))
	}
	return max(longest, 1)
}

// commonLength counts the bytes with which both start. The first is the longer.
func commonLength(a, b []byte) (n int) {
	for ; n+8 <= len(b); n += 8 {
		if differ := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differ != 0 {
			return n + bits.TrailingZeros64(differ)/8
		}
	}
	for n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

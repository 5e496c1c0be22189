package compress

import (
	"math"
	"math/bits"
)

// kind is what a token does. Kinds below recents copy from as far back as a recent copy did.
type kind uint8

const (
	recents      = 4
	farCopy kind = iota + recents - 1
	endOfPiece
	literal
)

// A token is one step of a stream: a byte, a copy of earlier bytes, or the end of a piece.
type token struct {
	kind     kind
	value    byte   // of a literal
	length   uint16 // bytes that it makes
	distance uint32 // of a copy
}

// place is what the tokens so far say of the next.
type place struct {
	recent [recents]uint32 // the distances of the latest copies
	// field is the shape of the latest copy's end, such as `t="`, and literals counts the bytes since.
	// Between them they tell where in a record the stream is.
	field    context
	literals uint32
}

// preamble is what a stream's history starts with, so that every token has bytes to look back at.
var preamble [recents]byte

var firstPlace = place{recent: [recents]uint32{1, 2, 3, 4}}

// A byte's shape is itself, but is the same for all digits. Its class is also the same for all letters of one case.
var shapes, classes = func() (shapes, classes [256]byte) {
	for b := range shapes {
		switch shapes[b], classes[b] = byte(b), byte(b); {
		case b >= '0' && b <= '9':
			shapes[b], classes[b] = '0', '0'
		case b >= 'a' && b <= 'z':
			classes[b] = 'a'
		case b >= 'A' && b <= 'Z':
			classes[b] = 'A'
		}
	}
	return shapes, classes
}()

func shapeOf(text []byte) context {
	var shape uint32
	for _, b := range text {
		shape = shape*0x2F0B4C47 + uint32(shapes[b])
	}
	return context(shape)
}

const (
	// fieldBytes of a copy's end name the field that follows, and leadBytes of its start foretell its length.
	fieldBytes, leadBytes = 3, 6
	longestField          = 15
)

// pass moves p past t, which ends history.
func (p *place) pass(t token, history []byte) {
	switch t.kind {
	case literal:
		p.literals = min(p.literals+1, longestField)
	case endOfPiece:
		p.field, p.literals = 0, 0
	default:
		for i := min(t.kind, recents-1); i > 0; i-- {
			p.recent[i] = p.recent[i-1]
		}
		p.recent[0], p.field, p.literals = t.distance, shapeOf(history[len(history)-fieldBytes:]), 0
	}
}

type mode uint8

const (
	pricing mode = iota
	encoding
	decoding
)

// coder prices, writes or reads tokens. One function, token, does all three, so they cannot disagree.
type coder struct {
	model
	mode    mode
	price   price
	encoder rangeEncoder
	decoder rangeDecoder
	// lessons are the symbols of the last token. The model learns them only afterwards, so a price is exact.
	lessons []lesson
}

type lesson struct {
	contexts
	bits, symbol uint32
}

// A price is a length in 256ths of a bit.
type price uint32

const priceOfBit, priceOfByte price = 1 << 8, 8 << 8

// prices has the price of a bit with each chance, rounded up.
var prices = func() (prices [1 << chanceBits]uint16) {
	for chance := 1; chance < len(prices); chance++ {
		prices[chance] = uint16(math.Ceil(float64(priceOfBit) * (chanceBits - math.Log2(float64(chance)))))
	}
	return prices
}()

// The parts of a token, which keep their contexts apart.
const (
	partKind context = iota + 1
	partLiteral
	partDistance
	partLength
)

// token codes t, which follows history, and returns it. When decoding, t is ignored and the result unchecked.
func (c *coder) token(p *place, history []byte, t token) token {
	// expected is what the latest copy would have given next, had it gone on.
	last, expected := uint32(classes[history[len(history)-1]]), history[len(history)-int(p.recent[0])]
	last |= min(p.literals, 1) << 8
	kinds := contexts{partKind.and(last | uint32(classes[expected])<<16), (partKind + p.field).and(p.literals)}
	if c.symbol(kinds, 1, uint32(t.kind/literal)) == 1 {
		values := contexts{partLiteral.and(last), partLiteral.and(last | uint32(expected)<<16).and(0)}
		high := c.symbol(values, symbolBits, uint32(t.value>>symbolBits))
		low := c.symbol(values.and(high), symbolBits, uint32(t.value%treeSize))
		return token{kind: literal, value: byte(high<<symbolBits | low), length: 1}
	}
	switch t.kind = kind(c.symbol(kinds.and(0), 3, uint32(t.kind))); {
	case t.kind < recents:
		t.distance = p.recent[t.kind]
	case t.kind == farCopy:
		t.distance = c.number(contexts{partDistance.and(0), (partDistance + p.field).and(0).and(0)}, t.distance, symbolBits)
	default:
		return token{kind: endOfPiece}
	}
	source := history[len(history)-min(int(t.distance), len(history)):]
	lead := shapeOf(source[:min(len(source), leadBytes)])
	t.length = uint16(c.number(contexts{partLength.and(uint32(t.kind / farCopy)), (partLength + lead).and(longestField + 1)}, uint32(t.length), 2*symbolBits))
	return t
}

// number codes a number above 0: how many bits follow its leading 1, and then those, of which only the first can be foreseen.
func (c *coder) number(in contexts, n, foreseen uint32) uint32 {
	const long = treeSize - 1
	left := uint32(bits.Len32(n|1) - 1)
	if short := c.symbol(in, symbolBits, min(left, long)); short < long {
		left = short
	} else {
		left = long + c.symbol(in.and(0), 3, left-long)
	}
	coded := uint32(1)
	for size := left; left > 0; {
		step := min(left, symbolBits)
		next := n >> (left - step) % (1 << step)
		if size-left < foreseen {
			next = c.symbol(in.and(coded<<5|size), step, next)
		} else {
			next = c.code(&evenTree, step, next)
		}
		coded, left = coded<<step|next, left-step
	}
	return coded
}

func (c *coder) symbol(in contexts, bits, symbol uint32) uint32 {
	if symbol = c.code(c.foresee(in), bits, symbol); c.mode != pricing {
		c.lessons = append(c.lessons, lesson{in, bits, symbol})
	}
	return symbol
}

func (c *coder) code(t *tree, bits, symbol uint32) uint32 {
	switch path := symbol | 1<<bits; c.mode {
	case pricing:
		sum := c.price
		for ; path > 1; path >>= 1 {
			zero := path&1 - 1
			sum += price(prices[(t[path>>1%treeSize].chance()^zero-zero)%(1<<chanceBits)])
		}
		c.price = sum
	case encoding:
		for ; bits > 0; bits-- {
			c.encoder.bit(t[path>>bits%treeSize].chance(), path>>(bits-1)&1)
		}
	case decoding:
		return c.decoder.symbol(t, bits)
	}
	return symbol
}

// learnToken teaches the model the token just written or read.
func (c *coder) learnToken() {
	for _, l := range c.lessons {
		c.learn(l.contexts, l.bits, l.symbol)
	}
	c.lessons = c.lessons[:0]
}

func (c *coder) priceOf(p *place, history []byte, t token) price {
	c.mode, c.price = pricing, 0
	c.token(p, history, t)
	return c.price
}

package book

import (
	"bytes"
	"io"
	"math/bits"
	"time"

	"github.com/klauspost/compress/flate"
)

// MostGrowth is how many times longer a text may be than its code. Codes are padded to keep it so.
const MostGrowth = 64

// deflated is the first byte of a code whose rest is DEFLATE.
const deflated = 255

// Coder writes and reads codes. What it returns lasts until its next call. The zero value is ready.
type Coder struct {
	// Own is a site's book, which is tried before the built-in one, or nil.
	Own *Book

	text
	// started has only the words of startedAt, which a packet's updates share. builtIn is nil until it has any.
	started   text
	startedAt time.Time
	builtIn   *Book

	writer, reader ranger
	usesOwn        bool
	kept           []byte
	options        []option
	deflater       *flate.Writer
	inflater       io.Reader
	flat           bytes.Buffer
}

// Encode gives a text's code. It is shortest if any time in the text is near the clock.
func (c *Coder) Encode(plain []byte, clock time.Time) []byte {
	const leastDeflated, goodGain = 64, 12
	code := c.encode(plain, clock, 0)
	if c.Own != nil && len(code) > len(plain)/goodGain { // it may be of a feed that the site's book would mislead
		c.kept = append(c.kept[:0], code...)
		if code = c.encode(plain, clock, 1); len(code) >= len(c.kept) {
			code = c.kept
		}
	}
	// Prose, other scripts and binary data have no words that a book knows.
	if len(code) > max(len(plain)/4, leastDeflated) {
		if c.deflate(plain); c.flat.Len() < len(code) {
			code = c.flat.Bytes()
		}
	}
	return append(code, make([]byte, max(0, (len(plain)+MostGrowth-1)/MostGrowth-len(code)))...)
}

// encode goes without the site's book if shunsOwn is 1.
func (c *Coder) encode(plain []byte, clock time.Time, shunsOwn int) []byte {
	c.writer.write()
	c.begin(&c.writer, clock, shunsOwn)
	if c.bytes = append(c.bytes, plain...); c.writer.pick(rarely, quotingOf(plain)) > 0 {
		swapQuotes(c.bytes[c.end():])
	}
	for {
		next := firstWord(c.bytes[c.end():])
		if c.write(next); len(next) == 0 {
			return c.writer.end()
		}
		c.push(len(next))
	}
}

func (c *Coder) begin(r *ranger, clock time.Time, shunsOwn int) {
	if c.builtIn == nil || !clock.Equal(c.startedAt) {
		c.started.start(clock)
		c.builtIn, c.startedAt = builtIn(), clock
	}
	bytes, words := append(c.bytes[:0], c.started.bytes...), append(c.words[:0], c.started.words...)
	c.text = c.started
	c.bytes, c.words = bytes, words
	c.usesOwn = c.Own != nil && r.pick(rarely, shunsOwn) == 0
}

// rarely is for a choice that is seldom 1.
var rarely = []entry{{from: 0, to: 15}, {from: 15, to: 16}}

// quotingOf is 1 for XML with single quotes. A code says whether the two kinds are swapped, so that one book serves both.
func quotingOf(plain []byte) int {
	return min(max(bytes.Count(plain, []byte("'"))-bytes.Count(plain, []byte(`"`))-4, 0), 1)
}

func swapQuotes(text []byte) {
	for i, b := range text {
		if b == '"' || b == '\'' {
			text[i] ^= '"' ^ '\''
		}
	}
}

func (c *Coder) deflate(plain []byte) {
	if c.deflater == nil {
		c.deflater, _ = flate.NewWriter(nil, 6) // the higher levels take longer to start than to run
	}
	c.flat.Reset()
	c.flat.WriteByte(deflated)
	c.deflater.Reset(&c.flat)
	_, _ = c.deflater.Write(plain) // a buffer takes everything
	_ = c.deflater.Close()
}

// steps is how many tables a word may be looked for in.
const steps = ownLevels + levels

// table is nil if the book has none for that step.
func (c *Coder) table(step int) *table {
	switch {
	case step >= ownLevels:
		return c.builtIn.index.slotOf(c.context(step - ownLevels)).table
	case c.usesOwn:
		return c.Own.index.slotOf(c.context(step)).table
	}
	return nil
}

// write codes a word in the cheapest way. An empty one ends the text.
func (c *Coder) write(next []byte) {
	var tables [steps]*table
	var best option
	step, index, least, escapes := steps, 0, price(1<<20), price(0)
	c.options = c.options[:0]
	for s := 0; s < steps && escapes < least; s++ {
		t := c.table(s)
		if tables[s] = t; t == nil {
			continue
		}
		if len(c.options) == 0 {
			if e := &t.entries[0]; e.price < 1 && e.kind() == literal && e.word == string(next) { // nothing can be cheaper
				c.writer.pick(t.entries, 0)
				return
			}
			c.options = c.text.options(c.options, next)
		}
		if i, o, total := t.cheapest(c.options, next, least-escapes); i >= 0 {
			step, index, best, least = s, i, o, escapes+total
		}
		escapes += t.entries[len(t.entries)-1].price
	}
	for _, t := range tables[:step] {
		if t != nil {
			c.writer.pick(t.entries, len(t.entries)-1)
		}
	}
	if step < steps {
		c.writer.pick(tables[step].entries, index)
	}
	switch best.kind() {
	case back, near:
		c.writer.sized(best.value, best.size())
	case alike:
		c.spell(&c.writer, next, int(best.subject()), len(next))
	case shape:
		c.spell(&c.writer, next, int(best.subject()), best.size())
	case escape:
		c.spell(&c.writer, next, c.writer.flat(alphabetOf(next), len(alphabets)), 0)
	}
}

// spell writes a word, or reads one onto the text. All words of one length and alphabet cost the same.
func (c *Coder) spell(r *ranger, next []byte, alphabet, length int) {
	if length == 0 {
		length = int(r.sized(uint64(len(next)), r.flat(bits.Len(uint(len(next))), 1+bits.Len(longestWord))))
	}
	for i := range length {
		in := alphabet
		if alphabet == capitalised && i == 0 {
			in = upper
		}
		if r.reading {
			c.bytes = append(c.bytes, alphabets[in][r.flat(0, len(alphabets[in]))])
		} else {
			r.flat(int(placeIn[in][next[i]]), len(alphabets[in]))
		}
	}
}

// Decode undoes Encode, given the same clock and books. It reports false for a code that grows too much.
func (c *Coder) Decode(code []byte, clock time.Time) (plain []byte, ok bool) {
	most := MostGrowth * len(code)
	if len(code) > 0 && code[0] == deflated {
		c.flat.Reset()
		if c.inflater == nil {
			c.inflater = flate.NewReader(nil)
		}
		_ = c.inflater.(flate.Resetter).Reset(bytes.NewReader(code[1:]), nil) // never fails
		_, err := c.flat.ReadFrom(io.LimitReader(c.inflater, int64(most)+1))
		return c.flat.Bytes(), err == nil && c.flat.Len() <= most
	}
	c.reader.read(code)
	c.begin(&c.reader, clock, 0)
	quoting := c.reader.pick(rarely, 0)
	for first := len(c.bytes); len(c.bytes)-first <= most; c.push(len(c.bytes) - c.end()) {
		if c.read(); len(c.bytes) == c.end() {
			if quoting > 0 {
				swapQuotes(c.bytes[first:])
			}
			return c.bytes[first:], len(code) > 0
		}
	}
	return nil, false
}

// read puts the next word's bytes onto the text.
func (c *Coder) read() {
	r, e := &c.reader, &entry{}
	for step := 0; step < steps && e.kind() == escape; step++ {
		if t := c.table(step); t != nil {
			e = &t.entries[r.pick(t.entries, 0)]
		}
	}
	switch e.kind() {
	case literal:
		c.bytes = append(c.bytes, e.word...)
	case same:
		c.bytes = append(c.bytes, c.word(c.source(e.subject()))...)
	case back:
		c.bytes = append(c.bytes, c.word(int32(max(0, int64(len(c.words))-int64(max(1, r.sized(0, e.size()))))))...)
	case near:
		if i, zigzag := c.source(e.subject()), r.sized(0, e.size()); c.words[i].class > number {
			from, modulus := numberOf(c.word(i))
			for to, unit := (from+(int64(zigzag>>1)^-int64(zigzag&1))%modulus+modulus)%modulus, modulus/10; unit > 0; unit /= 10 {
				c.bytes = append(c.bytes, '0'+byte(to/unit%10))
			}
		}
	case alike:
		c.spell(r, nil, int(e.subject()), len(c.word(c.source(0))))
	case shape:
		c.spell(r, nil, int(e.subject()), e.size())
	case escape:
		c.spell(r, nil, r.flat(0, len(alphabets)), 0)
	}
}

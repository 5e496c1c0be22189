package book

import (
	"bytes"
	"math"
	"math/bits"
)

// A way makes a word. Its top byte is its kind, the next its size, and the low half its subject.
type way uint64

const (
	escape  = iota // none of this table's: try the next, and after the last spell it out
	literal        // the word whose hash is its subject
	same           // the word in that slot
	back           // the word so many back, a number of size bits
	near           // the number in that slot, give or take one of size bits
	alike          // as many letters of that alphabet as the pointer's word has
	shape          // size letters of that alphabet, or any count if size is 0
)

func wayOf(kind, size int, subject uint32) way { return way(kind)<<56 | way(size)<<48 | way(subject) }

func (w way) kind() int       { return int(w >> 56) }
func (w way) size() int       { return int(uint8(w >> 48)) }
func (w way) subject() uint32 { return uint32(w) }

// A price is in bits.
type price = float32

var letterPrices = func() (prices [len(alphabets)]price) {
	for a, members := range alphabets {
		prices[a] = price(math.Log2(float64(len(members))))
	}
	return prices
}()

// option is a way to make one word, with the price and value of what it leaves to be written.
type option struct {
	way
	extra price
	value uint64
}

func numberOf(word []byte) (value, modulus int64) {
	for modulus = 1; len(word) > 0; word = word[1:] {
		value, modulus = value*10+int64(word[0]-'0'), modulus*10
	}
	return value, modulus
}

// options lists the ways to make the next word. The literal is first, and the shape of any length last.
func (t *text) options(all []option, next []byte) []option {
	const leastCount = 9 // digits of a time or the like, which another of that length is likely to be near
	h, alphabet := hash(next), alphabetOf(next)
	all = append(all[:0], option{way: wayOf(literal, 0, h)})
	spelled := letterPrices[alphabet] * price(len(next))
	try := func(slot uint32) {
		switch i := t.source(slot); {
		case i == 0:
		case bytes.Equal(next, t.word(i)):
			all = append(all, option{way: wayOf(same, 0, slot)})
		case alphabet == digits && t.words[i].class == number+uint32(len(next)):
			from, modulus := numberOf(t.word(i))
			to, _ := numberOf(next)
			step := (to-from+modulus+modulus/2)%modulus - modulus/2
			if zigzag := uint64(step<<1 ^ step>>63); price(bits.Len64(zigzag)) < spelled {
				all = append(all, option{wayOf(near, bits.Len64(zigzag), slot), price(bits.Len64(zigzag) - 1), zigzag})
			}
		}
	}
	if try(0); len(next) >= leastCount && len(next) <= longestNumber && t.byLength[len(next)] != 0 {
		try(t.words[t.byLength[len(next)]].slot)
	}
	if i := t.earlier(next, h); i != 0 && len(next) > 1 {
		distance := uint64(len(t.words) - int(i))
		try(t.words[t.words[i].first].slot)
		all = append(all, option{wayOf(back, bits.Len64(distance), 0), price(bits.Len64(distance) - 1), distance})
	}
	if len(next) > 0 && len(next) == len(t.word(t.source(0))) {
		all = append(all, option{way: wayOf(alike, 0, uint32(alphabet)), extra: spelled})
	}
	if len(next) > 0 {
		all = append(all, option{way: wayOf(shape, len(next), uint32(alphabet)), extra: spelled})
	}
	return append(all, option{way: wayOf(shape, 0, uint32(alphabet)), extra: spelled + price(2+bits.Len(uint(len(next))))})
}

// cheapest finds the entry of t that makes a word for less than a price, or gives -1.
func (t *table) cheapest(options []option, next []byte, least price) (index int, best option, _ price) {
	index = -1
	for _, o := range options {
		if o.extra >= least { // no entry has a price below zero
			continue
		}
		if i := t.find(o.way); i >= 0 && t.entries[i].price+o.extra < least && (o.kind() != literal || t.entries[i].word == string(next)) {
			index, best, least = i, o, t.entries[i].price+o.extra
		}
	}
	return index, best, least
}

func (t *table) find(w way) int {
	if t.places != nil {
		return int(t.places[w]) - 1
	}
	for i := range t.entries {
		if t.entries[i].way == w {
			return i
		}
	}
	return -1
}

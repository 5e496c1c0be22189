// Package book shrinks each update alone, against tables that never change.
//
// An update is cut into words. What came just before a word chooses some tables, which list the likely ways to make it:
// a known word, one from earlier in the update, a number near an earlier one, or a shape such as seven digits.
// So its code depends on nothing but itself, the time and the book. journal/books.md has the designs that lost.
//
// All but learn.go and the choice of ways is a stored format, which docs/design/packets.md describes.
package book

import (
	"bytes"
	"compress/flate"
	_ "embed" // for the built-in book
	"encoding/binary"
	"errors"
	"io"
	"math"
	"sync"
)

// Book has a table for each context that it knows.
type Book struct {
	tables map[uint32]*table
	index  index // of one that was parsed
}

type table struct {
	entries []entry        // the likeliest first, and the escape last
	places  map[way]uint16 // from 1, if they are many
}

type entry struct {
	way
	word     string // of a literal
	from, to uint32 // its share of the table
	price    price
}

// Logs need this book for good, so its file is named by its hash. recipe_test.go made it.
//
//go:embed builtin/da57fe2daa862d58.book
var builtInBytes []byte

var builtIn = sync.OnceValue(func() *Book {
	b, _ := Parse(builtInBytes) // a test has read the same bytes
	return b
})

// These bound the memory that a book takes, and the time that a word does.
const mostInflation, mostEntries, mostWeight = 8, 1024, 1 << 12

// ErrMalformed means that bytes are no book.
var ErrMalformed = errors.New("malformed book")

// Parse reads what Learn gives. Inflated, that is each table's context and count of entries, and then their ways and weights.
func Parse(stored []byte) (*Book, error) {
	mostInflated := mostInflation * max(len(stored), MaxSize)
	raw, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(stored)), int64(mostInflated)+1))
	sound, all, b := err == nil && len(raw) <= mostInflated, string(raw), &Book{tables: map[uint32]*table{}}
	number := func(most uint64) uint64 {
		value, size := binary.Uvarint(raw)
		if sound = sound && size > 0 && value <= most; !sound {
			return 0
		}
		raw = raw[size:]
		return value
	}
	for context := uint32(0); sound && len(raw) > 0; {
		context += uint32(number(math.MaxUint32))
		t, total := make([]entry, 1+number(mostEntries-1)), uint32(0)
		for i := range t {
			e := &t[i]
			if i < len(t)-1 {
				kind, size := int(number(shape)), int(number(longestWord))
				if kind != literal {
					e.way = wayOf(kind, size, uint32(number(math.MaxUint32)))
				} else if sound = sound && size <= len(raw); sound {
					e.way, e.word, raw = wayOf(literal, 0, hash(raw[:size])), all[len(all)-len(raw):][:size], raw[size:]
				}
				sound = sound && kind != escape && (kind < alike || e.subject() <= anyByte) && (kind != near && kind != back || size < 63)
			}
			e.from, e.to = total, total+1+uint32(number(mostWeight-1))
			total = e.to
		}
		b.tables[context] = newTable(t)
	}
	if !sound {
		return nil, ErrMalformed
	}
	b.index = indexOf(b.tables)
	return b, nil
}

func newTable(entries []entry) *table {
	const many = 24
	t := &table{entries: entries}
	if len(entries) >= many {
		t.places = make(map[way]uint16, len(entries))
	}
	for i := range entries {
		e := &entries[i]
		if e.price = price(math.Log2(float64(entries[len(entries)-1].to) / float64(e.to-e.from))); t.places != nil {
			t.places[e.way] = uint16(i + 1)
		}
	}
	return t
}

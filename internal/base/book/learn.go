package book

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"time"
)

// Sample is a text, and the clock that it might be coded with.
type Sample struct {
	Text  []byte
	Clock time.Time
}

// counts has a weight for each way in each context.
type counts map[uint32]map[way]int

func (c counts) add(context uint32, w way, weight int) (sum int) {
	if c[context] == nil {
		c[context] = map[way]int{}
	}
	c[context][w] += weight
	return c[context][w]
}

type learner struct {
	samples []Sample
	levels  int
	words   map[way]string // of the literals
	text
}

// each calls visit before each word of each sample, and before its end.
func (l *learner) each(visit func(sample int, next []byte, options []option)) {
	var options []option
	for i, s := range l.samples {
		l.start(s.Clock)
		if l.bytes = append(l.bytes, s.Text...); quotingOf(s.Text) > 0 {
			swapQuotes(l.bytes[l.end():])
		}
		for {
			next := firstWord(l.bytes[l.end():])
			options = l.options(options, next)
			if visit(i, next, options); len(next) == 0 {
				break
			}
			l.push(len(next))
		}
	}
}

// learn makes a book of the ways that at least so many samples could use.
func (l *learner) learn(least int) *Book {
	const rounds = 3
	l.words = map[way]string{}
	b := l.draft(least)
	for range rounds {
		b = l.bookOf(l.uses(b))
	}
	return b
}

// draft prices each way by how often it could be used.
func (l *learner) draft(least int) *Book {
	type place struct {
		context uint32
		way
	}
	type tally struct{ words, samples, latest int }
	tallies := map[place]tally{}
	l.each(func(sample int, next []byte, options []option) {
		for level := range l.levels {
			for _, o := range append(options, option{}) {
				at := place{l.context(level), o.way}
				t := tallies[at]
				if t.words++; t.samples == 0 || t.latest != sample {
					t.samples, t.latest = t.samples+1, sample
				}
				if tallies[at] = t; t.samples == least && o.kind() == literal {
					l.words[o.way] = string(next)
				}
			}
		}
	})
	b := &Book{tables: map[uint32]*table{}}
	for at, t := range tallies {
		all, word := tallies[place{context: at.context}].words, l.words[at.way]
		cost := price(math.Log2(float64(all) / float64(t.words)))
		if at.kind() == literal && alphabetOf([]byte(word)) == digits {
			// A number that is common only by chance is left out, and today's date should come from the clock.
			if cost++; cost > letterPrices[digits]*price(len(word)) || cost > 6 {
				continue
			}
		} else if at.kind() != literal {
			cost += 0.5
		}
		if t.samples >= least && at.kind() != escape {
			if b.tables[at.context] == nil {
				b.tables[at.context] = &table{places: map[way]uint16{}}
			}
			t := b.tables[at.context]
			t.entries = append(t.entries, entry{way: at.way, word: word, price: cost})
			t.places[at.way] = uint16(len(t.entries))
		}
	}
	return b
}

// uses counts the cheapest ways. A broad table serves where narrow ones know nothing, so it counts only what is new to those.
func (l *learner) uses(b *Book) counts {
	const worthAnEscape = 7
	uses, none := counts{}, new(table)
	l.each(func(_ int, next []byte, options []option) {
		for level := range l.levels {
			context := l.context(level)
			t := cmp.Or(b.tables[context], none)
			i, best, _ := t.cheapest(options, next, math.MaxFloat32)
			if slices.ContainsFunc(options[1:], func(o option) bool { return o.extra+worthAnEscape < best.extra && t.find(o.way) < 0 }) {
				i, best = -1, option{}
			}
			if uses.add(context, best.way, 1) > 1 && i >= 0 {
				return
			}
		}
	})
	return uses
}

func (l *learner) bookOf(uses counts) *Book {
	const leastSurprise = 128
	b := &Book{tables: map[uint32]*table{}}
	for context, weights := range uses {
		escapes, total := 2*weights[0]+1, 0
		delete(weights, 0)
		ways := slices.SortedFunc(maps.Keys(weights), func(x, y way) int { return cmp.Or(weights[y]-weights[x], cmp.Compare(x, y)) })
		if len(ways) == 0 {
			continue
		}
		ways = ways[:min(len(ways), mostEntries-1)]
		for _, w := range ways {
			if total += 2 * weights[w]; weights[w] == 1 {
				escapes++
			}
		}
		escapes += total / leastSurprise
		scale, t, sum := 1+max(2*weights[ways[0]], escapes)/mostWeight, []entry(nil), uint32(0)
		for _, w := range append(ways, 0) {
			weight := uint32(max(cmp.Or(2*weights[w], escapes)/scale, 1))
			t, sum = append(t, entry{way: w, word: l.words[w], from: sum, to: sum + weight}), sum+weight
		}
		b.tables[context] = newTable(t)
	}
	return b
}

// store undoes Parse.
func (b *Book) store() []byte {
	var raw []byte
	numbers := func(all ...int) {
		for _, n := range all {
			raw = binary.AppendUvarint(raw, uint64(uint32(n)))
		}
	}
	last := uint32(0)
	for _, context := range slices.Sorted(maps.Keys(b.tables)) {
		numbers(int(context-last), len(b.tables[context].entries)-1)
		for _, e := range b.tables[context].entries {
			if last = context; e.kind() == literal {
				numbers(literal, len(e.word))
				raw = append(raw, e.word...)
			} else if e.kind() != escape {
				numbers(e.kind(), e.size(), int(e.subject()))
			}
			numbers(int(e.to - e.from - 1))
		}
	}
	var stored bytes.Buffer
	w, _ := flate.NewWriter(&stored, flate.BestCompression)
	_, _ = w.Write(raw) // a buffer takes everything
	_ = w.Close()
	return stored.Bytes()
}

// Learn makes a site's book of at most MaxSize. known lists the samples' words that may be in it, in order.
func Learn(samples []Sample) (stored []byte, known []string) {
	l, least, words := learner{samples: samples, levels: ownLevels}, 2, map[string]int{}
	var b *Book
	for stored == nil || len(stored) > MaxSize {
		least *= 2
		b = l.learn(least)
		stored = b.store()
	}
	l.each(func(_ int, next []byte, _ []option) {
		if len(next) > 0 && classOf(next) == name { // which may be in a context
			words[string(next)]++
		}
	})
	for _, t := range b.tables {
		for _, e := range t.entries {
			words[e.word] = least
		}
	}
	maps.DeleteFunc(words, func(word string, count int) bool { return count < least || word == "" })
	return stored, slices.Sorted(maps.Keys(words))
}

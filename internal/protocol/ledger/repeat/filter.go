package repeat

import "math/bits"

const (
	// entriesPerWord lets about one absent key in 200 through.
	entriesPerWord = 4
	// mostFiltered keeps a filter to 2 MB, and so all of them to a few times that.
	mostFiltered = 1 << 20
)

// filter is a Bloom filter of a table's keys, which spares a new key the disk. Nil rules nothing out.
type filter []uint64

func newFilter(entries uint64) filter {
	if entries > mostFiltered {
		return nil
	}
	return make(filter, 1+entries/entriesPerWord)
}

// place takes the word from the top of a key, which is a hash, and four of its bits from the bottom.
func (f filter) place(key uint64) (word, mask uint64) {
	word, _ = bits.Mul64(key, uint64(len(f)))
	return word, 1<<(key%64) | 1<<(key>>6%64) | 1<<(key>>12%64) | 1<<(key>>18%64)
}

func (f filter) add(entries []entry) {
	for i := 0; f != nil && i < len(entries); i++ {
		word, mask := f.place(entries[i].key)
		f[word] |= mask
	}
}

func (f filter) rulesOut(key uint64) bool {
	word, mask := f.place(key)
	return f != nil && f[word]&mask != mask
}

package repeat

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

// A table's file is its entries in order, in pages of
//
//	CRC-32C (4) | up to pageEntries of: key (8) | block (6) | low (1) | high (1)
//
// The CRC starts from the table's and the page's numbers, so a page is valid nowhere else.
const (
	entrySize   = 16
	pageEntries = 64
	pageSize    = 4 + pageEntries*entrySize
	tablePrefix = "index-"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// table is a file that never changes.
type table struct {
	ID, Entries uint64
	keys        filter // if it was written since the node started
}

func (t table) name() string { return fmt.Sprintf("%s%06d", tablePrefix, t.ID) }

func (t table) pages() uint64 { return (t.Entries + pageEntries - 1) / pageEntries }

func (e entry) place() uint64 { return e.block<<16 | uint64(e.low)<<8 | uint64(e.high) }

func (e entry) compare(other entry) int {
	return cmp.Or(cmp.Compare(e.key, other.key), cmp.Compare(e.place(), other.place()))
}

func (t table) sum(page uint64, entries []byte) uint32 {
	return crc32.Update(uint32(t.ID<<22^page), castagnoli, entries)
}

func (t table) appendPage(into []byte, page uint64, entries []entry) []byte {
	start := len(into)
	into = append(into, 0, 0, 0, 0)
	for _, e := range entries {
		into = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(into, e.key), e.place())
	}
	binary.BigEndian.PutUint32(into[start:], t.sum(page, into[start+4:]))
	return into
}

// read replaces into with the entries of one page.
func (t table) read(file vfs.File, page uint64, into []entry) ([]entry, error) {
	var buffer [pageSize]byte
	raw := buffer[:4+min(pageEntries, t.Entries-page*pageEntries)*entrySize]
	if n, _ := file.ReadAt(raw, int64(page)*pageSize); n < len(raw) || binary.BigEndian.Uint32(raw) != t.sum(page, raw[4:]) {
		return nil, ErrLost
	}
	into = into[:0]
	for raw = raw[4:]; len(raw) > 0; raw = raw[entrySize:] {
		place := binary.BigEndian.Uint64(raw[8:])
		into = append(into, entry{binary.BigEndian.Uint64(raw), place >> 16, uint8(place >> 8), uint8(place)})
	}
	return into, nil
}

// find appends the entries with keys from first to last.
func (t table) find(folder vfs.FS, first, last uint64, into []entry) ([]entry, error) {
	file, err := vfs.OpenToRead(folder, t.name())
	if store.IsShortage(err) {
		return nil, err
	} else if err != nil {
		return nil, ErrLost
	}
	defer func() { _ = file.Close() }() // it was only read
	page, err := t.seek(file, first)
	entries := make([]entry, 0, pageEntries)
	for ; err == nil && page < t.pages(); page++ {
		entries, err = t.read(file, page, entries)
		for _, e := range entries {
			if e.key > last {
				return into, nil
			}
			if e.key >= first {
				into = append(into, e)
			}
		}
	}
	return into, err
}

// seek returns the first page that ends at or after key. Keys are hashes, so a guess in proportion
// finds it in about three reads. Should that fail, halving bounds the cost.
func (t table) seek(file vfs.File, key uint64) (uint64, error) {
	const guesses = 6
	low, high := uint64(0), t.pages()
	lowKey, highKey := uint64(0), uint64(math.MaxUint64)
	entries := make([]entry, 0, pageEntries)
	for try := 0; low < high; try++ {
		share := 0.5
		if try < guesses && highKey > lowKey {
			share = float64(key-lowKey) / float64(highKey-lowKey)
		}
		page := min(low+uint64(share*float64(high-low)), high-1)
		var err error
		if entries, err = t.read(file, page, entries); err != nil {
			return 0, err
		}
		switch first, last := entries[0].key, entries[len(entries)-1].key; {
		case last < key:
			low, lowKey = page+1, last
		case first < key:
			return page, nil
		default:
			high, highKey = page, first
		}
	}
	return low, nil
}

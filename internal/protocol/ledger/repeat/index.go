// Package repeat says which blocks of the log to look in for a publisher's update, so that the post
// takes a retried one once, however long the log, in flat memory.
//
// It gives only hints: it may name a block that does not hold the update, and never leaves out one
// that was added. The log has the last word, so nothing is ever taken out of the index.
//
// New entries gather in memory, and are then merged with the smaller of a few sorted tables on disk.
package repeat

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cespare/xxhash/v2"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

const (
	// window is how many of a publisher's counters share a key. A stream needs an entry for each
	// window and block, and reads the disk once for each window.
	window = 256
	// MaxFresh is how many entries gather in memory before they are due on disk.
	MaxFresh = 1 << 15
	// brokenCounter is one that no publisher reaches.
	brokenCounter = math.MaxUint64
	// mostBroken is the highest counter that fits in the place of a block.
	mostBroken = 1<<48 - 1
	// maxCached bounds Index.cached, and maxAbsent Index.absent. The second covers the reports of the largest site, which are offered
	// again and again while the post cannot accept.
	maxCached, maxAbsent = 256, 1 << 16
)

// ErrLost means that a table was damaged, and that the index has emptied itself.
var ErrLost = errors.New("the index of the log is damaged")

// entry says that some of a key's counters, from low to high within their window, end in a block.
type entry struct {
	key       uint64
	block     uint64
	low, high uint8
}

func keyOf(publisher packet.Publisher, counter uint64) uint64 {
	var name [len(publisher) + 8]byte
	binary.BigEndian.PutUint64(name[copy(name[:], publisher[:]):], counter/window)
	return xxhash.Sum64(name[:])
}

// Index belongs to the node's loop. It reads there, and writes only in jobs.
type Index struct {
	folder   vfs.FS
	disk     store.Runner
	manifest *store.Value

	fresh      map[uint64][]entry
	freshCount int
	tables     []table             // oldest first
	cached     map[uint64][]entry  // what tables hold under keys that were lately asked for
	absent     map[uint64]struct{} // such keys under which they hold nothing
	lastID     uint64
	saving     *save // nil unless Save has work left
	busy       bool  // a job is running
}

// Add notes that an update ends in that block.
func (x *Index) Add(publisher packet.Publisher, counter, block uint64) {
	key, place := keyOf(publisher, counter), uint8(counter%window)
	entries := x.fresh[key]
	if n := len(entries); n > 0 && entries[n-1].block == block {
		last := &entries[n-1]
		last.low, last.high = min(last.low, place), max(last.high, place)
		return
	}
	x.fresh[key] = append(entries, entry{key, block, place, place})
	x.freshCount++
}

// AddBroken notes that a publisher has reached a counter, though the update before is not known.
func (x *Index) AddBroken(publisher packet.Publisher, counter uint64) {
	x.Add(publisher, brokenCounter, min(counter, mostBroken)) // in the place of a block
}

// Breaks lists the counters that AddBroken was given. Its errors are those of Blocks.
func (x *Index) Breaks(publisher packet.Publisher) ([]uint64, error) {
	return x.Blocks(publisher, brokenCounter, nil)
}

// Full reports that it is time to Save.
func (x *Index) Full() bool { return x.freshCount >= MaxFresh }

// Blocks appends the blocks in which an update may end. Errors but ErrLost may pass.
func (x *Index) Blocks(publisher packet.Publisher, counter uint64, into []uint64) ([]uint64, error) {
	key, place := keyOf(publisher, counter), uint8(counter%window)
	stored, err := x.stored(key)
	var frozen []entry
	if x.saving != nil {
		frozen = x.saving.frozen[key]
	}
	for _, entries := range [...][]entry{stored, frozen, x.fresh[key]} {
		for _, e := range entries {
			if e.low <= place && place <= e.high {
				into = append(into, e.block)
			}
		}
	}
	return into, err
}

func (x *Index) stored(key uint64) ([]entry, error) {
	entries, ok := x.cached[key]
	if _, absent := x.absent[key]; ok || absent || len(x.tables) == 0 {
		return entries, nil
	}
	for _, t := range x.tables {
		if t.keys.rulesOut(key) {
			continue
		}
		var err error
		if entries, err = t.find(x.folder, key, key, entries); err != nil {
			return nil, x.failed(err)
		}
	}
	if entries == nil {
		putWithin(x.absent, maxAbsent, key, struct{}{})
	} else {
		putWithin(x.cached, maxCached, key, entries)
	}
	return entries, nil
}

func putWithin[K comparable, V any](cache map[K]V, most int, key K, value V) {
	if len(cache) >= most {
		clear(cache)
	}
	cache[key] = value
}

func (x *Index) failed(err error) error {
	if errors.Is(err, ErrLost) {
		x.Reset()
	}
	return err
}

// Reset forgets everything. The files go with the next Save.
func (x *Index) Reset() {
	x.fresh, x.freshCount, x.cached = map[uint64][]entry{}, 0, map[uint64][]entry{}
	x.tables, x.saving, x.absent = nil, nil, map[uint64]struct{}{}
}

package repeat

import (
	"errors"
	"math"
	"slices"

	"tidecast/internal/base/vfs"
)

// stepPages is about how much one job writes: 256 KB, which holds up the log's syncs for a few milliseconds.
const stepPages = 256

// merge writes one table from fresh entries and older tables. Keys are hashes, so equal ranges of them make
// equal steps. Only the running job touches it.
type merge struct {
	out    table
	fresh  map[uint64][]entry
	tables []table
	from   uint64  // the first key of the next step
	spare  []entry // what did not fill the last step's last page
}

func newMerge(id uint64, fresh map[uint64][]entry, tables []table) *merge {
	mostKeys := uint64(len(fresh))
	for _, t := range tables {
		mostKeys += t.Entries
	}
	return &merge{out: table{ID: id, keys: newFilter(mostKeys)}, fresh: fresh, tables: tables}
}

// step writes and syncs the next pages, and reports whether they were the last. After an error the merge is spoilt.
func (m *merge) step(folder vfs.FS) (finished bool, err error) {
	steps := uint64(1)
	for _, t := range m.tables {
		steps += t.pages() / stepPages
	}
	to, entries := m.from+min(math.MaxUint64/steps, math.MaxUint64-m.from), m.spare
	for _, t := range m.tables {
		if entries, err = t.find(folder, m.from, to, entries); err != nil {
			return false, err
		}
	}
	for key, fresh := range m.fresh {
		if m.from <= key && key <= to {
			entries = append(entries, fresh...)
		}
	}
	slices.SortFunc(entries, entry.compare)
	entries = slices.Compact(entries) // repeats come of reading part of the log twice
	m.out.keys.add(entries)
	finished, m.from = to == math.MaxUint64, to+1

	var raw []byte
	offset := int64(m.out.pages()) * pageSize
	for len(entries) >= pageEntries || finished && len(entries) > 0 {
		page := entries[:min(len(entries), pageEntries)]
		raw, entries = m.out.appendPage(raw, m.out.pages(), page), entries[len(page):]
		m.out.Entries += uint64(len(page))
	}
	m.spare = entries
	file, err := folder.Open(m.out.name(), true)
	if err != nil {
		return false, err
	}
	if _, err = file.WriteAt(raw, offset); err == nil {
		err = file.Sync()
	}
	return finished, errors.Join(err, file.Close())
}

package repeat

import (
	"errors"
	"slices"

	"tidecast/internal/base/vfs"
)

// stepPages is how much one job writes: 1 MB, which holds up the log's syncs for a few milliseconds.
const stepPages = 1024

// merge writes one table from sorted sources, a step at a time. Only the running job touches it.
type merge struct {
	folder  vfs.FS
	out     table
	sources []*source
	last    entry // that was written
}

// source is the entries in hand, and the rest of the table that they come from, if any.
type source struct {
	entries []entry
	table   table
	page    uint64
	file    vfs.File // during a step
}

func newMerge(folder vfs.FS, id uint64, frozen map[uint64][]entry, tables []table) *merge {
	var all []entry
	for _, entries := range frozen {
		all = append(all, entries...)
	}
	slices.SortFunc(all, entry.compare)
	m := &merge{folder: folder, out: table{ID: id}, sources: []*source{{entries: all}}}
	for _, t := range tables {
		m.sources = append(m.sources, &source{table: t})
	}
	return m
}

// step writes and syncs the next pages, and reports whether they were the last. After an error the merge is spoilt.
func (m *merge) step() (finished bool, err error) {
	defer func() {
		for _, s := range m.sources {
			if s.file != nil {
				_, s.file = s.file.Close(), nil // it was only read
			}
		}
	}()
	first := m.out.pages()
	var raw []byte
	entries := make([]entry, 0, pageEntries)
	for page := first; page < first+stepPages && !finished; page++ {
		if entries, err = m.nextPage(entries[:0]); err != nil {
			return false, err
		}
		if finished = len(entries) < pageEntries; len(entries) > 0 {
			raw = m.out.appendPage(raw, page, entries)
		}
	}
	file, err := m.folder.Open(m.out.name(), true)
	if err != nil {
		return false, err
	}
	if _, err = file.WriteAt(raw, int64(first)*pageSize); err == nil {
		err = file.Sync()
	}
	return finished, errors.Join(err, file.Close())
}

// nextPage drops repeated entries, which come of reading part of the log twice.
func (m *merge) nextPage(entries []entry) ([]entry, error) {
	for len(entries) < pageEntries {
		var least *source
		for _, s := range m.sources {
			if err := s.refill(m.folder); err != nil {
				return nil, err
			}
			if len(s.entries) > 0 && (least == nil || s.entries[0].compare(least.entries[0]) < 0) {
				least = s
			}
		}
		if least == nil {
			break
		}
		if e := least.entries[0]; m.out.Entries == 0 || e != m.last {
			entries, m.last = append(entries, e), e
			m.out.Entries++
		}
		least.entries = least.entries[1:]
	}
	return entries, nil
}

func (s *source) refill(folder vfs.FS) (err error) {
	if len(s.entries) > 0 || s.page >= s.table.pages() {
		return nil
	}
	if s.file == nil {
		file, err := s.table.open(folder)
		if err != nil {
			return err
		}
		s.file = file
	}
	s.entries, err = s.table.read(s.file, s.page, make([]entry, 0, pageEntries))
	s.page++
	return err
}

package repeat

import (
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
)

const (
	manifestName    = "index"
	manifestVersion = 1
	// oldCheckpoint is the table of repeats that the first release kept.
	oldCheckpoint = "repeats.state"
	// fanIn is about how many tables of one size are merged into one. More would mean fewer writes, and more reads.
	fanIn = 4
)

// Coverage says which packets have been added: the first End of Term's history, but for Gaps.
type Coverage struct {
	Term packet.Term
	End  uint64
	Gaps store.Spans `json:",omitempty"`
	// Waived is the packet before which gaps are taken to hold no update that will be offered again.
	Waived uint64 `json:",omitempty"`
}

// manifest names the tables that make up the index, and what they cover.
type manifest struct {
	Version int
	Coverage
	Tables []table
}

// save takes frozen entries to the disk, by stages of one sync each.
type save struct {
	stage    stage
	coverage Coverage
	frozen   map[uint64][]entry // until the new table can be read
	kept     int                // tables that are not merged
	merge    *merge
}

type stage uint8

const (
	merging stage = iota
	naming
	recording
)

// Open returns what was last saved. An index that cannot be read is an empty one: it is only a short cut.
func Open(folder vfs.FS, disk store.Runner) (*Index, Coverage) {
	x := &Index{folder: folder, disk: disk}
	x.Reset()
	names, _ := folder.List() // a folder that cannot be listed fails every Save
	for _, name := range names {
		if id, err := strconv.ParseUint(strings.TrimPrefix(name, tablePrefix), 10, 64); err == nil {
			x.lastID = max(x.lastID, id)
		}
	}
	var data []byte
	var saved manifest
	x.manifest, data, _ = store.OpenValue(folder, disk, manifestName)
	if json.Unmarshal(data, &saved) != nil || saved.Version != manifestVersion {
		return x, Coverage{}
	}
	for _, t := range saved.Tables {
		x.tables, x.lastID = append(x.tables, t), max(x.lastID, t.ID)
	}
	return x, saved.Coverage
}

// CheckManifest saves the list of tables again if its file is damaged. If that fails, the next call meets the same damage.
func (x *Index) CheckManifest() {
	if x.manifest != nil {
		x.manifest.Check(func(time.Duration, error) {})
	}
}

// Saving reports whether an earlier Save is unfinished.
func (x *Index) Saving() bool { return x.saving != nil }

// Save begins to make all that has been added durable. Step does the work.
func (x *Index) Save(coverage Coverage) {
	coverage.Gaps = slices.Clone(coverage.Gaps)
	s := &save{coverage: coverage, frozen: x.fresh, kept: len(x.tables)}
	newer := uint64(x.freshCount)
	for i, t := range slices.Backward(x.tables) {
		if t.Entries*(fanIn-1) <= newer {
			s.kept = i
		}
		newer += t.Entries
	}
	x.saving, x.fresh, x.freshCount = s, map[uint64][]entry{}, 0
}

// Step starts the next job of a Save, unless one is running. done hears how it ended. A later Step
// tries again, but not after ErrLost.
func (x *Index) Step(done store.Done) {
	s := x.saving
	if s == nil || x.busy {
		return
	}
	x.busy = true
	then := func(next func()) store.Done {
		return func(now time.Duration, err error) {
			switch x.busy = false; {
			case x.saving != s:
				err = nil
			case err != nil:
				s.merge = nil
				err = x.failed(err)
			default:
				next()
			}
			done(now, err)
		}
	}
	switch s.stage {
	case merging:
		x.mergeStep(s, then)
	case naming:
		x.disk.Run(x.folder.SyncDir, then(func() { s.stage++ }))
	case recording:
		x.record(manifest{manifestVersion, s.coverage, x.tables}, then(func() { x.saving = nil }))
	}
}

func (x *Index) mergeStep(s *save, then func(next func()) store.Done) {
	id, m, tables := x.lastID+1, s.merge, slices.Clone(x.tables)
	var finished bool
	x.disk.Run(func() (err error) {
		if m == nil {
			sweep(x.folder, tables)
			m = newMerge(id, s.frozen, tables[s.kept:])
		}
		if finished, err = m.step(x.folder); err != nil {
			_ = x.folder.Remove(m.out.name()) // a full disk needs the room; failing that, the next sweep takes it
		}
		return err
	}, then(func() {
		if s.merge = m; finished {
			x.tables, x.lastID = append(x.tables[:s.kept], m.out), id
			for key := range s.frozen {
				delete(x.absent, key)
			}
			s.stage, s.frozen, s.merge = naming, nil, nil
			clear(x.cached)
		}
	}))
}

func (x *Index) record(m manifest, done store.Done) {
	data, err := json.Marshal(m)
	if err == nil && x.manifest == nil {
		x.manifest, _, err = store.OpenValue(x.folder, x.disk, manifestName)
	}
	if x.manifest == nil {
		x.disk.Run(func() error { return err }, done)
		return
	}
	x.manifest.Set(data, done)
}

// sweep removes the files that the last save left behind. What it fails to remove, it meets again.
func sweep(folder vfs.FS, tables []table) {
	names, _ := folder.List()
	for _, name := range names {
		named := slices.ContainsFunc(tables, func(t table) bool { return t.name() == name })
		if name == oldCheckpoint || strings.HasPrefix(name, tablePrefix) && !named {
			_ = folder.Remove(name)
		}
	}
}

package record

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/base/bounded"
	"tidecast/internal/lab/scenario"
)

const (
	metaFile     = "run.json"
	nextMetaFile = "run.json.new"
	scenarioFile = "scenario.yaml"

	// Limits in bytes on run.json, on a table, and on one of its rows.
	maxMeta, maxTable, maxRow = 1 << 20, 8 << 30, 1 << 20
)

// heading is what run.json holds.
type heading struct {
	Meta
	// Rows has the least that each table holds, so that a copy which was cut short is not judged. Older records lack it.
	Rows map[string]int `json:"rows,omitempty"`
}

// Write replaces any records in dir with what one Take returned. A run begins with it.
func (r *Run) Write(dir string) error {
	if err := removeRecords(dir); err != nil {
		return err
	}
	return r.AppendTo(dir)
}

// AppendTo adds what one Take returned to the records in dir, and syncs them. dir may be new, or be
// left by an earlier life of the same box; another run's is refused.
func (r *Run) AppendTo(dir string) error {
	meta := r.Boxes[0]
	found, err := readHeading(dir)
	if errors.Is(err, fs.ErrNotExist) {
		found, err = heading{meta, map[string]int{}}, writeMeta(dir, meta)
	}
	if err != nil {
		return err
	}
	if !found.SameRun(meta) || found.Box != meta.Box {
		return fmt.Errorf("%s holds the records of another run or box", dir)
	}
	// Syncs that are asked for together share their wait. In turn they can take seconds of a run on a busy disk.
	var writing errgroup.Group
	for _, table := range r.tables() {
		writing.Go(func() error { return table.appendTo(dir) })
		found.Rows[table.name()] += table.length()
	}
	if err := writing.Wait(); err != nil {
		return err
	}
	if err := found.write(filepath.Join(dir, nextMetaFile)); err != nil {
		return err
	}
	return os.Rename(filepath.Join(dir, nextMetaFile), filepath.Join(dir, metaFile))
}

// SameRun reports whether two boxes belong to one run.
func (m Meta) SameRun(other Meta) bool {
	return m.Driver == other.Driver && m.Seed == other.Seed && m.Policy == other.Policy && m.Nodes == other.Nodes &&
		m.Boxes == other.Boxes && m.StartAt.Equal(other.StartAt) && bytes.Equal(m.Scenario, other.Scenario)
}

// ReadMeta says whose records are in dir. The error is fs.ErrNotExist if there are none.
func ReadMeta(dir string) (Meta, error) {
	found, err := readHeading(dir)
	return found.Meta, err
}

func readHeading(dir string) (heading, error) {
	meta, err := readMetaFile(dir)
	if err != nil {
		return meta, err
	}
	if meta.Version != Version {
		return meta, fmt.Errorf("%s holds records of format %d, and this program reads %d", dir, meta.Version, Version)
	}
	meta.Scenario, err = bounded.ReadFile(filepath.Join(dir, scenarioFile), scenario.MaxFileBytes)
	return meta, err
}

func readMetaFile(dir string) (heading, error) {
	meta := heading{Rows: map[string]int{}}
	text, err := bounded.ReadFile(filepath.Join(dir, metaFile), maxMeta)
	if err != nil {
		return meta, fmt.Errorf("%s holds no run's records: %w", dir, err)
	}
	if err := json.Unmarshal(text, &meta); err != nil {
		return meta, fmt.Errorf("%s: %w", filepath.Join(dir, metaFile), err)
	}
	return meta, nil
}

func writeMeta(dir string, meta Meta) error {
	if err := cmp.Or(CheckFolder(dir), os.MkdirAll(dir, 0o755)); err != nil {
		return err
	}
	if err := writeSynced(filepath.Join(dir, scenarioFile), meta.Scenario); err != nil {
		return err
	}
	return heading{Meta: meta}.write(filepath.Join(dir, metaFile))
}

func (h heading) write(path string) error {
	text, err := json.Marshal(h)
	if err != nil {
		return err
	}
	return writeSynced(path, append(text, '\n'))
}

func writeSynced(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Sync(), file.Close())
}

// Load merges the records of one run. A box that was replaced may have a folder for each life.
func Load(dirs ...string) (*Run, error) {
	run := &Run{}
	var seen []fs.FileInfo
	for _, dir := range dirs {
		found, err := readHeading(dir)
		if err != nil {
			return nil, err
		}
		meta := found.Meta
		if len(run.Boxes) > 0 && !meta.SameRun(run.Boxes[0]) {
			return nil, fmt.Errorf("%s and %s hold different runs", dirs[0], dir)
		}
		info, err := os.Stat(dir)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(seen, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
			continue
		}
		seen = append(seen, info)
		if len(run.Boxes) > 0 {
			meta.Scenario = run.Boxes[0].Scenario // one copy, not a thousand
		}
		if !slices.ContainsFunc(run.Boxes, func(other Meta) bool { return other.Box == meta.Box }) {
			run.Boxes = append(run.Boxes, meta)
		}
		for _, table := range run.tables() {
			if table.name() == copiesFile && !meta.ReadsDisks {
				continue
			}
			before := table.length()
			if err := table.load(dir); err != nil {
				return nil, err
			}
			if rows, due := table.length()-before, found.Rows[table.name()]; rows < due {
				return nil, fmt.Errorf("%s is cut short: it has %d of the run's %d rows", filepath.Join(dir, table.name()), rows, due)
			}
		}
	}
	run.Contents = unfold(run.Contents, run.Updates)
	for _, table := range run.tables() {
		table.sort()
	}
	return run, nil
}

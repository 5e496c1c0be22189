package election

import (
	"errors"
	"maps"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// datedDisk gives each file that is made a later time of birth.
type datedDisk struct {
	vfs.FS
	clock int64
	born  map[string]int64
}

func (d *datedDisk) Born(name string) int64 { return d.born[name] }

func (d *datedDisk) Open(name string, create bool) (vfs.File, error) {
	if d.clock++; create && d.born[name] == 0 {
		d.born[name] = d.clock
	}
	return d.FS.Open(name, create)
}

func (d *datedDisk) Rename(from, to string) error {
	d.born[to] = d.born[from]
	delete(d.born, from)
	return d.FS.Rename(from, to)
}

func TestAPostDoubtsAFolderThatWasRestored(t *testing.T) {
	for _, restore := range []string{"not at all", "in its place", "over it"} {
		m := restarted(t, 10)
		disk := &datedDisk{FS: m.folder, born: map[string]int64{}}
		m.folder = disk
		m.answeredBy(5, 10)
		m.run(3 * time.Second)
		backup, files := m.record, maps.Clone(disk.born)
		m.marked++
		m.run(3 * time.Second)

		var err error
		if restore == "in its place" {
			for name := range disk.born {
				err = errors.Join(err, disk.Remove(name))
			}
			clear(disk.born)
		}
		if restore != "not at all" {
			m.record = backup
			for name := range files {
				err = errors.Join(err, create(disk, name))
			}
		}
		if m.Resign(m.Now); err != nil {
			t.Fatal(err)
		}
		m.Start(m.Now)
		m.answeredBy(4, 10)
		if m.run(time.Minute); (m.opened != nil) != (restore == "not at all") {
			t.Fatalf("restored %s, and with one tablet silent, it opened %v", restore, m.opened)
		}
		// Once a term has opened there, the folder is its own.
		m.answeredBy(5, 10)
		m.run(3 * time.Second)
		m.Resign(m.Now)
		if m.Start(m.Now); m.record.Doubt != "" || len(disk.born) != 1 {
			t.Errorf("restored %s, it later has the doubt %q, and the files %v", restore, m.record.Doubt, disk.born)
		}
	}
}

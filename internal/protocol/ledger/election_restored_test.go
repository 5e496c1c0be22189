package ledger

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// copyOver puts a backup's files in the place of a disk's, and leaves the others.
func copyOver(t *testing.T, backup, disk *vfs.Sim) {
	names, err := backup.List()
	must(t, err)
	for _, name := range names {
		from, err := backup.Open(name, false)
		must(t, err)
		size, err := from.Size()
		must(t, err)
		data := make([]byte, size)
		_, _ = from.ReadAt(data, 0) // an empty file is at its end at once
		to, err := disk.Open(name, true)
		must(t, err)
		_, err = to.WriteAt(data, 0)
		must(t, errors.Join(err, to.Truncate(size), to.Sync(), to.Close(), from.Close(), disk.SyncDir()))
	}
}

// beyondASegment is enough updates to fill the first file of a log.
const beyondASegment = 16384 + 200

func TestAPostWithABackupCopiedOverItKeepsItsNewerSegments(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	p := m.publisher('a')
	p.publish(100)
	m.run(3 * time.Second)
	backup := m.nodes[0].disk.Snapshot()
	m.crash(1, 2)
	m.pace, p.window = 64, 1000
	p.publish(beyondASegment)
	m.crash(0, 3, 4)
	copyOver(t, backup, m.nodes[0].disk)
	m.start(0, 1, 2)
	m.run(time.Minute)
	if m.expectState(0, StateNeedsPromote); !m.nodes[0].ledger.log.Has(beyondASegment) {
		t.Fatal("the post has dropped accepted packets")
	}
}

package node_test

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAResumedReaderHasItsNumbersSavedAndMissesNoneByGivingUp(t *testing.T) {
	t.Parallel()
	const count = 5
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	reader := tablet.ResumeReader(0)
	for seq := uint64(1); seq <= count; seq++ {
		publishSeries(t, post, int(seq), int(seq), 8)
		for patience, test := time.Microsecond, meshtest.Context(t); reader.Cursor().Seq < seq; patience *= 2 {
			ctx, cancel := context.WithTimeout(test, patience)
			updates, err := reader.Read(ctx)
			cancel()
			gaveUp := errors.Is(err, context.DeadlineExceeded) && test.Err() == nil && reader.Cursor().Seq == seq-1
			if !gaveUp && (len(updates) != 1 || updates[0].Cursor.Seq != seq || updates[0].Cursor != reader.Cursor()) {
				t.Fatalf("for update %d it has %v and %v, and stands at %v", seq, updates, err, reader.Cursor())
			}
		}
	}
	tablet.Stop()
	state, err := os.ReadFile(filepath.Join(tablet.Config.Dir, site.LogFolder, "ledger.state"))
	if !bytes.Contains(state, []byte(`"Told"`)) {
		t.Errorf("the tablet has saved no number: %v", err)
	}
}

// mortalDisk takes no more writes once it is dead, as if its node had been killed.
type mortalDisk struct {
	vfs.FS
	dead atomic.Bool
}

type mortalFile struct {
	vfs.File
	disk *mortalDisk
}

func (d *mortalDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FS.Open(name, create)
	return mortalFile{file, d}, err
}

func (f mortalFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.disk.dead.Load() {
		return 0, os.ErrClosed
	}
	return f.File.WriteAt(data, offset)
}

func TestABareNumberGetsANoticeFromAKilledTabletThatHasChangedSides(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, disk := meshtest.New(t, 7), new(mortalDisk)
	post, tablet := mesh.Nodes[0], mesh.Nodes[6]
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	publishSeries(t, post, 1, 10, 8)
	var shared tidecast.Status
	for _, node := range mesh.Nodes[4:] {
		shared = node.Await("the shared updates", func(s tidecast.Status) bool { return s.Delivered == 10 })
		node.Stop()
	}
	log, synced := filepath.Join(tablet.Config.Dir, site.LogFolder), t.TempDir()
	if err := os.CopyFS(synced, os.DirFS(log)); err != nil {
		t.Fatal(err)
	}
	tablet.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS {
		disk.FS = folder
		return disk
	}
	mesh.StartNode(6)
	tablet.Await("the shared updates", func(s tidecast.Status) bool { return s.Delivered == 10 })
	publishSeries(t, post, 11, 30, 8)
	branch := tablet.Await("the branch", func(s tidecast.Status) bool { return s.Delivered == 30 })
	began := time.Now()
	for reader := tablet.NewReader(tidecast.Cursor{}); reader.Cursor().Seq < 30; {
		if _, err := reader.Read(meshtest.Context(t)); err != nil {
			t.Fatal(err)
		}
	}
	tablet.DiskIsBroken = true
	disk.dead.Store(time.Since(began) < time.Second) // a disk that has kept the reader longer has counted as hung

	mesh.Strand(4, 5)
	publishSeries(t, post, 11, 50, 9)
	// Its packets were not yet synced.
	err := os.Rename(filepath.Join(log, "ledger.state"), filepath.Join(synced, "ledger.state"))
	if err := errors.Join(err, os.RemoveAll(log), os.CopyFS(log, os.DirFS(synced))); err != nil {
		t.Fatal(err)
	}
	disk.dead.Store(false)
	mesh.StartNode(6)
	tablet.Await("the winner's updates", func(s tidecast.Status) bool { return s.Delivered == 50 })
	updates, err := tablet.ResumeReader(30).Read(meshtest.Context(t))
	// If the post had to open a term without the three, its opening is lost too, and with it the place of the fork.
	notice, told := errors.AsType[*tidecast.BranchError](err)
	if !told || notice.Resume.Seq != 10 && (notice.Resume.Seq != 0 || branch.Term == shared.Term) {
		t.Errorf("after 30 it answers %d updates and %v", len(updates), err)
	}
	if _, err := tablet.ResumeReader(31).Read(meshtest.Context(t)); err != nil {
		t.Errorf("after 31, which the branch never used, it answers %v", err)
	}
}

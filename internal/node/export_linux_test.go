package node_test

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/notice"
	"tidecast/internal/host/stick"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// wornDisk fails every write while it is worn, to the files whose names have the prefix.
type wornDisk struct {
	vfs.FS
	worn   *atomic.Bool
	prefix string
}

type wornFile struct {
	vfs.File
	worn *atomic.Bool
}

func (d wornDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FS.Open(name, create)
	if !strings.HasPrefix(name, d.prefix) {
		return file, err
	}
	return wornFile{file, d.worn}, err
}

func (f wornFile) WriteAt(data []byte, offset int64) (int, error) {
	if f.worn.Load() {
		return 0, syscall.EIO
	}
	return f.File.WriteAt(data, offset)
}

func TestAnExportFailsIfItsNodeHasDeliveredWhatItCannotSave(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, worn := meshtest.New(t, 4), new(atomic.Bool)
	post, tablet := mesh.Nodes[0], mesh.Nodes[3]
	post.Config.NoCompression = true
	tablet.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { return wornDisk{folder, worn, ""} }
	tablet.DiskIsBroken = true
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	publishSeries(t, post, 1, 10, 1024)
	expectSeries(t, tablet, tidecast.Cursor{}, 10, 1024)
	tablet.Stop()
	mesh.StartNode(3)
	worn.Store(true)
	publishSeries(t, post, 11, 30, 1024)
	tablet.Await("its notice", func(tidecast.Status) bool { return notice.Read(tablet.Config.Dir).Packets >= 30 })
	if _, err := stick.Export(t.Context(), tablet.Config.Dir, filepath.Join(t.TempDir(), "stick"), func(_, _ uint64) {}); !errors.Is(err, stick.ErrIncomplete) {
		t.Errorf("the export gave %v", err)
	}
}

func TestAnExportHasABranchThatIsRecoveredWhileItRuns(t *testing.T) { exportDuringRescue(t, false) }

// The export then finds the branch in the log's own files, which the node goes on to fill with the stream.
func TestAnExportHasABranchThatIsShelvedAndRecoveredWhileItRuns(t *testing.T) {
	exportDuringRescue(t, true)
}

func exportDuringRescue(t *testing.T, shelvesLate bool) {
	longtest.Only(t)
	t.Parallel()
	const shared, all = 100, 300
	mesh := meshtest.StartUncompressed(t, 5)
	post, holder := mesh.Nodes[0], mesh.Nodes[4]
	publishSeries(t, post, 1, shared, 1024)
	for _, node := range mesh.Nodes[1:3] {
		expectSeries(t, node, tidecast.Cursor{}, shared, 1024)
		node.Stop()
	}
	publishSeries(t, post, shared+1, all, 1024)
	expectSeries(t, holder, tidecast.Cursor{}, all, 1024)
	mesh.Strand(1, 2)
	term := post.Await("its term", func(s tidecast.Status) bool { return s.Accepting }).Term
	mesh.Nodes[1].Await("the term", func(s tidecast.Status) bool { return s.Term == term })
	post.Stop()
	worn := new(atomic.Bool)
	worn.Store(shelvesLate)
	holder.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { return wornDisk{folder, worn, "stranded-"} }
	mesh.StartNode(4)
	holder.Await("its branch", func(s tidecast.Status) bool { return s.Term == term && hasBranch(t, holder) })

	rescue := sync.OnceFunc(func() {
		worn.Store(false)
		mesh.StartNode(3)
		mesh.StartNode(0)
		holder.Await("the rescue", func(s tidecast.Status) bool { return s.Delivered == all && !hasBranch(t, holder) })
	})
	to, count := filepath.Join(t.TempDir(), "stick"), 0
	_, exportErr := stick.Export(t.Context(), holder.Config.Dir, to, func(_, _ uint64) { rescue() })
	_, err := stick.Read(t.Context(), to, stick.Reading{Update: func(ledger.Update) error { count++; return nil }, Gap: func(_, _ uint64) {}})
	// An export that had the branch's file open can still read it once the node has deleted it, and then carries the branch itself.
	// Either way, the post may not have said yet that it has heard from everybody.
	said := strings.TrimSpace(strings.Replace(fmt.Sprint(cmp.Or(err, errors.New(""))), stick.ErrUnlisted.Error(), "", 1))
	if fmt.Sprint(exportErr) == fmt.Sprint(stick.ErrIncomplete, ": ", stick.ErrUnlisted) {
		exportErr = nil
	}
	inStream := count == all && said == ""
	asBranch := count == shared && said == fmt.Sprint(all-shared,
		" updates of a stranded branch are not in the stream, and can be shown only after it: import them into a node, and the post publishes them")
	if exportErr != nil || !inStream && !asBranch {
		t.Errorf("the export gave %v, and the stick %d updates and %v", exportErr, count, err)
	}
}

func TestAnExportFailsIfItsNodeHasStoppedWithoutSavingWhatItDelivered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, worn := meshtest.New(t, 4), new(atomic.Bool)
	post, tablet := mesh.Nodes[0], mesh.Nodes[3]
	post.Config.NoCompression = true
	tablet.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { return wornDisk{folder, worn, ""} }
	tablet.DiskIsBroken = true
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	runUntil := func(last int, isWorn bool) error {
		worn.Store(isWorn)
		publishSeries(t, post, last-9, last, 1024)
		expectSeries(t, tablet, tidecast.Cursor{}, last, 1024)
		tablet.Stop()
		_, err := stick.Export(t.Context(), tablet.Config.Dir, filepath.Join(t.TempDir(), "stick"), func(_, _ uint64) {})
		worn.Store(false)
		mesh.StartNode(3)
		return err
	}
	for i, isWorn := range []bool{false, true, false} {
		if err := runUntil(10*(i+1), isWorn); errors.Is(err, stick.ErrIncomplete) != isWorn || err != nil && !isWorn {
			t.Errorf("in run %d the export gave %v", i, err)
		}
	}
}

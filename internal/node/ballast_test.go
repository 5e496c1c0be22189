package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/cluster/disk"
	"tidecast/internal/testkit/meshtest"
)

// fillingDisk opens files in full once that is set.
type fillingDisk struct {
	vfs.FS
	full atomic.Pointer[vfs.FS]
}

func (d *fillingDisk) Open(name string, create bool) (vfs.File, error) {
	if full := d.full.Load(); full != nil {
		return (*full).Open(name, create)
	}
	return d.FS.Open(name, create)
}

func TestATabletWithAFullDiskSendsAnSOSAndAcknowledges(t *testing.T) {
	t.Parallel()
	const size = 8 << 20
	mesh, ctx, card := meshtest.Start(t, 4), meshtest.Context(t), new(fillingDisk)
	boat := mesh.Nodes[3]
	boat.Stop()
	boat.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { card.FS = folder; return card }
	mesh.StartNode(3)
	folder := disk.Node(boat.Config.Dir)
	used, err := folder.Used()
	if err = errors.Join(err, os.WriteFile(filepath.Join(folder.Log(), "photos"), make([]byte, size-used+64<<10), 0o600)); err != nil {
		t.Fatal(err)
	}
	card.full.Store(new(folder.Limit(card.FS, size)))

	if _, err := boat.Send(ctx, tidecast.Report{Body: []byte("all well")}); !errors.Is(err, tidecast.ErrReportUnsaved) {
		t.Errorf("a routine report: %v", err)
	}
	if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte("Evacuate")); err != nil {
		t.Fatal(err)
	}
	boat.Await("the order", func(s tidecast.Status) bool { return s.Delivered == 1 })
	if err := boat.Acknowledge(ctx, tidecast.Cursor{Seq: 1}); err != nil {
		t.Error(err)
	}
	for _, length := range []int{3, 32 << 10} {
		if _, err := boat.Send(ctx, tidecast.Report{Body: make([]byte, length), Urgent: true}); err != nil {
			t.Fatal(err)
		}
	}
	mesh.Nodes[0].Await("both calls", func(s tidecast.Status) bool { return s.Delivered == 3 })
}

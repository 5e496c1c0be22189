package node_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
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

func fillDisk(t *testing.T, mesh *meshtest.Mesh, node int) disk.Node {
	const size = 8 << 20
	boat, card := mesh.Nodes[node], new(fillingDisk)
	boat.Stop()
	boat.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { card.FS = folder; return card }
	mesh.StartNode(node)
	folder := disk.Node(boat.Config.Dir)
	used, err := folder.Used()
	if err = errors.Join(err, os.WriteFile(filepath.Join(folder.Log(), "photos"), make([]byte, size-used+64<<10), 0o600)); err != nil {
		t.Fatal(err)
	}
	card.full.Store(new(folder.Limit(card.FS, size)))
	boat.DiskIsBroken = true
	return folder
}

func TestATabletWithAFullDiskSendsAnSOSAndAcknowledges(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	boat := mesh.Nodes[3]
	fillDisk(t, mesh, 3)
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

func TestAcknowledgementsTakeNoneOfTheRoomForAnSOS(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	boat := mesh.Nodes[3]
	ballast := filepath.Join(fillDisk(t, mesh, 3).Log(), vfs.BallastName)
	_, _ = boat.Send(ctx, tidecast.Report{}) // it is refused once the disk has stocked the ballast
	before, _ := os.ReadFile(ballast)
	if _, err := mesh.Nodes[0].PublishUrgent(ctx, "", []byte("Evacuate")); err != nil {
		t.Fatal(err)
	}
	boat.Await("the order", func(s tidecast.Status) bool { return s.Delivered == 1 })
	err := boat.Acknowledge(ctx, tidecast.Cursor{Seq: 1})
	if after, _ := os.ReadFile(ballast); err != nil || len(after) == 0 || !bytes.Equal(after, before) {
		t.Errorf("it drew on the ballast of %d bytes; %v", len(before), err)
	}
}

// crampedDisk takes no file beyond so many, once that is set.
type crampedDisk struct {
	vfs.FS
	most atomic.Int64
}

func (d *crampedDisk) Open(name string, create bool) (vfs.File, error) {
	if names, _ := d.List(); d.most.Load() > 0 && create && int64(len(names)) >= d.most.Load() && !slices.Contains(names, name) {
		return nil, syscall.ENOSPC
	}
	return d.FS.Open(name, create)
}

func TestACutOffTabletWhoseDiskTakesNoMoreFilesSavesAnSOS(t *testing.T) {
	t.Parallel()
	mesh, ctx, card := meshtest.New(t, 3), meshtest.Context(t), new(crampedDisk)
	boat := mesh.Nodes[2]
	boat.Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { card.FS = folder; return card }
	boat.DiskIsBroken = true
	mesh.StartNode(2)
	boat.Await("its last ballast", func(tidecast.Status) bool {
		names, _ := card.List()
		if !slices.Contains(names, vfs.BallastName+"-neighbours") {
			return false
		}
		card.most.Store(int64(len(names) - 4)) // a few may be about to go
		return true
	})
	if _, err := boat.Send(ctx, tidecast.Report{Body: []byte("all well")}); !errors.Is(err, tidecast.ErrReportUnsaved) {
		t.Errorf("a routine report: %v", err)
	}
	if _, err := boat.Send(ctx, tidecast.Report{Body: []byte("SOS"), Urgent: true}); err != nil {
		t.Error(err)
	}
}

func TestRevocationsOutlastAFullDisk(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	_, authority, err := mesh.Office.Revoke("tablet-2")
	if err != nil {
		t.Fatal(err)
	}
	fillDisk(t, mesh, 3)
	for id := range site.ID(40) { // the file of facts must grow for so many
		lost := site.Revocation{ID: 100 + id, Name: "lost", Key: bytes.Repeat([]byte{byte(id)}, ed25519.PublicKeySize), Unsure: true}
		if err := mesh.Nodes[3].Revoke(authority.Sign(lost)); err != nil {
			t.Fatalf("revocation %d: %v", id, err)
		}
	}
	for _, node := range slices.Backward(mesh.Nodes) { // so that nobody can tell it again
		node.Stop()
	}
	mesh.Nodes[3].Config.Emulation.Disk = nil
	mesh.StartNode(3)
	mesh.Nodes[3].Await("its revocations", func(s tidecast.Status) bool { return len(s.Revoked) == 40 })
}

func TestAStopSaysThatTheDiskLacksWhatWasDelivered(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	fillDisk(t, mesh, 3)
	noise := make([]byte, 200<<10)
	_, _ = rand.Read(noise) // never fails
	if _, err := mesh.Nodes[0].Publish(meshtest.Context(t), "", noise); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[3].Await("the update", func(s tidecast.Status) bool { return s.Delivered == 1 && s.DiskTrouble != "" })
	if err := mesh.Nodes[3].Close(); !errors.Is(err, syscall.ENOSPC) || !errors.Is(err, tidecast.ErrUnsaved) {
		t.Errorf("it stops with %v", err)
	}
}

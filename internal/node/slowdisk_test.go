package node_test

import (
	"context"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// slowDisk takes readTime over each read of a file.
type slowDisk struct {
	vfs.FS
	mu       sync.Mutex
	readTime time.Duration
	reads    []time.Time // when each slow one began
}

type slowFile struct {
	vfs.File
	disk *slowDisk
}

func (d *slowDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FS.Open(name, create)
	return slowFile{file, d}, err
}

func (f slowFile) ReadAt(into []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	readTime := f.disk.readTime
	if readTime > 0 {
		f.disk.reads = append(f.disk.reads, time.Now())
	}
	f.disk.mu.Unlock()
	time.Sleep(readTime)
	return f.File.ReadAt(into, offset)
}

func (d *slowDisk) slow(readTime time.Duration) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.readTime = readTime
}

func (d *slowDisk) slowReads() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.reads)
}

// busiest is the largest share of any such period that went on reads. A busy machine only lowers it.
func (d *slowDisk) busiest(period time.Duration) (share float64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, began := range d.reads {
		end, _ := slices.BinarySearchFunc(d.reads, began.Add(period), time.Time.Compare)
		share = max(share, float64(end-i)*d.readTime.Seconds()/period.Seconds())
	}
	return share
}

// startWithSlowDisk returns an uncompressed mesh, and the disk of its last tablet.
func startWithSlowDisk(t *testing.T, size int) (*meshtest.Mesh, *slowDisk) {
	mesh, disk := meshtest.New(t, size), new(slowDisk)
	mesh.Nodes[0].Config.NoCompression = true
	mesh.Nodes[size-1].Config.Emulation.Disk = func(folder vfs.FS) vfs.FS {
		disk.FS = folder
		return disk
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	mesh.Nodes[0].Await("its links", func(s tidecast.Status) bool { return len(s.Links) == size-1 && s.Accepting })
	mesh.AwaitPanel()
	return mesh, disk
}

// keepsLinks fails the test if the post loses a link before done.
func keepsLinks(t *testing.T, post *meshtest.Node, links int, done func() bool) {
	t.Helper()
	post.Await("the end of the slow work", func(s tidecast.Status) bool {
		if len(s.Links) < links {
			t.Fatalf("the post has only these links: %+v", s.Links)
		}
		return done()
	})
}

func TestReadersOfASlowDiskLeaveTimeForTheLinks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const history, live, readers = 3000, 10, 40
	mesh, disk := startWithSlowDisk(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	publishSeries(t, post, 1, history, 1024)
	disk.slow(30 * time.Millisecond)
	ctx, stop := context.WithCancel(meshtest.Context(t))
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	var batches atomic.Int64
	for range readers {
		running.Go(func() {
			for _, err := tablet.Read(ctx, tidecast.Cursor{}); err == nil; _, err = tablet.Read(ctx, tidecast.Cursor{}) {
				batches.Add(1)
			}
		})
	}
	defer disk.slow(0)
	// The post has two tablets, so each of these needs the slow one's receipt.
	for i := history + 1; i <= history+live; i++ {
		publishSeries(t, post, i, i, 1024)
		keepsLinks(t, post, 2, func() bool { return batches.Load() > int64(i-history)/2 })
	}
}

func TestABranchOnASlowDiskLeavesTimeForTheLinks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const stranded, mostReads = 12_000, 4500 // three quarters of a minute
	mesh, disk := startWithSlowDisk(t, 5)
	post, holder := mesh.Nodes[0], mesh.Nodes[4]
	mesh.Nodes[1].Stop()
	mesh.Nodes[2].Stop()
	publishSeries(t, post, 1, stranded, 1024)
	mesh.Strand(1, 2)
	mesh.StartNode(3) // so that the slow disk is read only for the holder's own work
	for delivered := uint64(0); delivered != stranded; {
		delivered = post.Await("more of the rescue", func(s tidecast.Status) bool { return s.Delivered > delivered }).Delivered
	}
	mesh.StartNode(4)
	disk.slow(10 * time.Millisecond)
	post.Await("the holder's link", func(s tidecast.Status) bool { return len(s.Links) == 4 })
	// The work is bounded by its reads, and not by its time, which on a busy machine is most of the minute that a wait may take.
	for done, began := false, time.Now(); !done; {
		before := disk.slowReads()
		if before > mostReads || time.Since(began) > 3*time.Minute {
			t.Fatalf("the holder has not finished after %d reads, in %v", before, time.Since(began))
		}
		keepsLinks(t, post, 4, func() bool {
			status, err := holder.Status()
			done = err == nil && status.Delivered == stranded && !hasBranch(t, holder)
			return done || disk.slowReads() > before
		})
	}
	if share := disk.busiest(3 * time.Second); share > 0.75 {
		t.Errorf("the holder's loop spent %.0f%% of three seconds waiting for its disk", 100*share)
	}
}

func hasBranch(t *testing.T, node *meshtest.Node) bool {
	files, err := filepath.Glob(filepath.Join(node.Config.Dir, site.LogFolder, "stranded-*"))
	if err != nil {
		t.Fatal(err)
	}
	return len(files) > 0
}

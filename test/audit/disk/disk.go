// Package disk is a FUSE filesystem in memory that knows which bytes have been synced. An unchanged program can
// run on it, and meet power cuts, a full disk and failed syncs.
package disk

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// Margin is the longest string that an observer of syncs is sure to see in one piece.
const Margin = 16

// Mount holds any number of disks, each as a folder.
type Mount struct {
	path   string
	root   fs.Inode
	server *fuse.Server
	made   atomic.Int64
}

// NewMount mounts on an empty folder.
func NewMount(path string) (*Mount, error) {
	m := &Mount{path: path}
	second := time.Second
	var err error
	m.server, err = fs.Mount(path, &m.root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, FsName: "tidecast-audit", DisableXAttrs: true},
		EntryTimeout: &second, AttrTimeout: &second,
	})
	if err != nil {
		return nil, fmt.Errorf("the audit's disks need FUSE: %w", err)
	}
	return m, nil
}

// Close unmounts. No program may still be using a disk.
func (m *Mount) Close() error { return m.server.Unmount() }

// Disk is one folder, from power on to power off.
type Disk struct {
	Path string
	// Full fails every write that needs a new page. Failing fails every sync.
	Full, Failing atomic.Bool

	mu       sync.Mutex
	off      bool
	top      *folderNode
	syncTime time.Duration
	observe  func(Sector)
}

// PowerOn makes a disk from an image. Each sync takes syncTime, and shows observe what it made durable.
func (m *Mount) PowerOn(image Image, syncTime time.Duration, observe func(Sector)) *Disk {
	name := fmt.Sprint(m.made.Add(1))
	d := &Disk{Path: filepath.Join(m.path, name), syncTime: syncTime, observe: observe}
	d.top = &folderNode{disk: d}
	attach(&m.root, name, d.top, syscall.S_IFDIR)
	d.top.fill(image)
	return d
}

// PowerOff ends all syncs, those under way included. Snapshot then gives what is left.
func (d *Disk) PowerOff() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.off = true
}

// Snapshot returns what a power cut would leave now. A folder keeps only the names that it had at its last sync.
func (d *Disk) Snapshot(random *rand.Rand) Image {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.top.afterPowerCut(random)
}

// sync calls begin at once, and what that returns after the disk's delay, if the disk still works.
func (d *Disk) sync(begin func() (end func())) syscall.Errno {
	d.mu.Lock()
	end := begin()
	d.mu.Unlock()
	time.Sleep(d.syncTime)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.off || d.Failing.Load() {
		return syscall.EIO
	}
	end()
	return 0
}

func attach(parent *fs.Inode, name string, child fs.InodeEmbedder, mode uint32) {
	parent.AddChild(name, parent.NewPersistentInode(context.Background(), child, fs.StableAttr{Mode: mode}), true)
}

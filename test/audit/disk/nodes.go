package disk

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// folderNode leaves its present names to the library's tree, and keeps those of its last sync.
type folderNode struct {
	fs.Inode
	disk   *Disk
	synced map[string]*fs.Inode
}

func (n *folderNode) fill(image Image) {
	for name, c := range image.files {
		f := newFile(c)
		f.synced.showSurvivors(n.disk.observe)
		attach(&n.Inode, name, &fileNode{disk: n.disk, file: f}, syscall.S_IFREG)
	}
	for name, inner := range image.folders {
		child := &folderNode{disk: n.disk}
		attach(&n.Inode, name, child, syscall.S_IFDIR)
		child.fill(inner)
	}
	n.synced = n.Children()
}

func (n *folderNode) afterPowerCut(random *rand.Rand) Image {
	image := newImage()
	for _, name := range slices.Sorted(maps.Keys(n.synced)) {
		switch child := n.synced[name].Operations().(type) {
		case *fileNode:
			image.files[name] = child.file.afterPowerCut(random)
		case *folderNode:
			image.folders[name] = child.afterPowerCut(random)
		}
	}
	return image
}

func (n *folderNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode = 0o700
	return 0
}

func (n *folderNode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	out.Bsize, out.Frsize, out.Blocks, out.NameLen = 4096, 4096, 1<<24, 255
	if !n.disk.Full.Load() {
		out.Bfree, out.Bavail = out.Blocks, out.Blocks
	}
	return 0
}

func (n *folderNode) Mkdir(ctx context.Context, _ string, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	out.Mode = 0o700
	return n.NewPersistentInode(ctx, &folderNode{disk: n.disk}, fs.StableAttr{Mode: syscall.S_IFDIR}), 0
}

func (n *folderNode) Create(ctx context.Context, _ string, _, _ uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	out.Mode = 0o600
	child := &fileNode{disk: n.disk, file: newFile(content{})}
	return n.NewPersistentInode(ctx, child, fs.StableAttr{Mode: syscall.S_IFREG}), nil, fuse.FOPEN_DIRECT_IO, 0
}

func (*folderNode) Unlink(context.Context, string) syscall.Errno { return 0 }

func (*folderNode) Rmdir(context.Context, string) syscall.Errno { return 0 }

func (*folderNode) Rename(context.Context, string, fs.InodeEmbedder, string, uint32) syscall.Errno {
	return 0
}

func (n *folderNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	return n.disk.sync(func() func() {
		names := n.Children()
		return func() { n.synced = names }
	})
}

type fileNode struct {
	fs.Inode
	disk    *Disk
	file    *file
	syncing sync.Mutex // a second sync must not return before the first has written their pages
}

func (*fileNode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (n *fileNode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.disk.mu.Lock()
	defer n.disk.mu.Unlock()
	out.Mode, out.Nlink, out.Size = 0o600, 1, uint64(n.file.cached.size)
	return 0
}

func (n *fileNode) Setattr(ctx context.Context, handle fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	if size, ok := in.GetSize(); ok {
		n.disk.mu.Lock()
		n.file.truncate(int64(size))
		n.disk.mu.Unlock()
	}
	return n.Getattr(ctx, handle, out)
}

func (n *fileNode) Read(_ context.Context, _ fs.FileHandle, into []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	n.disk.mu.Lock()
	defer n.disk.mu.Unlock()
	return fuse.ReadResultData(n.file.cached.read(into, offset)), 0
}

func (n *fileNode) Write(_ context.Context, _ fs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	n.disk.mu.Lock()
	defer n.disk.mu.Unlock()
	if n.disk.Full.Load() && n.file.cached.pages[(offset+int64(len(data))-1)/pageSize] == nil {
		return 0, syscall.ENOSPC
	}
	n.file.write(data, offset)
	return uint32(len(data)), 0
}

func (n *fileNode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno {
	n.syncing.Lock()
	defer n.syncing.Unlock()
	return n.disk.sync(func() func() {
		begun := n.file.beginSync()
		return func() { n.file.endSync(begun, n.disk.observe) }
	})
}

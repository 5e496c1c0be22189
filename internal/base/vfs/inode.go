package vfs

import (
	"math/rand/v2"
	"slices"
)

// inode is a simulated file: what reads see, and how to undo what has not been synced.
type inode struct {
	image
	unsynced []Change
	// spoilt are the bits that Corrupt has flipped, until they are written again.
	spoilt []bit
}

type bit struct {
	offset int64
	mask   byte
}

func (n *inode) flip(b bit) {
	n.own(b.offset / pageSize)[b.offset%pageSize] ^= b.mask
	n.spoilt = append(n.spoilt, b)
}

func (b bit) within(offset, length int64) bool { return offset <= b.offset && b.offset < offset+length }

func (n *inode) remember(offset, length int64, truncation bool) {
	before := make([]byte, max(0, min(length, n.size-offset)))
	n.read(before, offset)
	n.spoilt = slices.DeleteFunc(n.spoilt, func(b bit) bool { return b.within(offset, length) })
	n.unsynced = append(n.unsynced, Change{offset, length, n.size, before, truncation})
}

func (n *inode) syncedSize() int64 {
	if len(n.unsynced) > 0 {
		return n.unsynced[0].SizeBefore
	}
	return n.size
}

// readSynced is read as of the last sync.
func (n *inode) readSynced(into []byte, offset int64, asWritten bool) int {
	into = into[:max(0, min(int64(len(into)), n.syncedSize()-offset))]
	clear(into[n.read(into, offset):])
	for _, b := range n.spoilt {
		if asWritten && b.within(offset, int64(len(into))) {
			into[b.offset-offset] ^= b.mask
		}
	}
	for _, c := range slices.Backward(n.unsynced) {
		c.undo(into, offset)
	}
	return len(into)
}

// tear ends the unsynced changes as a power cut might, or loses them all.
func (n *inode) tear(random *rand.Rand, loseAll bool) {
	_ = tear(platter{&n.image}, n.size, n.unsynced, random, loseAll) // memory does not fail
	n.unsynced, n.spoilt = nil, nil
}

// platter is an image as a Tearable.
type platter struct{ *image }

func (p platter) WriteAt(data []byte, offset int64) (int, error) {
	p.write(data, offset)
	return len(data), nil
}

func (p platter) Truncate(size int64) error {
	p.truncate(size)
	return nil
}

package vfs

import (
	"math/rand/v2"
	"slices"
)

const sectorSize = 512

// inode is a simulated file: what reads see, and how to undo what has not been synced.
type inode struct {
	image
	unsynced []change
}

// change is one write or truncation.
type change struct {
	offset, length int64
	sizeBefore     int64
	before         []byte // the start of the range as it was; the rest lay past the end
	truncation     bool
}

func (n *inode) remember(offset, length int64, truncation bool) {
	before := make([]byte, max(0, min(length, n.size-offset)))
	n.read(before, offset)
	n.unsynced = append(n.unsynced, change{offset, length, n.size, before, truncation})
}

// undo makes part, which lies at offset, as it was before the change.
func (c change) undo(part []byte, offset int64) {
	from, to := max(offset, c.offset), min(offset+int64(len(part)), c.offset+c.length)
	if from >= to {
		return
	}
	overlap := part[from-offset : to-offset]
	clear(overlap)
	copy(overlap, c.before[min(from-c.offset, int64(len(c.before))):])
}

func (n *inode) syncedSize() int64 {
	if len(n.unsynced) > 0 {
		return n.unsynced[0].sizeBefore
	}
	return n.size
}

// readSynced is read as of the last sync.
func (n *inode) readSynced(into []byte, offset int64) int {
	into = into[:max(0, min(int64(len(into)), n.syncedSize()-offset))]
	clear(into[n.read(into, offset):])
	for _, c := range slices.Backward(n.unsynced) {
		c.undo(into, offset)
	}
	return len(into)
}

// tear ends the unsynced changes as a power cut might: all lost, all kept, or each sector of each
// lost, kept or garbled. Bytes that no change touched stay as they are.
func (n *inode) tear(random *rand.Rand, loseAll bool) {
	if len(n.unsynced) == 0 {
		return
	}
	lossShare := []float64{1, 1, 0.5, 0.1, 0}[random.IntN(5)]
	if loseAll {
		lossShare = 1
	}
	for _, c := range slices.Backward(n.unsynced) {
		lost := random.Float64() < lossShare
		if c.truncation {
			if lost {
				n.write(c.before, c.offset)
				n.truncate(c.sizeBefore)
			}
			continue
		}
		if lost && c.offset+c.length > c.sizeBefore {
			n.truncate(min(n.size, c.sizeBefore))
		}
		n.tearSectors(c, lossShare, random)
	}
	n.unsynced = nil
}

func (n *inode) tearSectors(c change, lossShare float64, random *rand.Rand) {
	var sector [sectorSize]byte
	for offset, end := c.offset, min(c.offset+c.length, n.size); offset < end; {
		part := sector[:min(end-offset, sectorSize-offset%sectorSize)]
		if random.Float64() < lossShare {
			c.undo(part, offset)
			if lossShare < 1 && random.IntN(4) == 0 {
				for i := range part {
					part[i] = byte(random.Uint32())
				}
			}
			n.write(part, offset)
		}
		offset += int64(len(part))
	}
}

package vfs

import (
	"errors"
	"io"
	"math/rand/v2"
	"slices"
)

const sectorSize = 512

// Change is one write or truncation that has not been synced.
type Change struct {
	Offset, Length int64
	SizeBefore     int64
	Before         []byte // the start of the range as it was; the rest lay past the end
	Truncation     bool
}

// undo makes part, which lies at offset, as it was before the change.
func (c Change) undo(part []byte, offset int64) {
	from, to := max(offset, c.Offset), min(offset+int64(len(part)), c.Offset+c.Length)
	if from >= to {
		return
	}
	overlap := part[from-offset : to-offset]
	clear(overlap)
	copy(overlap, c.Before[min(from-c.Offset, int64(len(c.Before))):])
}

// Tearable is a simulated file or a real one.
type Tearable interface {
	io.WriterAt
	Truncate(size int64) error
}

// Tear does to a file of that size what a power cut might do to its unsynced changes: all are lost, all are
// kept, or each sector of each is lost, kept or garbled. Bytes that no change touched stay as they are.
func Tear(file Tearable, size int64, unsynced []Change, random *rand.Rand) error {
	return tear(file, size, unsynced, random, false)
}

func tear(file Tearable, size int64, unsynced []Change, random *rand.Rand, loseAll bool) (err error) {
	if len(unsynced) == 0 {
		return nil
	}
	lossShare := []float64{1, 1, 0.5, 0.1, 0}[random.IntN(5)]
	if loseAll {
		lossShare = 1
	}
	for _, c := range slices.Backward(unsynced) {
		switch lost := random.Float64() < lossShare; {
		case lost && c.Truncation:
			_, failed := file.WriteAt(c.Before, c.Offset)
			size, err = c.SizeBefore, errors.Join(err, failed, file.Truncate(c.SizeBefore))
		case lost && c.Offset+c.Length > c.SizeBefore:
			size = min(size, c.SizeBefore)
			err = errors.Join(err, file.Truncate(size))
		}
		if !c.Truncation {
			err = errors.Join(err, c.tearSectors(file, size, lossShare, random))
		}
	}
	return err
}

func (c Change) tearSectors(file Tearable, size int64, lossShare float64, random *rand.Rand) error {
	var sector [sectorSize]byte
	for offset, end := c.Offset, min(c.Offset+c.Length, size); offset < end; {
		part := sector[:min(end-offset, sectorSize-offset%sectorSize)]
		if random.Float64() < lossShare {
			c.undo(part, offset)
			if lossShare < 1 && random.IntN(4) == 0 {
				for i := range part {
					part[i] = byte(random.Uint32())
				}
			}
			if _, err := file.WriteAt(part, offset); err != nil {
				return err
			}
		}
		offset += int64(len(part))
	}
	return nil
}

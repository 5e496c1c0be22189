package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strconv"

	"tidecast/internal/base/vfs"
)

// A value's file is four cells of equal size, each
//
//	CRC-32C (4) | generation (8) | length (4) | data
//
// Even generations go to the first two cells and odd ones to the last two, so a torn write leaves
// the one before. Each is written twice, or a flipped bit would look torn and roll the value back.
const (
	cellHeader  = 16
	cells       = 4
	leastCell   = 2048     // a generation's pair then has a page to itself
	mostCell    = 32 << 20 // holds the revocations of the largest roster
	valueSuffix = ".state"
	asideSuffix = ".unread-"
)

// valueFile does a Value's I/O.
type valueFile struct {
	folder     vfs.FS
	name       string
	generation uint64 // of the durable value
	cellSize   int    // 0 where the file must be made afresh
	unread     bool   // the file has failed to read, and is not to be written over
}

// settle syncs what a killed process may have left in the page cache, so that what is read next
// cannot be lost.
func (f *valueFile) settle() error {
	file, err := f.folder.Open(f.name, false)
	if err != nil {
		return nil // load meets the same, and says what it means
	}
	if err := errors.Join(persist(file.Sync), file.Close()); err != nil {
		return err
	}
	return persist(f.folder.SyncDir)
}

// cellSum starts from the cell's size, so that no cell is valid at another.
func cellSum(cellSize int, covered []byte) uint32 {
	return crc32.Update(uint32(cellSize), castagnoli, covered)
}

// load returns the newest copy. With ErrDamaged it returns the best that it found, if any.
func (f *valueFile) load() (data []byte, err error) {
	var found cellsFound
	var length int64
	err = persist(func() error {
		return withFileToRead(f.folder, f.name, func(file vfs.File) (err error) {
			if length, err = file.Size(); err != nil {
				return err
			}
			found = readCells(file, length/cells)
			for size := int64(leastCell); found.data == nil && found.err == nil && size <= mostCell; size *= 2 { // the length may be what is damaged
				found = readCells(file, size)
			}
			if found.isNewest() {
				return nil
			}
			return found.err
		})
	})
	switch {
	case errors.Is(err, fs.ErrNotExist) || stopsAStart(err):
		return nil, err
	case err != nil:
		f.unread = true
		return found.data, fmt.Errorf("%s is %w: %w", f.name, ErrDamaged, err)
	case !found.isNewest():
		return found.data, fmt.Errorf("%s is %w", f.name, ErrDamaged)
	}
	if f.generation = found.generation; length == cells*found.size {
		f.cellSize = int(found.size)
	}
	return found.data, nil
}

// cellsFound is what a file has, if its cells are of a certain size.
type cellsFound struct {
	size       int64
	data       []byte
	generation uint64
	valid      [2]int  // cells of each pair
	unseen     [2]bool // one of them is cut off or unreadable
	err        error
}

// isNewest reports that no later generation can be hiding in what was not seen.
func (c cellsFound) isNewest() bool {
	return c.data != nil && (c.valid[0] > 0 || !c.unseen[0]) && (c.valid[1] > 0 || !c.unseen[1])
}

// readCells reads a cell at a time, and only as far as its data goes.
func readCells(file vfs.File, size int64) cellsFound {
	found := cellsFound{size: size}
	for i := int64(0); i < cells && cellHeader <= size && size <= mostCell; i++ {
		cell, err := readCell(file, i*size, size)
		if found.unseen[i/2] = found.unseen[i/2] || err != nil; err != nil && !errors.Is(err, io.EOF) {
			found.err = err
		}
		if cell == nil {
			continue
		}
		if found.valid[i/2]++; binary.LittleEndian.Uint64(cell[4:]) > found.generation {
			found.generation, found.data = binary.LittleEndian.Uint64(cell[4:]), cell[cellHeader:]
		}
	}
	return found
}

// readCell returns nil for a cell that is not valid.
func readCell(file vfs.File, offset, size int64) ([]byte, error) {
	var header [cellHeader]byte
	err := readFully(file, header[:], offset)
	end := cellHeader + int64(binary.LittleEndian.Uint32(header[12:]))
	if err != nil || end > size {
		return nil, err
	}
	cell := make([]byte, end)
	if err := readFully(file, cell, offset); err != nil || binary.LittleEndian.Uint32(cell) != cellSum(int(size), cell[4:]) {
		return nil, err
	}
	return cell, nil
}

// readFully tries each read again by itself. On a disk that fails now and then, a whole file may never read without a fault.
func readFully(file vfs.File, into []byte, offset int64) error {
	return persist(func() error {
		_, err := file.ReadAt(into, offset)
		return err
	})
}

// isIntact reports whether the file still has both copies of what was last saved.
func (f *valueFile) isIntact() bool {
	var found cellsFound
	err := withFile(f.folder, f.name, false, func(file vfs.File) error {
		found = readCells(file, int64(f.cellSize))
		return nil
	})
	return IsShortage(err) || found.generation == f.generation && found.valid[f.generation%2] == 2
}

func (f *valueFile) save(data []byte) (err error) {
	if cellHeader+len(data) > f.cellSize {
		err = f.replace(data)
	} else if err = f.overwrite(data); errors.Is(err, fs.ErrNotExist) || errors.Is(err, errResized) {
		err = f.replace(data)
	}
	if err == nil {
		f.generation++
	}
	return err
}

// encode returns both copies of the next generation's cell, and where they go.
func (f *valueFile) encode(data []byte, cellSize int) (pair []byte, offset int) {
	pair = make([]byte, cellSize+cellHeader+len(data))
	cell := append(pair[:cellHeader], data...)
	binary.LittleEndian.PutUint64(cell[4:], f.generation+1)
	binary.LittleEndian.PutUint32(cell[12:], uint32(len(data)))
	binary.LittleEndian.PutUint32(cell, cellSum(cellSize, cell[4:]))
	copy(pair[cellSize:], cell)
	return pair, int((f.generation+1)%2) * 2 * cellSize
}

func (f *valueFile) overwrite(data []byte) error {
	pair, offset := f.encode(data, f.cellSize)
	return withFile(f.folder, f.name, false, func(file vfs.File) error {
		if length, err := file.Size(); err != nil || length != int64(cells*f.cellSize) {
			return cmp.Or(err, errResized)
		}
		return writeSynced(file, pair, offset)
	})
}

var errResized = errors.New("the file has changed its length")

func writeSynced(file vfs.File, data []byte, offset int) error {
	if _, err := file.WriteAt(data, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}

// moveAside keeps a file that could not be read, under a name that no other has.
func (f *valueFile) moveAside() error {
	names, err := f.folder.List()
	for i := 1; err == nil && f.unread; i++ {
		if aside := f.name + asideSuffix + strconv.Itoa(i); !slices.Contains(names, aside) {
			if err = f.folder.Rename(f.name, aside); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
			f.unread = err != nil
		}
	}
	return err
}

// replace makes a file with room to grow, and renames it into place.
func (f *valueFile) replace(data []byte) error {
	size := leastCell
	for size < cellHeader+len(data) {
		size *= 2
	}
	if size > mostCell {
		return fmt.Errorf("%s cannot hold %d bytes", f.name, len(data))
	}
	pair, offset := f.encode(data, size)
	whole := make([]byte, cells*size)
	copy(whole[offset:], pair)
	draft := f.name + ".new"
	// A leftover draft is removed rather than reused: after a torn rename it may be the value's own file.
	if err := removeFile(f.folder, draft); err != nil {
		return err
	}
	if err := withFile(f.folder, draft, true, func(file vfs.File) error { return writeSynced(file, whole, 0) }); err != nil {
		return err
	}
	if f.unread {
		if err := errors.Join(f.moveAside(), f.folder.SyncDir()); err != nil {
			return err
		}
	}
	f.cellSize = 0 // until the rename is durable, it is unknown which file has the name
	if err := f.folder.Rename(draft, f.name); err != nil {
		return err
	}
	if err := f.folder.SyncDir(); err != nil {
		return err
	}
	f.cellSize = size
	return nil
}

package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"time"

	"tidecast/internal/base/vfs"
)

// ErrDamaged means that a value's file holds no good copy.
var ErrDamaged = errors.New("damaged on disk")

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
)

// Value is a few bytes or a few megabytes that are replaced atomically. Unless it outgrows its file,
// a change costs one sync and no new space.
type Value struct {
	disk      Runner
	file      valueFile // only the running job touches it
	next      []byte
	waiting   []Done // for next
	due, busy bool
}

// OpenValue reads the value of that name, which is nil if it was never set. With ErrDamaged it still
// returns a Value that can be set.
func OpenValue(folder vfs.FS, disk Runner, name string) (*Value, []byte, error) {
	v := &Value{disk: disk, file: valueFile{folder: folder, name: name + valueSuffix}}
	var data []byte
	err := unlessReadOnly(v.file.settle())
	if err == nil {
		data, err = v.file.load()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return v, nil, nil
	}
	if err != nil && !errors.Is(err, ErrDamaged) {
		return nil, nil, err
	}
	return v, data, err
}

// Set copies data and starts to save it. done, which may be nil, hears once this value or a later one
// is durable, or that it may not be. Nothing is retried, and nothing is ordered against the log.
func (v *Value) Set(data []byte, done Done) {
	v.next, v.due = append(v.next[:0], data...), true
	if done != nil {
		v.waiting = append(v.waiting, done)
	}
	v.start()
}

func (v *Value) start() {
	if v.busy || !v.due {
		return
	}
	data, waiting := v.next, v.waiting
	v.next, v.waiting, v.due, v.busy = nil, nil, false, true
	v.disk.Run(func() error { return v.file.save(data) }, func(now time.Duration, err error) {
		tell(waiting, now, err)
		v.busy = false
		v.start()
	})
}

// valueFile does a Value's I/O.
type valueFile struct {
	folder     vfs.FS
	name       string
	generation uint64 // of the durable value
	cellSize   int    // 0 where the file must be made afresh
}

// settle syncs what a killed process may have left in the page cache, so that what is read next
// cannot be lost.
func (f *valueFile) settle() error {
	if err := withFile(f.folder, f.name, false, func(file vfs.File) error { return persist(file.Sync) }); err != nil {
		return err
	}
	return persist(f.folder.SyncDir)
}

// cellSum starts from the cell's size, so that a file cut short has no valid cell left.
func cellSum(cellSize int, covered []byte) uint32 {
	return crc32.Update(uint32(cellSize), castagnoli, covered)
}

// load reads a cell at a time, and only as far as its data goes, since the file's length may be damaged too.
func (f *valueFile) load() (data []byte, err error) {
	err = withFile(f.folder, f.name, false, func(file vfs.File) error {
		length, err := file.Size()
		size := length / cells
		for i := int64(0); err == nil && i < cells && cellHeader <= size && size <= mostCell; i++ {
			var cell []byte
			if cell, err = readCell(file, i*size, size); cell != nil && binary.LittleEndian.Uint64(cell[4:]) > f.generation {
				f.generation, f.cellSize, data = binary.LittleEndian.Uint64(cell[4:]), int(size), cell[cellHeader:]
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	if data == nil {
		return nil, fmt.Errorf("%s is %w", f.name, ErrDamaged)
	}
	return data, nil
}

// readCell returns nil for a cell that is not valid.
func readCell(file vfs.File, offset, size int64) ([]byte, error) {
	var header [cellHeader]byte
	_, err := file.ReadAt(header[:], offset)
	end := cellHeader + int64(binary.LittleEndian.Uint32(header[12:]))
	if err != nil || end > size {
		return nil, err
	}
	cell := make([]byte, end)
	if _, err := file.ReadAt(cell, offset); err != nil || binary.LittleEndian.Uint32(cell) != cellSum(int(size), cell[4:]) {
		return nil, err
	}
	return cell, nil
}

func (f *valueFile) save(data []byte) (err error) {
	if cellHeader+len(data) > f.cellSize {
		err = f.replace(data)
	} else if err = f.overwrite(data); errors.Is(err, fs.ErrNotExist) {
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
	return f.writeSynced(f.name, false, pair, offset)
}

func (f *valueFile) writeSynced(name string, create bool, data []byte, offset int) error {
	return withFile(f.folder, name, create, func(file vfs.File) error {
		if _, err := file.WriteAt(data, int64(offset)); err != nil {
			return err
		}
		return file.Sync()
	})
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
	if err := f.writeSynced(draft, true, whole, 0); err != nil {
		return err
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

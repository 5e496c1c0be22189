package store

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"time"

	"tidecast/internal/base/vfs"
)

// ErrDamaged means that a value's file cannot be read, or may lack the newest copy.
var ErrDamaged = errors.New("damaged on disk")

// Value is a few bytes or a few megabytes that are replaced atomically. Unless it outgrows its file,
// a change costs one sync and no new space.
type Value struct {
	disk      Runner
	file      valueFile // only the running job touches it
	latest    []byte    // as last set or read
	waiting   []Done    // for latest
	due, busy bool
}

// ValueFile is the name of a value's file.
func ValueFile(name string) string { return name + valueSuffix }

// OpenValue reads the value of that name, which is nil if it was never set. With ErrDamaged it still
// returns a Value that can be set. A file that may yet be read is then moved aside, and not written over.
func OpenValue(folder vfs.FS, disk Runner, name string) (*Value, []byte, error) {
	v := &Value{disk: disk, file: valueFile{folder: folder, name: ValueFile(name)}}
	unsettled := v.file.settle()
	if stopsAStart(unsettled) {
		return nil, nil, unsettled
	}
	data, err := v.file.load()
	if unsettled != nil {
		v.file.cellSize = 0 // the file's name may not be durable, so the next save or Check makes another
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return v, nil, nil
	case errors.Is(err, ErrDamaged):
		return v, nil, err
	case err != nil:
		return nil, nil, err
	}
	v.latest = bytes.Clone(data)
	return v, data, nil
}

// Unread reports that the disk failed to read the value's file, which may be sound. Ask before the first Set.
func (v *Value) Unread() bool { return v.file.unread }

// Remnants returns the newest copy that can be read in a value's file, and in each that was moved aside. They may be
// out of date, so they suit only a value that grows. complete says that the disk gave no error.
func Remnants(folder vfs.FS, name string) (copies [][]byte, complete bool) {
	names, err := folder.List()
	complete = err == nil
	for _, found := range names {
		if file := (valueFile{folder: folder, name: found}); found == name+valueSuffix || strings.HasPrefix(found, name+valueSuffix+asideSuffix) {
			data, err := file.load()
			if complete = complete && !file.unread && !stopsAStart(err); data != nil {
				copies = append(copies, data)
			}
		}
	}
	return copies, complete
}

// MovedAside returns what each file of a value had last when it was moved aside, or nil unless all of them can be read whole.
func MovedAside(folder vfs.FS, name string) (copies [][]byte) {
	names, err := folder.List()
	if err != nil {
		return nil
	}
	for _, found := range names {
		if strings.HasPrefix(found, name+valueSuffix+asideSuffix) {
			data, err := (&valueFile{folder: folder, name: found}).load()
			if err != nil {
				return nil
			}
			copies = append(copies, data)
		}
	}
	return copies
}

// Check saves the value again if its file has been deleted, cut or damaged. done hears only of such a save.
func (v *Value) Check(done Done) {
	if v.busy || v.latest == nil {
		return
	}
	var intact bool
	v.busy = true
	v.disk.Run(func() error { intact = v.file.isIntact(); return nil }, func(time.Duration, error) {
		if v.busy = false; !intact {
			v.due, v.waiting = true, append(v.waiting, done)
		}
		v.start()
	})
}

// Set copies data and starts to save it. done, which may be nil, hears once this value or a later one
// is durable, or that it may not be. Nothing is retried, and nothing is ordered against the log.
func (v *Value) Set(data []byte, done Done) {
	v.latest, v.due = append([]byte{}, data...), true
	if done != nil {
		v.waiting = append(v.waiting, done)
	}
	v.start()
}

func (v *Value) start() {
	if v.busy || !v.due {
		return
	}
	data, waiting := v.latest, v.waiting
	v.waiting, v.due, v.busy = nil, false, true
	v.disk.Run(func() error { return v.file.save(data) }, func(now time.Duration, err error) {
		tell(waiting, now, err)
		v.busy = false
		v.start()
	})
}

package bridge

import (
	"errors"
	"io"
	"io/fs"
	"time"

	"tidecast/internal/base/vfs"
)

// RecordFile is a file that one process holds, and adds to durably.
type RecordFile struct {
	Name string
	lock io.Closer
	file vfs.File // nil until the first write
	Size int64    // as of the last write that succeeded
	// listed says that the file's name is durable, and torn that a write which failed may have left bytes past size.
	listed, torn bool
}

// Append adds records durably. After an error the next call first takes back whatever this one wrote.
func (f *RecordFile) Append(d disk, data []byte) (err error) {
	if f.file == nil {
		err = f.create(d)
	} else if f.torn {
		err = f.file.Truncate(f.Size)
	}
	if err != nil {
		return err
	}
	f.torn = true
	if _, err = f.file.WriteAt(data, f.Size); err == nil {
		err = f.file.Sync()
	}
	if err == nil && !f.listed {
		err = d.SyncDir()
	}
	if err == nil {
		f.Size, f.listed, f.torn = f.Size+int64(len(data)), true, false
	}
	return err
}

// open locks the file first, since whoever had the lock may have removed it.
func (f *RecordFile) open(d disk) (err error) {
	if f.lock, err = d.Lock(f.Name); err != nil {
		return err
	}
	file, err := d.Open(f.Name, false)
	if err != nil {
		_ = f.lock.Close() // nothing was written
		return err
	}
	f.file = file
	return nil
}

// create tries again if another bridge takes the empty file for a leftover, and removes it.
func (f *RecordFile) create(d disk) (err error) {
	for range createTries {
		var file vfs.File
		if file, err = d.Open(f.Name, true); err != nil {
			return err
		}
		_ = file.Close() // nothing was written
		if err = f.open(d); !errors.Is(err, vfs.ErrInUse) && !errors.Is(err, fs.ErrNotExist) {
			break
		}
		time.Sleep(SaveGap)
	}
	return err
}

func (f *RecordFile) Close() {
	if f.file != nil {
		_, _ = f.file.Close(), f.lock.Close() // all that counts as written has been synced
	}
}

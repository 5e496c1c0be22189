package logtail

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// Durable puts a file that is being read on its disk. A key knows a line by its place in the input, so a power cut must
// not take a published line out of the file, and few loggers sync.
type Durable struct {
	size int64                // as of the last sync
	Sync func(*os.File) error // in place of the system's, for tests
}

// Secure is called after a read, and before its bytes are used.
func (d *Durable) Secure(file *os.File) error {
	info, err := file.Stat()
	if err != nil || info.Size() == d.size {
		return err
	}
	if err = d.flush(file); err == nil && d.size == 0 {
		err = d.flushFolder(file.Name())
	}
	if err != nil {
		return fmt.Errorf("the input cannot be saved to its disk: %w", err)
	}
	d.size = info.Size()
	return nil
}

func (d *Durable) flushFolder(path string) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	folder, err := os.Open(filepath.Dir(path))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
		return nil // a shell can hand over a file from a folder that is closed to us
	} else if err != nil {
		return err
	}
	return errors.Join(d.flush(folder), folder.Close())
}

func (d *Durable) flush(file *os.File) error {
	if d.Sync != nil {
		return d.Sync(file)
	}
	err := file.Sync()
	notOffered := []error{errors.ErrUnsupported, fs.ErrPermission, syscall.EINVAL, syscall.EROFS, syscall.EBADF} // at all, or to a reader
	if slices.ContainsFunc(notOffered, func(kind error) bool { return errors.Is(err, kind) }) {
		return nil
	}
	return err
}

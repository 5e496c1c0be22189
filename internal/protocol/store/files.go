package store

import (
	"errors"
	"io/fs"
	"slices"
	"sync"
	"syscall"
	"time"

	"tidecast/internal/base/vfs"
)

// Runner does slow work away from the node's loop, one job at a time and in order. It calls work,
// and later done on the loop.
type Runner interface {
	Run(work func() error, done func(now time.Duration, err error))
}

// Clock tells the node's time where a slow disk may have let much pass since the loop last gave it. Jobs use it too.
type Clock interface{ Now() time.Duration }

// stoppedClock misses no deadline.
type stoppedClock struct{}

func (stoppedClock) Now() time.Duration { return 0 }

// Done hears how a job ended.
type Done = func(now time.Duration, err error)

func tell(waiting []Done, now time.Duration, err error) {
	for _, done := range waiting {
		done(now, err)
	}
}

// IsShortage reports that a call failed for want of open files or memory, which says nothing of the disk.
func IsShortage(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// stopsAStart reports an error that is the operator's to put right. A node starts without a file that fails in any other way.
func stopsAStart(err error) bool { return IsShortage(err) || errors.Is(err, fs.ErrPermission) }

// withFile opens a file for one use. Writers keep none open, so that one deleted under a running
// node cannot go on taking writes that seem durable.
func withFile(folder vfs.FS, name string, create bool, use func(vfs.File) error) error {
	file, err := folder.Open(name, create)
	if err != nil {
		return err
	}
	return useAndClose(file, use)
}

// withFileToRead is for the node's loop.
func withFileToRead(folder vfs.FS, name string, use func(vfs.File) error) error {
	file, err := vfs.OpenToRead(folder, name)
	if err != nil {
		return err
	}
	return useAndClose(file, use)
}

func useAndClose(file vfs.File, use func(vfs.File) error) error {
	err := use(file)
	if closeErr := file.Close(); err == nil {
		err = closeErr
	}
	return err
}

// removeFile makes sure that a file is gone.
func removeFile(folder vfs.FS, name string) error {
	if err := folder.Remove(name); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// buffers serves every log in the process, since each needs one only for the length of a job.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

func takeBuffer(size int) *[]byte {
	buffer := buffers.Get().(*[]byte)
	*buffer = resized(*buffer, size)
	return buffer
}

func resized(buffer []byte, size int) []byte { return slices.Grow(buffer[:0], size)[:size] }

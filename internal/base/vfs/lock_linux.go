package vfs

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/rebind"
)

// namedLock keeps its file open, since on FAT an inode's number lasts only that long.
type namedLock struct{ file, socket *os.File }

// lockByName stands in where a disk cannot hold a lock. It binds a socket, in the kernel's abstract
// namespace, to a name made from the nearest inode on the path, so that every way to the file gives the same.
func lockByName(path string, cause error) (io.Closer, error) {
	rest := ""
	file, err := os.Open(path)
	for ; errors.Is(err, os.ErrNotExist) && path != filepath.Dir(path); file, err = os.Open(path) {
		path, rest = filepath.Dir(path), filepath.Join(filepath.Base(path), rest)
	}
	if err != nil {
		return nil, errors.Join(cause, err)
	}
	var place unix.Stat_t
	statErr := unix.Fstat(int(file.Fd()), &place)
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	lock := namedLock{file, os.NewFile(uintptr(socket), "lock")}
	if err = errors.Join(statErr, err); err == nil {
		name := &unix.SockaddrUnix{Name: fmt.Sprintf("@tidecast/%x", sha256.Sum256(fmt.Append(nil, place.Dev, place.Ino, "/", rest)))}
		_, err = rebind.Patiently(func() (int, error) { return socket, unix.Bind(socket, name) })
	}
	if err == nil {
		return lock, nil
	}
	_ = lock.Close() // nothing was written
	if errors.Is(err, unix.EADDRINUSE) {
		return nil, ErrInUse
	}
	return nil, errors.Join(cause, err)
}

func (l namedLock) Close() error { return errors.Join(l.socket.Close(), l.file.Close()) }

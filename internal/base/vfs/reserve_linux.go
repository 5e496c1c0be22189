package vfs

import "golang.org/x/sys/unix"

func (f realFile) reserve(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length) // writes work without it, or say why not
}

package vfs

import "golang.org/x/sys/unix"

func (f realFile) reserve(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, length) // writes work without it, or say why not
}

func (f realFile) release(offset, length int64) {
	_ = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE|unix.FALLOC_FL_PUNCH_HOLE, offset, length) // the zeros stay, and read the same
}

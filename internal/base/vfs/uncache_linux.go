package vfs

import "golang.org/x/sys/unix"

func (f realFile) Uncache(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED) // the read then comes from the cache after all
}

package vfs

import "golang.org/x/sys/unix"

// Sized is an FS that can tell how full its disk is.
type Sized interface {
	// Space is the disk's free bytes and its size. Both are 0 if it has no limit, or will not say.
	Space() (free, size int64)
}

// Space is Sized.Space for the disk that holds a path.
func Space(path string) (free, size int64) {
	var disk unix.Statfs_t
	if unix.Statfs(path, &disk) != nil {
		return 0, 0
	}
	return spaceOf(&disk)
}

func spaceOf(disk *unix.Statfs_t) (free, size int64) {
	return int64(disk.Bavail) * blockSize(disk), int64(disk.Blocks) * blockSize(disk)
}

// Space implements Sized.
func (f *Folder) Space() (free, size int64) { return Space(f.path) }

// Space implements Sized.
func (s *Sim) Space() (free, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.capacity == 0 {
		return 0, 0
	}
	return max(0, s.capacity-s.used()), s.capacity
}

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
	return spaceOf(&disk, func() bool { return refusesAFile(path) })
}

func spaceOf(disk *unix.Statfs_t, refusesAFile func() bool) (free, size int64) {
	if disk.Files > 0 && disk.Ffree == 0 && refusesAFile() { // one that makes its files on demand never counts any as free
		disk.Bavail = 0
	}
	return int64(disk.Bavail) * blockSize(disk), int64(disk.Blocks) * blockSize(disk)
}

// Space implements Sized.
func (f *Folder) Space() (free, size int64) {
	both, _ := await(&f.Watchdog, func() (both [2]int64, _ error) { // a disk that hangs will not say
		both[0], both[1] = Space(f.path)
		return both, nil
	})
	return both[0], both[1]
}

// Space implements Sized.
func (s *Sim) Space() (free, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.capacity == 0 {
		return 0, 0
	}
	return max(0, s.capacity-s.used()), s.capacity
}

// BlockSize is the least room that a file with any bytes takes in a folder.
func BlockSize(folder FS) int64 {
	const most = 512 << 10 // network file systems claim more, which is only their size for a transfer
	var disk unix.Statfs_t
	if f, onDisk := folder.(*Folder); onDisk && unix.Statfs(f.path, &disk) == nil {
		return min(max(blockSize(&disk), pageSize), most)
	}
	return pageSize
}

// IsFull reports that an error is for lack of room.
func IsFull(err error) bool { return isAny(err, unix.ENOSPC, unix.EDQUOT) }

// Allocated is the room that a file takes on its disk: less than its length if it has holes, and more if room is set aside.
func Allocated(file File) int64 {
	if f, ok := file.(interface{ allocated() int64 }); ok {
		return f.allocated()
	}
	size, _ := file.Size() // a file that has no size takes no room that could be freed
	return size
}

func (f realFile) allocated() int64 {
	const unit = 512
	var info unix.Stat_t
	if unix.Fstat(int(f.Fd()), &info) != nil {
		return 0
	}
	return info.Blocks * unit
}

func (f *simFile) allocated() int64 {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	return f.file.pages * pageSize
}

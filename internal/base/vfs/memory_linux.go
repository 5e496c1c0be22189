package vfs

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// InMemory reports that a folder lasts only until the next boot. It looks through overlays and through devices that are made of others.
func InMemory(folder string) bool { return layers{}.inMemory(folder) }

// layers has the devices that a search is inside. After a change of root, the path of a layer may lead back to what was made of it.
type layers map[string]bool

func (l layers) inMemory(folder string) bool {
	var disk unix.Statfs_t
	var stat unix.Stat_t
	if unix.Statfs(folder, &disk) != nil || unix.Stat(folder, &stat) != nil {
		return false
	}
	device := fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	if l[device] {
		return false
	}
	l[device] = true
	defer delete(l, device)
	switch uint32(disk.Type) {
	case unix.TMPFS_MAGIC, unix.RAMFS_MAGIC:
		return true
	case unix.OVERLAYFS_SUPER_MAGIC:
		return writesStayInMemory(folder) || l.upperLayerInMemory(device)
	}
	return l.deviceInMemory("/sys/dev/block/" + device)
}

// upperLayerInMemory goes by the path from which an overlay was mounted. In a container, or after a change of root, that may lead nowhere.
func (l layers) upperLayerInMemory(device string) bool {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // writesStayInMemory needs none
	upper := regexp.MustCompile(`(?m)^\d+ \d+ ` + device + ` .*,upperdir=([^,]+)`).FindSubmatch(mounts)
	return upper != nil && l.inMemory(string(upper[1]))
}

var ramDisk = regexp.MustCompile(`/z?ram\d+$`)

// deviceInMemory takes a block device's folder in sysfs.
func (l layers) deviceInMemory(link string) bool {
	device, err := filepath.EvalSymlinks(link)
	if err != nil {
		return false
	}
	if _, err := os.Stat(device + "/partition"); err == nil {
		device = filepath.Dir(device)
	}
	if image, err := os.ReadFile(device + "/loop/backing_file"); err == nil {
		return l.inMemory(filepath.Dir(string(image)))
	}
	parts, _ := filepath.Glob(device + "/slaves/*") // the pattern is sound
	return ramDisk.MatchString(device) || len(parts) > 0 && !slices.ContainsFunc(parts, func(part string) bool { return !l.deviceInMemory(part) })
}

// writesStayInMemory tries a file. In memory it has no place on any disk, and its pages cannot be dropped, since they are all that there is of it.
func writesStayInMemory(folder string) bool {
	file, err := os.CreateTemp(folder, "probe-")
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	_ = os.Remove(file.Name()) // an empty file does no harm
	return !hasExtents(file) && !dropsPages(file)
}

func hasExtents(file *os.File) bool {
	const fiemap = 0xc020660b
	request := [4]uint64{1: 1} // count those of the first byte
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), fiemap, uintptr(unsafe.Pointer(&request)))
	return errno != unix.EOPNOTSUPP
}

func dropsPages(file *os.File) bool {
	if _, err := file.Write([]byte{1}); err != nil || file.Sync() != nil || unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) != nil {
		return false
	}
	page, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(page) }()
	var resident byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&resident)))
	return errno == 0 && resident&1 == 0
}

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"tidecast/internal/testkit/denytest"
)

// holdsOnce checks that a folder has one holder at a time, by whichever path, and that its sibling is free.
func holdsOnce(t *testing.T, top string) {
	first, err := OpenFolder(filepath.Join(top, "real", "log"))
	must(t, err)
	if _, err := OpenFolder(filepath.Join(top, "alias", "log")); !errors.Is(err, ErrInUse) {
		t.Fatalf("the second holder got %v", err)
	}
	sibling, err := OpenFolder(filepath.Join(top, "real", "other"))
	must(t, err)
	_, err = first.List()
	must(t, errors.Join(err, sibling.Close(), first.Close()))
	second, err := OpenFolder(filepath.Join(top, "alias", "log"))
	must(t, err)
	must(t, second.Close())
}

func aliased(t *testing.T) (top string) {
	top = t.TempDir()
	must(t, errors.Join(os.Mkdir(filepath.Join(top, "real"), 0o700), os.Symlink("real", filepath.Join(top, "alias"))))
	return top
}

func TestFolderHasOneHolderWithoutFlockOrDirectorySync(t *testing.T) {
	for _, errno := range []unix.Errno{unix.ENOSYS, unix.EOPNOTSUPP, unix.ENOLCK, unix.EINVAL} {
		rules := []denytest.Rule{{Call: unix.SYS_FLOCK, Error: errno}, {Call: unix.SYS_FSYNC, Error: errno}}
		denytest.Run(t, errno.Error(), rules, func(t *testing.T) { holdsOnce(t, aliased(t)) })
	}
}

func TestFolderThatCannotBeMadeOpensEmptyWithOneHolder(t *testing.T) {
	for _, errno := range []unix.Errno{unix.EROFS, unix.ENOSPC} {
		top := aliased(t)
		denytest.Run(t, errno.Error(), []denytest.Rule{{Call: unix.SYS_MKDIRAT, Error: errno}}, func(t *testing.T) { holdsOnce(t, top) })
	}
}

func TestFolderIsMadeOnceTheDiskAllows(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	var folder *Folder
	denytest.Run(t, "read-only", []denytest.Rule{{Call: unix.SYS_MKDIRAT, Error: unix.EROFS}}, func(t *testing.T) {
		var err error
		folder, err = OpenFolder(path)
		must(t, err)
		if _, err := folder.Open("file", true); !errors.Is(err, unix.EROFS) {
			t.Errorf("making a file gave %v", err)
		}
	})
	if folder == nil {
		t.SkipNow()
	}
	file, err := folder.Open("file", true)
	must(t, err)
	if _, err := OpenFolder(path); !errors.Is(err, ErrInUse) {
		t.Errorf("the second holder got %v", err)
	}
	must(t, errors.Join(file.Close(), folder.Close()))
}

func TestDirectorySyncThatFailsIsStillAnError(t *testing.T) {
	denytest.Run(t, "EIO", []denytest.Rule{{Call: unix.SYS_FSYNC, Error: unix.EIO}}, func(t *testing.T) {
		if err := SyncDirectory(t.TempDir()); !errors.Is(err, unix.EIO) {
			t.Errorf("got %v", err)
		}
	})
}

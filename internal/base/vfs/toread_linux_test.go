package vfs

import (
	"errors"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAFileThatIsOpenedToReadAsksForNoWriting(t *testing.T) {
	folder, err := OpenFolder(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	made, err := folder.Open("a-b", true)
	if err != nil {
		t.Fatal(err)
	}
	file, err := OpenToRead(Prefixed(folder, "a-"), "b")
	if err != nil {
		t.Fatal(err)
	}
	flags, err := unix.FcntlInt(file.(*watchedFile).File.(interface{ Fd() uintptr }).Fd(), unix.F_GETFL, 0)
	if err = errors.Join(err, made.Close(), file.Close(), folder.Close()); err != nil || flags&unix.O_ACCMODE != unix.O_RDONLY {
		t.Errorf("its flags are %#x: %v", flags, err)
	}
}

//go:build !android

package vfs

import "testing"

func TestAFileKeepsItsBirthWhenItIsRenamed(t *testing.T) {
	folder, err := OpenFolder(t.TempDir())
	must(t, err)
	defer func() { must(t, folder.Close()) }()
	born := folder.Born(LockName)
	if born == 0 {
		t.Skip("this file system does not say when a file was made")
	}
	must(t, folder.Rename(LockName, "moved"))
	if folder.Born("moved") != born || folder.Born(LockName) != 0 {
		t.Errorf("a file born at %d is now born at %d", born, folder.Born("moved"))
	}
}

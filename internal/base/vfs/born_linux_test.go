//go:build !android

package vfs

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestAFileSaysHowLongAfterItsBirthItWasWritten(t *testing.T) {
	dir := t.TempDir()
	folder, err := OpenFolder(dir)
	must(t, err)
	defer func() { must(t, folder.Close()) }()
	born := folder.Born(LockName)
	if _, known := folder.Ages(LockName); !known {
		t.Skip("this file system does not say when a file was made")
	}
	for _, want := range []time.Duration{time.Hour, -time.Hour} {
		must(t, os.Chtimes(filepath.Join(dir, LockName), time.Time{}, time.Unix(0, born).Add(want)))
		if ages, known := folder.Ages(LockName); !known || ages.Written.Round(time.Minute) != want || ages.Changed.Abs() > time.Hour/2 {
			t.Errorf("its ages are %+v, though it has just been given a written age of %v", ages, want)
		}
	}
	if _, known := folder.Ages("absent"); known {
		t.Error("a file that is not there has an age")
	}
}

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

package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func TestADeletedFolderIsMadeAndLockedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "log")
	folder, err := OpenFolder(path)
	must(t, errors.Join(err, os.RemoveAll(path)))
	file, err := folder.Open("a", true)
	must(t, err)
	must(t, errors.Join(file.Close(), folder.SyncDir()))
	if _, err := OpenFolder(path); !errors.Is(err, ErrInUse) {
		t.Errorf("a second process is told %v", err)
	}
	must(t, folder.Close())
}

func TestAStandInReplacesWhatARepairHasBroughtBack(t *testing.T) {
	path := t.TempDir()
	must(t, errors.Join(os.WriteFile(filepath.Join(path, "a"), []byte("old"), 0o600), os.WriteFile(filepath.Join(path, "a"+standInMark), []byte("new"), 0o600)))
	folder, err := OpenFolder(path)
	must(t, err)
	names, listErr := folder.List()
	data, err := os.ReadFile(filepath.Join(path, "a"))
	must(t, errors.Join(listErr, err, folder.Close()))
	if string(data) != "new" || !slices.Equal(names, []string{"a", LockName}) {
		t.Errorf("the folder has %v, and the file reads %q", names, data)
	}
}

func TestAStandInNeverReplacesARepairedSegment(t *testing.T) {
	path := t.TempDir()
	for name, text := range map[string]string{"0.seg": "first", "0.seg+": "second", "0.seg++": "third"} {
		must(t, os.WriteFile(filepath.Join(path, name), []byte(text), 0o600))
	}
	folder, err := OpenFolder(path)
	must(t, err)
	must(t, folder.Close())
	for name, want := range map[string]string{"repaired-1-0.seg": "first", "repaired-2-0.seg": "second", "0.seg": "third"} {
		if data, err := os.ReadFile(filepath.Join(path, name)); string(data) != want {
			t.Errorf("%s reads %q, %v", name, data, err)
		}
	}
}

func TestNothingIsWrittenWhereAFoldersDiskWas(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "card")
	folder, err := OpenFolder(filepath.Join(mountPoint, "log"))
	if err = errors.Join(err, os.Rename(mountPoint, mountPoint+"-out"), os.Mkdir(mountPoint, 0o700)); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = folder.Close() }()
	if _, err := folder.Open("report", true); err == nil {
		t.Error("it made a file that the card will hide")
	}
}

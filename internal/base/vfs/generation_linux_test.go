package vfs

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
)

// Small inodes have no room for a time of birth.
func TestACardWithNoTimesOfBirthTellsAChmodFromACopy(t *testing.T) {
	dir := t.TempDir()
	mount := exec.CommandContext(t.Context(), "sh", "-c", "truncate -s 8M image && mkfs.ext4 -q -I 128 image && mkdir card && mount -o loop image card")
	mount.Dir = dir
	if said, err := mount.CombinedOutput(); err != nil {
		t.Skipf("cannot mount a card: %s", said)
	}
	card := filepath.Join(dir, "card")
	defer func() { must(t, syscall.Unmount(card, syscall.MNT_DETACH)) }()
	folder, err := OpenFolder(card)
	must(t, err)
	defer func() { must(t, folder.Close()) }()

	path := filepath.Join(card, "anchor")
	must(t, os.WriteFile(path, nil, 0o644))
	born := folder.Born("anchor")
	if must(t, os.Chmod(path, 0o600)); born == 0 || folder.Born("anchor") != born {
		t.Errorf("a chmod changed its birth from %d to %d", born, folder.Born("anchor"))
	}
	must(t, os.Remove(path))
	if must(t, os.WriteFile(path, nil, 0o600)); folder.Born("anchor") == born {
		t.Error("a copy in its place, which gets the same inode, has the same birth")
	}
}

func TestAFileOnExFATKeepsItsBirthWhenTheCardIsMountedAgain(t *testing.T) {
	dir := t.TempDir()
	shell := func(script string) ([]byte, error) {
		command := exec.CommandContext(t.Context(), "sh", "-c", script)
		command.Dir = dir
		return command.CombinedOutput()
	}
	if said, err := shell("truncate -s 8M image && mkfs.exfat image && mkdir card"); err != nil {
		t.Skipf("cannot make a card: %s", said)
	}
	var births []int64
	for range 3 {
		if said, err := shell("mount -o loop -t exfat-fuse image card && touch card/anchor"); err != nil {
			t.Skipf("cannot mount a card: %s", said)
		}
		folder, err := OpenFolder(filepath.Join(dir, "card"))
		must(t, err)
		births = append(births, folder.Born("anchor"))
		must(t, folder.Close())
		must(t, syscall.Unmount(filepath.Join(dir, "card"), 0))
	}
	if births[0] != births[1] || births[1] != births[2] {
		t.Errorf("its births are %v", births)
	}
}

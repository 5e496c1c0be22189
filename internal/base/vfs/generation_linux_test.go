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

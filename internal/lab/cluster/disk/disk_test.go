package disk

import (
	"errors"
	"maps"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidecast/internal/base/vfs"
)

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// live runs one life of a node that keeps a journal.
func live(t *testing.T, n Node, work func(log vfs.FS)) {
	t.Helper()
	must(t, n.BeginJournal())
	folder, err := vfs.OpenFolder(n.Log())
	must(t, err)
	work(n.Journal(folder))
	must(t, folder.Close())
}

func write(t *testing.T, log vfs.FS, name string, offset int64, text string, sync bool) {
	t.Helper()
	file, err := log.Open(name, true)
	must(t, err)
	_, err = file.WriteAt([]byte(text), offset)
	if sync {
		must(t, file.Sync())
	}
	must(t, err, file.Close())
}

func contents(t *testing.T, n Node) map[string]string {
	t.Helper()
	folder, err := vfs.OpenFolder(n.Log())
	must(t, err)
	names, err := folder.List()
	must(t, err, folder.Close())
	found := map[string]string{}
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(n.Log(), name))
		must(t, err)
		found[name] = string(text)
	}
	delete(found, "lock")
	return found
}

func TestAPowerCutKeepsWhatWasSyncedAndLosesOrTearsTheRest(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(40) {
		n := Node(t.TempDir())
		live(t, n, func(log vfs.FS) {
			write(t, log, "log", 0, "synced..", true)
			must(t, log.SyncDir())
			write(t, log, "log", 6, "AAAA", false)
		})
		live(t, n, func(log vfs.FS) { write(t, log, "log", 10, "BBBB", false) }) // a crash syncs nothing
		must(t, n.CutPower(rand.New(rand.NewPCG(seed, 0))))
		text := contents(t, n)["log"]
		if !strings.HasPrefix(text, "synced") || len(text) != 8 && len(text) != 10 && len(text) != 14 {
			t.Fatalf("seed %d left %q", seed, text)
		}
		outcomes[text] = true
	}
	if !outcomes["synced.."] || !outcomes["syncedAAAABBBB"] || len(outcomes) < 4 {
		t.Errorf("cuts left only %v", outcomes)
	}
}

func TestAPowerCutUndoesUnsyncedNamesAndMayUndoTruncations(t *testing.T) {
	outcomes := map[string]bool{}
	for seed := range uint64(16) {
		got := cutAfterRenames(t, seed)
		if want := (map[string]string{"removed": "removed", "replaced": "replaced", "truncated": got["truncated"]}); !maps.Equal(got, want) {
			t.Errorf("the cut left %v, want %v", got, want)
		}
		outcomes[got["truncated"]] = true
	}
	if !maps.Equal(outcomes, map[string]bool{"truncated": true, "tr": true}) {
		t.Errorf("cuts left the truncated file as %v", outcomes)
	}
}

func cutAfterRenames(t *testing.T, seed uint64) map[string]string {
	n := Node(t.TempDir())
	live(t, n, func(log vfs.FS) {
		for _, name := range []string{"removed", "replaced", "truncated", "gone"} {
			write(t, log, name, 0, name, true)
		}
		must(t, log.Remove("gone"), log.SyncDir())
		write(t, log, "new", 0, "new", true)
		write(t, log, "next", 0, "next", true)
		file, err := log.Open("truncated", false)
		must(t, err)
		must(t, file.Truncate(2), file.Close(), log.Remove("removed"), log.Rename("next", "replaced"))
	})
	must(t, n.CutPower(rand.New(rand.NewPCG(seed, 1))))
	return contents(t, n)
}

func TestSnapshotsAndFlippedBits(t *testing.T) {
	n := Node(t.TempDir())
	zeros := strings.Repeat("\x00", 5000)
	live(t, n, func(log vfs.FS) { write(t, log, "a", 0, zeros, false) })
	must(t, n.Snapshot())
	live(t, n, func(log vfs.FS) { write(t, log, "b", 0, zeros, true) })
	must(t, n.Corrupt(rand.New(rand.NewPCG(1, 1)), 3))
	flipped := 0
	for _, text := range contents(t, n) {
		for _, b := range []byte(text) {
			flipped += min(bits.OnesCount8(b), 1)
		}
	}
	must(t, n.Restore(), n.CutPower(rand.New(rand.NewPCG(1, 1))))
	if got := contents(t, n); flipped != 3 || !maps.Equal(got, map[string]string{"a": zeros}) {
		t.Errorf("%d bytes were damaged, and the old disk has %d files", flipped, len(got))
	}
	must(t, n.Empty())
	if got := contents(t, n); len(got) > 0 {
		t.Errorf("the empty disk has %d files", len(got))
	}
}

func TestAFullDiskRefusesToGrowUntilSpaceReturns(t *testing.T) {
	n := Node(t.TempDir())
	live(t, n, func(log vfs.FS) {
		log = n.Limit(log, 10)
		write(t, log, "a", 0, "123456", false)
		write(t, log, "b", 0, "1234", false)
		file, err := log.Open("b", false)
		must(t, err)
		if _, err := file.WriteAt([]byte("5"), 4); !errors.Is(err, syscall.ENOSPC) || !errors.Is(file.Truncate(5), syscall.ENOSPC) {
			t.Errorf("growing a full disk: %v", err)
		}
		write(t, log, "b", 0, "abcd", false)
		must(t, log.Remove("a"), file.Close())
		write(t, log, "b", 4, "efghij", false)
	})
}

package vfs

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func write(t *testing.T, disk FS, name string, data []byte, offset int64) File {
	t.Helper()
	file, err := disk.Open(name, true)
	must(t, err)
	_, err = file.WriteAt(data, offset)
	must(t, err)
	return file
}

func save(t *testing.T, disk FS, name string, data []byte) {
	t.Helper()
	must(t, write(t, disk, name, data, 0).Sync())
	must(t, disk.SyncDir())
}

// contents is nil for a file that does not exist.
func contents(t *testing.T, disk FS, name string) []byte {
	t.Helper()
	file, err := disk.Open(name, false)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	must(t, err)
	size, err := file.Size()
	must(t, err)
	data, err := io.ReadAll(io.NewSectionReader(file, 0, size+1))
	must(t, errors.Join(err, file.Close()))
	if int64(len(data)) != size {
		t.Fatalf("%s has %d bytes but a size of %d", name, len(data), size)
	}
	return data
}

func noise(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data) // never fails
	return data
}

func TestASecondHolderOfAFolderIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "new", "folder")
	first, err := OpenFolder(path)
	must(t, err)
	if _, err := OpenFolder(path); !errors.Is(err, ErrInUse) {
		t.Fatalf("the second holder got %v", err)
	}
	must(t, first.Close())
	second, err := OpenFolder(path)
	must(t, err)
	must(t, second.Close())
}

func TestTheSimulatedDiskActsLikeTheRealOne(t *testing.T) {
	folder, err := OpenFolder(t.TempDir())
	must(t, err)
	defer func() { must(t, folder.Close()) }()
	sim, random := NewSim(1), rand.New(rand.NewPCG(1, 1))
	synced := []byte{}
	save(t, sim, "a", nil)
	for step := range 500 {
		offset, data, action := random.Int64N(5*pageSize), noise(byte(step), random.IntN(3*pageSize)), random.IntN(10)
		for _, disk := range []FS{folder, sim} {
			file := write(t, disk, "a", data, offset)
			if action < 3 {
				must(t, file.Truncate(offset/2*int64(action+1)))
			} else if action == 3 && disk == FS(sim) {
				must(t, file.Sync())
				synced = contents(t, sim, "a")
			}
			must(t, file.Close())
		}
		if !bytes.Equal(contents(t, sim, "a"), contents(t, folder, "a")) {
			t.Fatalf("the disks differ after step %d", step)
		}
		if !bytes.Equal(contents(t, sim.Synced(), "a"), synced) {
			t.Fatalf("the synced view is wrong after step %d", step)
		}
	}
}

func TestPowerLossHarmsOnlyWhatWasNotSynced(t *testing.T) {
	old, added := noise(1, 5000), noise(2, 5000)
	lose := func(seed uint64) (kept []byte, names []string) {
		sim := NewSim(seed)
		save(t, sim, "log", old)
		open := write(t, sim, "log", added, 5000)
		must(t, write(t, sim, "unlisted", old, 0).Sync())
		sim.PowerLoss()
		if err := open.Sync(); !errors.Is(err, fs.ErrClosed) {
			t.Fatalf("a file from before the power loss gave %v", err)
		}
		names, err := sim.List()
		must(t, err)
		return contents(t, sim, "log"), names
	}
	outcomes := map[string]bool{}
	for seed := range uint64(100) {
		kept, names := lose(seed)
		if again, namesAgain := lose(seed); !bytes.Equal(kept, again) || !slices.Equal(names, namesAgain) {
			t.Fatalf("seed %d gave two different disks", seed)
		}
		if !bytes.HasPrefix(kept, old) {
			t.Fatalf("seed %d harmed synced bytes", seed)
		}
		outcomes[fmt.Sprint("lost ", len(kept) == 5000, " whole ", bytes.Equal(kept[5000:], added))] = true
		outcomes[fmt.Sprint(names)] = true
	}
	if len(outcomes) != 5 {
		t.Errorf("want lost, torn and whole writes, and a kept and a lost name; got %v", outcomes)
	}
}

func TestSnapshotsAndTwinsAreUntouchedByCorruption(t *testing.T) {
	data := noise(1, 3*pageSize+10)
	sim, twin := NewSim(1), NewSim(2)
	save(t, sim, "log", data)
	save(t, twin, "log", data)
	snapshot := sim.Snapshot()
	sim.Corrupt(20)
	if bytes.Equal(contents(t, sim, "log"), data) {
		t.Error("Corrupt changed nothing")
	}
	sim.Restore(snapshot)
	sim.PowerLoss()
	if !bytes.Equal(contents(t, sim, "log"), data) || !bytes.Equal(contents(t, twin, "log"), data) {
		t.Error("corruption reached a copy")
	}
}

func TestAFullDiskTakesOnlyOverwrites(t *testing.T) {
	sim := NewSim(1)
	sim.SetCapacity(2 * pageSize)
	file := write(t, sim, "log", noise(1, 10), 100*pageSize)
	if n, err := file.WriteAt(noise(1, 2*pageSize), 0); n != pageSize || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a write past the capacity gave %d, %v", n, err)
	}
	write(t, sim, "log", noise(2, pageSize), 0)
	must(t, sim.Remove("log"))
	write(t, sim, "next", noise(1, 2*pageSize), 0)
}

func TestOnSyncReportsOnlySyncsThatWorked(t *testing.T) {
	sim := NewSim(1)
	var reports []string
	sim.OnSync(func(name string, offset int64, data []byte) {
		reports = append(reports, fmt.Sprintf("%s %d %s", name, offset, data))
	})
	sim.SetFault(FailNth(OpSync, 1, syscall.EIO))
	if err := write(t, sim, "log", []byte("lost"), 0).Sync(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("the sync gave %v", err)
	}
	must(t, write(t, sim, "log", []byte("kept"), 7).Sync())
	if !slices.Equal(reports, []string{"log 7 kept"}) {
		t.Errorf("the reports are %q", reports)
	}
}

func TestDisksInParallelShareEqualContent(t *testing.T) {
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	data, disks, before := noise(1, 1<<20), make([]*Sim, 100), heap()
	var group sync.WaitGroup
	for i := range disks {
		disks[i] = NewSim(1)
		file := write(t, disks[i], "log", nil, 0)
		group.Go(func() {
			for offset := 0; offset < len(data); offset += 10_000 + i {
				_, err := file.WriteAt(data[offset:min(len(data), offset+10_000+i)], int64(offset))
				if err = errors.Join(err, file.Sync()); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	if grown := heap() - before; grown > 5<<20 {
		t.Errorf("100 copies of 1 MiB take %d bytes", grown)
	}
	if !bytes.Equal(contents(t, disks[99], "log"), data) {
		t.Error("a copy is wrong")
	}
}

package repeat

import (
	"encoding/binary"
	"errors"
	"flag"
	"math/rand/v2"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// atOnce is a disk that needs no time.
type atOnce struct{}

func (atOnce) Run(work func() error, done func(time.Duration, error)) { done(0, work()) }

// update i is by one of three streams, or under a key of its own.
func update(i uint64) (publisher packet.Publisher, counter, block uint64) {
	id, counter := i%4, i/4+1
	if id == 3 {
		id, counter = i, 1
	}
	binary.BigEndian.PutUint64(publisher[:], id)
	return publisher, counter, i / packet.BlockSize
}

func saveAll(x *Index, end uint64) (err error) {
	for x.Save(Coverage{End: end}); x.Saving() && err == nil; {
		x.Step(func(_ time.Duration, failure error) { err = failure })
	}
	return err
}

func expect(t testing.TB, x *Index, i uint64) {
	t.Helper()
	publisher, counter, block := update(i)
	blocks, err := x.Blocks(publisher, counter, nil)
	if err != nil || !slices.Contains(blocks, block) || slices.ContainsFunc(blocks, func(b uint64) bool { return b != block }) {
		t.Fatalf("update %d is in block %d, and was looked for in %v: %v", i, block, blocks, err)
	}
}

func TestWhatASaveCoveredIsFoundWhateverFailsAndWhen(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	disk := vfs.NewSim(1)
	x, covered := Open(disk, atOnce{})
	next, crashes := uint64(0), 0
	for range 300 {
		for end := next + random.Uint64N(2000); next < end; next++ {
			x.Add(update(next))
		}
		operations := random.IntN(60)
		disk.SetFault(func(op vfs.Op, _ string) error {
			if operations--; operations < 0 && op != vfs.OpRead {
				return syscall.ENOSPC
			}
			return nil
		})
		err := saveAll(x, next)
		disk.SetFault(nil)
		if err != nil && random.IntN(2) == 0 {
			disk.PowerLoss()
			x, covered = Open(disk, atOnce{})
			next, crashes = covered.End, crashes+1
		}
		for i := 0; i < 50 && next > 0; i++ {
			expect(t, x, random.Uint64N(next))
		}
		for x.Saving() {
			x.Step(func(time.Duration, error) {})
		}
	}
	names, _ := disk.List()
	if crashes < 10 || next < 100_000 || len(names) > 16 {
		t.Errorf("%d crashes and %d updates left %q", crashes, next, names)
	}
}

func TestAMergeOfSeveralStepsKeepsEveryEntryOnce(t *testing.T) {
	x, _ := Open(vfs.NewSim(1), atOnce{})
	const count = 4 * stepPages * pageEntries
	var entries uint64
	for round := range fanIn {
		for i := range uint64(count) {
			x.Add(update(i))
		}
		if entries = uint64(x.freshCount); saveAll(x, count) != nil || round < fanIn-1 && len(x.tables) != round+1 {
			t.Fatal(x.tables)
		}
	}
	if len(x.tables) != 1 || x.tables[0].Entries != entries {
		t.Fatalf("%d entries became %v", entries, x.tables)
	}
	for i := uint64(0); i < count; i += 7 {
		expect(t, x, i)
	}
}

func TestDamageIsNeverTakenForAbsence(t *testing.T) {
	for seed := range uint64(20) {
		disk := vfs.NewSim(seed)
		x, _ := Open(disk, atOnce{})
		for i := range uint64(2000) {
			x.Add(update(i))
		}
		file, err := vfs.File(nil), saveAll(x, 2000)
		if err == nil {
			file, err = disk.Open(x.tables[0].name(), false)
		}
		if err != nil {
			t.Fatal(err)
		}
		_, _ = file.WriteAt([]byte("damage"), int64(seed*431))
		for i := uint64(0); !errors.Is(err, ErrLost); i++ {
			publisher, counter, _ := update(i)
			if _, err = x.Blocks(publisher, counter, nil); err == nil {
				expect(t, x, i)
			}
		}
	}
}

func TestThousandsOfRetriesReadTheDiskOnceEachAndAreFoundOnceTaken(t *testing.T) {
	const crews = 6000
	disk := vfs.NewSim(1)
	x, _ := Open(disk, atOnce{})
	if x.Add(update(0)); saveAll(x, 1) != nil {
		t.Fatal("it cannot save")
	}
	x, _ = Open(disk, atOnce{}) // so that it has no filters
	for try := range 2 {
		for crew := range uint64(crews) {
			publisher, counter, _ := update(4*crew + 3)
			if blocks, err := x.Blocks(publisher, counter, nil); err != nil || len(blocks) > 0 {
				t.Fatalf("try %d got %v, %v", try, blocks, err)
			}
		}
		disk.SetFault(func(vfs.Op, string) error { return syscall.EIO })
	}
	disk.SetFault(nil)
	for crew := range uint64(crews) {
		x.Add(update(4*crew + 3))
	}
	if err := saveAll(x, 4*crews); err != nil {
		t.Fatal(err)
	}
	for crew := range uint64(crews) {
		expect(t, x, 4*crew+3)
	}
}

func TestFewNewKeysAreLookedForOnTheDisk(t *testing.T) {
	const count = 10_000
	disk := vfs.NewSim(1)
	x, _ := Open(disk, atOnce{})
	for i := range uint64(count) {
		x.Add(update(4*i + 3))
	}
	err, reads := saveAll(x, 4*count), 0
	disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			reads++
		}
		return nil
	})
	for i := uint64(count); i < 2*count && err == nil; i++ {
		publisher, counter, _ := update(4*i + 3)
		_, err = x.Blocks(publisher, counter, nil)
	}
	if err != nil || reads > count/20 {
		t.Errorf("it made %d reads, %v", reads, err)
	}
}

var keys = flag.Uint64("keys", 4_000_000, "how many keys BenchmarkKeys adds")

// BenchmarkKeys times the look-up of a new key among many on a real disk, and reports what they cost.
func BenchmarkKeys(b *testing.B) {
	folder, err := vfs.OpenFolder(b.TempDir())
	if err != nil {
		b.Fatal(err)
	}
	x, _ := Open(folder, atOnce{})
	var written, heap uint64
	for i := range *keys {
		if x.Add(update(4*i + 3)); !x.Full() {
			continue
		}
		var memory runtime.MemStats
		runtime.ReadMemStats(&memory)
		if err := saveAll(x, i); err != nil {
			b.Fatal(err)
		}
		written, heap = written+x.tables[len(x.tables)-1].pages()*pageSize, max(heap, memory.HeapInuse)
	}
	for i := *keys; b.Loop(); i++ {
		publisher, counter, _ := update(4*i + 3)
		if blocks, err := x.Blocks(publisher, counter, nil); err != nil || len(blocks) > 0 {
			b.Fatal(blocks, err)
		}
	}
	expect(b, x, 3)
	b.ReportMetric(float64(len(x.tables)), "tables")
	b.ReportMetric(float64(written)/float64(*keys), "written-B/key")
	b.ReportMetric(float64(heap)/1e6, "heap-MB")
}

package store

import (
	"bytes"
	"errors"
	"runtime"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

func openValue(t *testing.T, folder vfs.FS) (set func([]byte) error, data []byte) {
	t.Helper()
	q := &queue{}
	v, data, err := OpenValue(folder, q, "marks")
	must(t, err)
	return func(data []byte) error {
		answer := errors.New("no answer")
		v.Set(data, func(_ time.Duration, err error) { answer = err })
		q.drain()
		return answer
	}, data
}

func TestAValueIsOldOrNewWhereverPowerIsLost(t *testing.T) {
	for nth, finished := 1, false; !finished; nth++ {
		for seed := range uint64(20) {
			sim := vfs.NewSim(seed)
			set, sure := openValue(t, sim)
			died, hoped := dieAt(sim, nth), sure
			for i, size := range []int{10, 1500, 1, 20_000, 30_000, 5} {
				if hoped = bytes.Repeat([]byte{byte(i + 1)}, size); set(hoped) != nil {
					break
				}
				sure = hoped
			}
			finished = !died()
			sim.SetFault(nil)
			sim.PowerLoss()
			set, got := openValue(t, sim)
			if !bytes.Equal(got, sure) && !bytes.Equal(got, hoped) {
				t.Fatalf("cut at change %d, seed %d: the value has %d bytes, want %d or %d", nth, seed, len(got), len(sure), len(hoped))
			}
			must(t, set([]byte("next")))
			sim.PowerLoss()
			_, got = openValue(t, sim)
			equal(t, "the value set afterwards", string(got), "next")
		}
	}
}

func TestNoFlippedBitRollsAValueBack(t *testing.T) {
	r := newRig(t, 1)
	set, _ := openValue(t, r.sim)
	must(t, set([]byte("old")))
	must(t, set([]byte("new")))
	for cell := range int64(cells) {
		for offset := range int64(cellHeader + 3) {
			r.edit("marks.state", flip(cell*leastCell+offset))
			_, got := openValue(t, r.sim)
			equal(t, "the value", string(got), "new")
			r.edit("marks.state", flip(cell*leastCell+offset))
		}
	}
}

func TestAValueCutShortIsDamagedRatherThanOld(t *testing.T) {
	r := newRig(t, 1)
	set, _ := openValue(t, r.sim)
	for _, text := range []string{"one", "two", "three"} {
		must(t, set([]byte(text)))
	}
	r.edit("marks.state", func(file vfs.File) error { return file.Truncate(2 * leastCell) })
	v, _, err := OpenValue(r.sim, r.queue, "marks")
	if !errors.Is(err, ErrDamaged) {
		t.Fatalf("OpenValue gave %v", err)
	}
	v.Set([]byte("four"), nil)
	r.drain()
	_, got := openValue(t, r.sim)
	equal(t, "the value", string(got), "four")
}

func TestSetsShareASyncAndNeedNoSpace(t *testing.T) {
	sim, q := vfs.NewSim(1), &queue{}
	v, _, err := OpenValue(sim, q, "marks")
	must(t, err)
	v.Set([]byte{0}, nil)
	q.drain()
	sim.SetCapacity(sim.Used())
	before, answered := sim.Syncs(), 0
	for i := range byte(50) {
		v.Set([]byte{i}, func(_ time.Duration, err error) { answered++; must(t, err) })
	}
	q.drain()
	equal(t, "the number of answers", answered, 50)
	equal(t, "the number of syncs", sim.Syncs()-before, 2)
	_, got := openValue(t, sim)
	equal(t, "the value", got[0], 49)
}

func TestAValueWithADamagedLengthTakesLittleMemory(t *testing.T) {
	for _, length := range []int64{3, cells*leastCell + cells, cells * mostCell, 1 << 40} {
		folder, err := vfs.OpenFolder(t.TempDir())
		must(t, err)
		must(t, (&valueFile{folder: folder, name: "v" + valueSuffix}).save([]byte("old")))
		must(t, withFile(folder, "v"+valueSuffix, false, func(file vfs.File) error { return file.Truncate(length) }))
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		disk := &queue{}
		value, data, err := OpenValue(folder, disk, "v")
		cutOff := length < leastCell
		if runtime.ReadMemStats(&after); errors.Is(err, ErrDamaged) != cutOff || (string(data) == "old") == cutOff || after.TotalAlloc-before.TotalAlloc > mostCell {
			t.Fatalf("a file of %d bytes took %d to read, and gave %v", length, after.TotalAlloc-before.TotalAlloc, err)
		}
		value.Set([]byte("new"), nil)
		disk.drain()
		if _, data, err := OpenValue(folder, disk, "v"); err != nil || string(data) != "new" {
			t.Errorf("set again, it reads %q, %v", data, err)
		}
		must(t, folder.Close())
	}
}

func TestAValueCutAnywhereIsTheNewestOrDamaged(t *testing.T) {
	for generations := 2; generations <= 3; generations++ {
		for length := int64(0); length < cells*leastCell; length += 89 {
			r := newRig(t, 1)
			set, _ := openValue(t, r.sim)
			for i := range generations {
				must(t, set([]byte{byte(i + 1)}))
			}
			r.edit("marks.state", func(file vfs.File) error { return file.Truncate(length) })
			_, data, err := OpenValue(r.sim, r.queue, "marks")
			if newest := bytes.Equal(data, []byte{byte(generations)}); newest != (err == nil) || !newest && (data != nil || length > 2*leastCell+cellHeader) {
				t.Fatalf("cut to %d bytes, generation %d reads as %v, %v", length, generations, data, err)
			}
		}
	}
}

func TestAValueSetAfterItsFileWasCutCanBeRead(t *testing.T) {
	r := newRig(t, 1)
	set, _ := openValue(t, r.sim)
	must(t, set([]byte("one")))
	r.edit("marks.state", func(file vfs.File) error { return file.Truncate(100) })
	must(t, set([]byte("two")))
	_, got := openValue(t, r.sim)
	equal(t, "the value", string(got), "two")
}

func TestAValueThatCannotBeReadIsKeptAside(t *testing.T) {
	r := newRig(t, 1)
	for _, text := range []string{"one", "two", "three"} {
		r.sim.SetOpenFault(func(string) error { return syscall.EIO })
		v, _, err := OpenValue(r.sim, r.queue, "marks")
		equal(t, "whether it is called damaged", errors.Is(err, ErrDamaged), text != "one")
		v.Set([]byte(text), nil)
		r.drain()
	}
	r.sim.SetOpenFault(nil)
	copies, complete := Remnants(r.sim, "marks")
	equal(t, "what is left", string(bytes.Join(copies, []byte(" "))), "three one two")
	equal(t, "whether that is all", complete, true)
}

func TestAValueIsReadFromADiskThatFailsEveryOtherRead(t *testing.T) {
	r := newRig(t, 1)
	set, _ := openValue(t, r.sim)
	must(t, set([]byte("one")))
	fails := false
	r.sim.SetFault(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			return nil
		}
		if fails = !fails; fails {
			return syscall.EIO
		}
		return nil
	})
	_, got := openValue(t, r.sim)
	equal(t, "the value", string(got), "one")
}

package store

import (
	"bytes"
	"math"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// readFaults are the ways in which a disk stops giving back what it has. Nil mends it.
var readFaults = map[string]func(sim *vfs.Sim, err error){
	"open": func(sim *vfs.Sim, err error) { sim.SetOpenFault(func(string) error { return err }) },
	"read": func(sim *vfs.Sim, err error) { failOnly(sim, vfs.OpRead, err) },
}

func failOnly(sim *vfs.Sim, kind vfs.Op, err error) {
	sim.SetFault(func(op vfs.Op, _ string) error {
		if op == kind {
			return err
		}
		return nil
	})
}

// stored is a log with packets up to end, none of them in memory.
func stored(t *testing.T, end uint64) *rig {
	r := newRig(t, 1)
	r.fill(0, end, 0)
	must(t, r.sync())
	r.reopen()
	return r
}

func (r *rig) prove(n uint64) (held Spans) {
	r.Prove(r.now, n, func(_ time.Duration, proven Spans) { held = proven })
	r.drain()
	return held
}

// vouchForSamples stands for a signature at the end of each run.
func vouchForSamples(start uint64, block [][]byte) Span {
	for i, packet := range block {
		if !bytes.Equal(packet, sample(start+uint64(i), 0)) {
			return Span{}
		}
	}
	return Span{start, start + uint64(len(block))}
}

func TestWhatCannotBeReadIsNotHeldAndComesBack(t *testing.T) {
	finders := map[string]func(*rig){
		"a read":    func(r *rig) { r.expect(0) },
		"the scrub": func(r *rig) { r.wait(scrubRest + 20*scrubInterval) },
		"a start":   func(r *rig) { r.reopen(); r.expect(0) },
	}
	for what, fail := range readFaults {
		for how, find := range finders {
			t.Run(what+"/"+how, func(t *testing.T) {
				r := stored(t, 300)
				fail(r.sim, syscall.EIO)
				find(r)
				r.wait(time.Minute)
				equal(t, "the packets that count as held", r.Count(0), 0)
				equal(t, "whether it says why", r.ReadErr() != nil, true)
				fail(r.sim, nil)
				r.wait(3 * errorRest)
				r.expect(0, Span{0, 300})
				equal(t, "the first unsynced packet", r.Unsynced(0), 300)
				equal(t, "whether any is unreadable", r.Unreadable(0, math.MaxUint64), false)
			})
		}
	}
}

func TestAShortageOfOpenFilesLosesNothing(t *testing.T) {
	r := stored(t, 300)
	readFaults["open"](r.sim, syscall.EMFILE)
	r.Read(5, nil)
	r.wait(2 * scrubRest)
	equal(t, "the packets that count as held", r.Count(0), 300)
	equal(t, "the runs that it proves", len(r.prove(0)), 0)
}

func TestWhatComesBackOfAnotherHistoryIsNotHeld(t *testing.T) {
	r := stored(t, 100)
	r.config.Belongs = func(n uint64, _ []byte) bool { return n < 70 }
	readFaults["open"](r.sim, syscall.EIO)
	r.reopen()
	readFaults["open"](r.sim, nil)
	r.wait(time.Minute)
	r.expect(0, Span{0, 70})
}

func TestAFileOfAnotherHistoryIsNeitherReadNorProven(t *testing.T) {
	r := stored(t, 300)
	r.config.Belongs = func(n uint64, _ []byte) bool { return n < 70 || n >= 256 }
	r.reopen()
	equal(t, "the packets proven", r.prove(0).count(0), 70)
	r.expect(0, Span{0, 70}, Span{256, 300})
}

func TestDamageThatWasFoundIsKnownAfterARestart(t *testing.T) {
	r := stored(t, 300)
	r.edit(r.name(0), flip(r.offset(40)))
	r.Read(40, nil)
	r.wait(0)
	r.cutPower()
	equal(t, "the first missing packet", r.Missing(0), 40)
}

func TestAFileCutOrDeletedUnderTheLogIsNotSealedWithItsHole(t *testing.T) {
	for kept, spoil := range map[uint64]func(*rig){
		0:  func(r *rig) { must(t, r.sim.Remove(r.name(0))) },
		30: func(r *rig) { r.edit(r.name(0), func(file vfs.File) error { return file.Truncate(r.offset(30) + 9) }) },
	} {
		r := stored(t, 100)
		spoil(r)
		r.fill(100, 200, 0)
		must(t, r.sync())
		equal(t, "the first unsynced packet", r.Unsynced(0), kept)
		r.cutPower()
		equal(t, "the first missing packet after a restart", r.Missing(0), kept)
	}
}

func TestADeletedHeaderIsWrittenAgain(t *testing.T) {
	r := stored(t, 100)
	must(t, r.sim.Remove("log.state"))
	r.wait(2 * scrubRest)
	_, err := SiteOf(r.sim)
	must(t, err)
}

func TestAFlippedBitIsMendedOnlyIfItIsVouchedFor(t *testing.T) {
	// These five bytes leave a CRC-32C as it is, so that the slot looks as if only the bit after them had flipped.
	deceive := func(r *rig, n uint64) {
		r.edit(r.name(n), func(file vfs.File) error {
			data, at := make([]byte, 6), r.offset(n)+slotHeader
			_, err := file.ReadAt(data, at)
			must(t, err)
			for i, change := range []byte{0xf1, 0x76, 0xec, 0x05, 0x01, 0x01} {
				data[i] ^= change
			}
			_, err = file.WriteAt(data, at)
			return err
		})
	}
	for _, n := range []uint64{0, 70, 130, 299} { // in sealed files, and in the one that a start reads
		r := stored(t, 300)
		r.config.Vouch = vouchForSamples
		good := r.sim.Snapshot()
		r.edit(r.name(n), flip(r.offset(n)+slotHeader+2))
		r.reopen()
		r.expect(0, Span{0, 300})
		r.wait(time.Second)
		r.config.Vouch = nil
		r.cutPower()
		r.expect(0, Span{0, 300})

		r.sim.Restore(good)
		r.config.Vouch = vouchForSamples
		deceive(r, n)
		r.reopen()
		r.expect(0, Spans{{0, 300}}.Without(Spans{{n, n + 1}})...)
		if raw, err := r.Detach(r.now, 0, 0).Read(n); raw != nil || err != nil {
			t.Errorf("a tail gives packet %d as %x, %v", n, raw, err)
		}
	}
}

func TestATailKeepsALastPacketThatCanBeMended(t *testing.T) {
	r := stored(t, 100)
	r.edit(r.name(0), flip(r.offset(99)+slotHeader))
	signed := false // as until the node has the facts
	r.config.Vouch = func(start uint64, block [][]byte) Span {
		if !signed {
			return Span{}
		}
		return vouchForSamples(start, block)
	}
	r.reopen()
	signed = true
	raw, err := r.Detach(r.now, 64, 80).Read(99)
	must(t, err)
	equal(t, "the last packet", string(raw), string(sample(99, 0)))
}

func TestAProofIsOfWhatTheDiskHasNow(t *testing.T) {
	r := stored(t, 400)
	r.Read(0, nil) // so that the file is open
	must(t, r.sim.Remove(r.name(0)))
	r.edit(r.name(128), flip(r.offset(130)))
	equal(t, "the packets proven of a deleted file", r.prove(0).count(0), 0)
	equal(t, "the packets proven of a damaged file", r.prove(128).count(0), testSegment-1)
	equal(t, "the packets proven of a whole file", r.prove(256).count(0), testSegment)
	equal(t, "the packets that count as held", r.Count(0), 400-testSegment-1)
}

// cachedDisk reads from a good copy until it is told to drop that.
type cachedDisk struct {
	*vfs.Sim
	cache **vfs.Sim
}

type cachedFile struct {
	vfs.File
	disk cachedDisk
	name string
}

func (d cachedDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.Sim.Open(name, create)
	return cachedFile{file, d, name}, err
}

func (f cachedFile) Uncache(_, _ int64) { *f.disk.cache = f.disk.Sim }

func (f cachedFile) ReadAt(into []byte, offset int64) (int, error) {
	file, err := (*f.disk.cache).Open(f.name, false)
	if err != nil {
		return 0, err
	}
	return file.ReadAt(into, offset)
}

func TestAProofIsNotReadFromTheCache(t *testing.T) {
	r := stored(t, 300)
	cache := r.sim.Snapshot()
	r.edit(r.name(0), flip(r.offset(40)))
	r.config.FS = cachedDisk{r.sim, &cache}
	r.reopen()
	equal(t, "the packets proven", r.prove(0).count(0), testSegment-1)
}

func TestASegmentThatTheDiskWillNotDeleteIsHeldAgainAndStays(t *testing.T) {
	r := stored(t, 400)
	failOnly(r.sim, vfs.OpEntry, syscall.EROFS)
	r.Trim(r.now, 0, true, never)
	r.Trim(r.now, 128, true, never)
	r.drain()
	r.expect(0, Span{0, 400})
	equal(t, "whether it would trim again", r.CanTrim(r.now), false)
	r.sim.SetFault(nil)
	r.wait(time.Minute)
	r.cutPower()
	r.expect(0, Span{0, 400})
}

// As on exFAT, a file takes all its room for one packet at its end.
type denseDisk struct{ *vfs.Sim }

type denseFile struct{ vfs.File }

func (d denseDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.Sim.Open(name, create)
	return denseFile{file}, err
}

func (f denseFile) WriteAt(data []byte, offset int64) (int, error) {
	if size, _ := f.Size(); size < offset {
		_, _ = f.File.WriteAt(make([]byte, offset-size), size) // a failure shows in the next
	}
	return f.File.WriteAt(data, offset)
}

func TestTheRoomOfALogDoesNotDependOnHowItsFilesAreFilled(t *testing.T) {
	sim := vfs.NewSim(1)
	sim.SetCapacity(1 << 20)
	r := &rig{t: t, sim: sim, config: testConfig(denseDisk{sim})}
	r.reopen()
	before, _ := r.Space()
	for _, step := range []func(){func() { r.fill(120, 128, 0) }, func() { r.fill(0, 120, 0) }, r.reopen, func() { r.Trim(r.now, 0, true, never) }} {
		step()
		must(t, r.sync())
		if usable, _ := r.Space(); usable > before || usable < before-4096 {
			t.Fatalf("the log had room for %d bytes, and now for %d", before, usable)
		}
	}
}

func TestSetsOfSpansMatchAModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func() (set Spans) {
		for range random.IntN(6) {
			from := random.Uint64N(40)
			set.Add(Span{from, from + random.Uint64N(9)})
		}
		return set
	}
	for range 500 {
		a, b := draw(), draw()
		for n := range uint64(50) {
			if a.With(b).has(n) != (a.has(n) || b.has(n)) || a.Without(b).has(n) != (a.has(n) && !b.has(n)) || a.Intersect(b).has(n) != (a.has(n) && b.has(n)) {
				t.Fatalf("%v and %v are wrongly combined at %d", a, b, n)
			}
		}
	}
}

func TestAPacketThatCannotBeMendedCostsNoReadingOfItsBlock(t *testing.T) {
	r, reads := stored(t, 300), 0
	r.config.Vouch = vouchForSamples
	r.reopen()
	r.sim.SetFault(func(vfs.Op, string) error {
		reads++
		return syscall.EIO
	})
	if raw := r.Read(70, nil); raw != nil || reads > 8 {
		t.Errorf("a failing disk was asked %d times, and gave %x", reads, raw)
	}
}

func TestOnlyARunningNodeLeavesTheRestOfAFailingFileToItsJobs(t *testing.T) {
	for _, hurried := range []bool{false, true} {
		r := stored(t, 300)
		r.config.Hurried = hurried
		r.reopen()
		r.sim.SetFault(func(vfs.Op, string) error { return syscall.EIO })
		for n := range uint64(40) {
			r.Read(n, nil)
		}
		equal(t, "whether a packet that nobody has tried is held", r.Has(100), !hurried)
		r.sim.SetFault(nil)
		r.wait(time.Second)
		r.expect(0, Span{0, 300})
	}
}

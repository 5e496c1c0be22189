package store

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

// dieAt fails the nth change to the disk and all after it, and reports whether it got that far.
func dieAt(sim *vfs.Sim, nth int) (died func() bool) {
	sim.SetFault(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			nth--
		}
		if nth <= 0 {
			return syscall.EIO
		}
		return nil
	})
	return func() bool { return nth <= 0 }
}

func TestPowerLostAtEveryWriteAndSync(t *testing.T) {
	steps := []struct {
		withdraw, put Span
		version       byte
	}{
		{put: Span{0, 3}}, {put: Span{3, 100}}, {put: Span{500, 700}}, {put: Span{100, 300}},
		{withdraw: Span{20, 30}, put: Span{20, 25}, version: 1},
		{withdraw: Span{200, math.MaxUint64}, put: Span{200, 520}, version: 2},
	}
	for nth, finished := 1, false; !finished; nth++ {
		for seed := range uint64(10) {
			r := newRig(t, seed)
			died := dieAt(r.sim, nth)
			// sure is what the last good Sync promised, and hoped is that with the step in progress.
			sure, hoped := map[uint64][]byte{}, map[uint64][]byte{}
			for _, step := range steps {
				for n := step.withdraw.From; n < min(step.withdraw.To, 700); n++ {
					delete(hoped, n)
				}
				for n := step.put.From; n < step.put.To; n++ {
					hoped[n] = sample(n, step.version)
				}
				r.Withdraw(r.now, step.withdraw.From, step.withdraw.To)
				r.fill(step.put.From, step.put.To, step.version)
				if r.sync() != nil {
					break
				}
				for n := range uint64(700) {
					sure[n] = hoped[n]
				}
			}
			finished = !died()
			r.cutPower()
			var sawOld, sawNew bool
			for n := range uint64(700) {
				held, got := r.Has(n), r.Read(n, nil)
				isOld, isNew := bytes.Equal(got, sure[n]), bytes.Equal(got, hoped[n])
				if held != (got != nil) || !isOld && !isNew && (got != nil || bytes.Equal(sure[n], hoped[n])) {
					t.Fatalf("cut at change %d, seed %d: packet %d (held: %v) reads as %x", nth, seed, n, held, got)
				}
				sawOld, sawNew = sawOld || got != nil && !isNew, sawNew || got != nil && !isOld
			}
			if sawOld && sawNew {
				t.Fatalf("cut at change %d, seed %d: withdrawn packets lie beside their replacements", nth, seed)
			}
		}
	}
}

// killAt stops work dead at its nth change to the disk, which keeps its page cache, and reports
// whether it got that far.
func killAt(sim *vfs.Sim, nth int, work func()) (killed bool) {
	defer sim.SetFault(nil)
	defer func() {
		if killed {
			_ = recover()
		}
	}()
	sim.SetFault(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			nth--
		}
		if killed = nth == 0; killed {
			panic("killed")
		}
		return nil
	})
	work()
	return false
}

func TestWhatARestartFindsInThePageCacheIsSynced(t *testing.T) {
	for nth, killed := 1, true; killed; nth++ {
		for seed := range uint64(30) {
			r := newRig(t, seed)
			var synced uint64
			killed = killAt(r.sim, nth, func() {
				set, _ := openValue(t, r.sim)
				for _, end := range []uint64{10, 200} {
					r.fill(0, end, 0)
					must(t, errors.Join(r.sync(), set(sample(end, 0))))
					synced = end
				}
			})
			// The value and the log take turns, since either's directory sync would cover for the other.
			if seed%3 == 0 {
				_, found := openValue(t, r.sim)
				r.sim.PowerLoss()
				_, kept := openValue(t, r.sim)
				equal(t, "the value", string(kept), string(found))
				continue
			}
			r.reopen()
			found := r.Unsynced(0)
			if found < synced {
				t.Fatalf("killed at change %d: a restart vouches for %d of %d synced packets", nth, found, synced)
			}
			// A later sync must hold too, but it would cover for one that the restart left out.
			if seed%3 == 1 {
				r.fill(found, found+1, 0)
				must(t, r.sync())
				found++
			}
			r.cutPower()
			r.expect(0, Span{0, found})
		}
	}
}

func TestAFailedSyncVouchesForNothingAndIsMadeGood(t *testing.T) {
	for _, op := range []vfs.Op{vfs.OpWrite, vfs.OpSync, vfs.OpEntry} {
		for seed := range uint64(10) {
			r := newRig(t, seed)
			r.fill(0, 100, 0)
			must(t, r.sync())
			r.sim.SetFault(vfs.FailNth(op, 1+int(seed%2), syscall.EIO))
			r.fill(100, 300, 0)
			if err := r.sync(); !errors.Is(err, syscall.EIO) || !errors.Is(r.Err(), syscall.EIO) {
				t.Fatalf("a failed %v gave %v, and Err %v", op, err, r.Err())
			}
			equal(t, "the first unsynced packet", r.Unsynced(0), 100)
			r.expect(0, Span{0, 300})
			r.wait(time.Second)
			must(t, r.Err())
			equal(t, "the first unsynced packet", r.Unsynced(0), 300)
			r.cutPower()
			r.expect(0, Span{0, 300})
		}
	}
}

func TestDamageBecomesMissingAndIsRepaired(t *testing.T) {
	finders := map[string]func(*rig, uint64){
		"read":  func(r *rig, n uint64) { equal(r.t, "the damaged packet", string(r.Read(n, nil)), "") },
		"scrub": func(r *rig, _ uint64) { r.wait(scrubRest + 20*scrubInterval) },
	}
	for how, find := range finders {
		for where, n := range map[string]uint64{"head": 0, "middle": 300, "tail": 639} {
			t.Run(how+"/"+where, func(t *testing.T) {
				for _, within := range []int64{0, 4, 5, slotHeader + 7} { // the CRC, the length and the packet
					r := newRig(t, 1)
					r.fill(0, 640, 0)
					must(t, r.sync())
					r.edit(r.name(n), flip(r.offset(n)+within))
					r.reopen()
					find(r, n)
					equal(t, "the first missing packet", r.Missing(0), n)
					equal(t, "the first unsynced packet", r.Unsynced(0), n)
					equal(t, "the revision", r.Revision(), 1)
					equal(t, "the count of damage", r.Stats().Damaged, 1)
					r.fill(n, n+1, 0)
					must(t, r.sync())
					r.cutPower()
					r.expect(0, Span{0, 640})
				}
			})
		}
	}
}

func TestDamageInTheLastSegmentCostsOnlyItsPacket(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 100, 0)
	must(t, r.sync())
	r.edit(r.name(0), flip(r.offset(40)))
	r.edit(r.name(0), func(file vfs.File) error { return file.Truncate(r.offset(99) + 10) })
	r.reopen()
	r.expect(0, Span{0, 40}, Span{41, 99})
}

func TestMisplacedAndMissingFilesAreHoles(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 400, 0)
	must(t, r.sync())
	r.reopen()
	must(t, r.sim.Rename(r.name(0), r.name(128)))
	r.wait(scrubRest + 20*scrubInterval)
	r.expect(0, Span{256, 400})
}

func TestALostHeaderIsRebuiltButLendsNothingToAnotherSite(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 200, 0)
	must(t, r.sync())
	r.edit("log.state", func(file vfs.File) error { return file.Truncate(100) })
	damaged := r.sim.Snapshot()
	r.reopen()
	r.expect(0, Span{0, 200})

	r.sim.Restore(damaged)
	r.config.Site[0]++
	r.reopen()
	r.expect(0)
}

func TestAFullDiskKeepsTheRecentStreamAndMends(t *testing.T) {
	const end = 3 * maxChunks * chunkPackets
	r := newRig(t, 1)
	r.fill(0, 100, 0)
	must(t, r.sync())
	r.sim.SetCapacity(r.sim.Used())
	for n := uint64(100); n < end; n += 100 {
		r.fill(n, min(n+100, end), 0)
		r.wait(300 * time.Millisecond)
	}
	if err := r.sync(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("a full disk gave %v", err)
	}
	equal(t, "the chunks in memory", len(r.memory.order), maxChunks)
	equal(t, "the room", r.Room(), 0)
	equal(t, "the first unsynced packet", r.Unsynced(0), 100)
	equal(t, "the first wanted packet", r.Missing(0), end)
	recent := Span{end - maxChunks*chunkPackets, end}
	equal(t, "the floor", r.Floor(), recent.From)
	r.expect(0, Span{0, 100}, recent)

	r.sim.SetCapacity(0)
	r.wait(lastRetry)
	must(t, r.Err())
	equal(t, "the first wanted packet", r.Missing(0), 100)
	equal(t, "the revision", r.Revision(), 1)
	equal(t, "the floor", r.Floor(), 0)
	equal(t, "the chunks in memory", len(r.memory.order), keptChunks)
	r.cutPower()
	r.expect(0, Span{0, 100}, recent)
}

func TestALogOpensOnADiskWithNoRoomAtAll(t *testing.T) {
	sim := vfs.NewSim(1)
	sim.SetCapacity(1)
	r := &rig{t: t, sim: sim, config: testConfig(sim)}
	r.reopen()
	if !errors.Is(r.Err(), syscall.ENOSPC) {
		t.Fatalf("Err is %v", r.Err())
	}
	r.fill(0, 10, 0)
	sim.SetCapacity(0)
	must(t, r.sync())
	r.cutPower()
	r.expect(0, Span{0, 10})
}

func TestAStalledDiskShedsAndSaysSo(t *testing.T) {
	r := newRig(t, 1)
	var answer error
	r.fill(0, 1, 0)
	r.Sync(r.now, func(_ time.Duration, err error) { answer = err })
	r.fill(1, uint64(r.Room()), 0)
	must(t, r.Err())
	r.fill(r.End(), 2*maxChunks*chunkPackets, 0)
	equal(t, "Err", r.Err(), ErrTooSlow)
	r.drain()
	equal(t, "the answer about a shed packet", answer, ErrTooSlow)
	must(t, r.Err())
	equal(t, "the first wanted packet, after the one that the disk had been given", r.Missing(0), 1)
}

// Its node fetches whatever is missing, and far faster than the disk takes it.
func TestASlowDiskGetsThroughMoreThanMemoryHolds(t *testing.T) {
	const all = 3 * maxChunks * chunkPackets
	r := newRig(t, 1)
	for jobs := 0; r.Unsynced(0) < all; jobs++ {
		if jobs > 20 {
			t.Fatalf("it has synced %v", r.synced)
		}
		for n := r.Missing(0); n < all; n = r.Missing(n + 1) {
			r.Put(r.now, n, sample(n, 0))
		}
		r.Sync(r.now, nil)
		r.step()
	}
	r.drain()
	must(t, r.Err())
	r.cutPower()
	r.expect(0, Span{0, all})
}

func TestAPacketThatIsWithdrawnAfterItLeftMemoryStaysSoWhenItsWriteEnds(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 100, 0)
	r.Sync(r.now, nil)
	r.fill(testSegment, testSegment+maxChunks*chunkPackets, 0)
	r.Withdraw(r.now, 50, 100)
	if r.step(); r.Unsynced(0) != 50 || r.Has(50) {
		t.Errorf("it holds %v, and has synced %v", r.held, r.synced)
	}
}

func TestALogFoundOnAReadOnlyDiskIsSyncedOnceThatIsWritable(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, testSegment+10, 0)
	must(t, r.sync())
	r.sim.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return nil
		}
		return syscall.EROFS
	})
	r.reopen()
	if r.wait(5 * time.Second); r.Err() == nil || r.Unsynced(0) != 0 {
		t.Fatalf("it has synced %d packets, with the error %v", r.Unsynced(0), r.Err())
	}
	r.sim.SetFault(nil)
	if r.wait(2 * time.Second); r.Err() != nil || r.Unsynced(0) != testSegment+10 {
		t.Errorf("it has synced %d packets, with the error %v", r.Unsynced(0), r.Err())
	}
}

func TestADeletionThatHasWaitedBehindASlowWriteIsNotMade(t *testing.T) {
	for name, occupy := range map[string]func(r *rig){
		"the log's own": func(r *rig) {
			r.fill(r.End(), r.End()+1, 0)
			r.Sync(r.now, nil)
		},
		"another file's": func(r *rig) { r.queue.Run(func() error { return nil }, func(time.Duration, error) {}) },
	} {
		r := newRig(t, 1)
		r.fill(0, 2*testSegment, 0)
		must(t, r.sync())
		for _, allowed := range []time.Duration{2 * time.Second, 4 * time.Second} {
			occupy(r)
			r.Trim(r.now, 0, true, r.now+allowed)
			r.now += 3 * time.Second
			r.drain()
			equal(t, "the wait", r.TrimWait(), 3*time.Second)
			for range 2 {
				if late := allowed < 3*time.Second; (r.Trimmed() == 0) != late || (r.Read(0, nil) != nil) != late {
					t.Errorf("with %v allowed, behind %s write, it holds %v above %d", allowed, name, r.held, r.Trimmed())
				}
				r.cutPower()
			}
		}
	}
}

func TestADeletionWaitsForNoSyncOnceItsJobHasBegun(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 2*testSegment, 0)
	must(t, r.sync())
	var ops []vfs.Op
	r.sim.SetFault(func(op vfs.Op, _ string) error { ops = append(ops, op); return nil })
	r.Trim(r.now, 0, true, never)
	if r.drain(); slices.Contains(ops[:slices.Index(ops, vfs.OpEntry)], vfs.OpSync) {
		t.Error("the floor is synced first, however long that takes")
	}
}

func TestALogThatRefusesPacketsStillTrimsAndCatchesUpLater(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 2*testSegment, 0)
	must(t, r.sync())
	why, used := errors.New("no room"), r.sim.Used()
	r.Refuse(why)
	r.fill(2*testSegment, 3*testSegment, 0)
	r.Trim(r.now, 0, true, never)
	if r.wait(5 * time.Second); !errors.Is(r.Err(), why) || r.sim.Used() >= used || r.Read(2*testSegment, nil) == nil {
		t.Fatalf("it went from %d bytes to %d, with the error %v", used, r.sim.Used(), r.Err())
	}
	r.Refuse(nil)
	if r.wait(2 * time.Second); r.Err() != nil || r.Unsynced(testSegment) != 3*testSegment {
		t.Errorf("it has synced up to %d, with the error %v", r.Unsynced(testSegment), r.Err())
	}
}

func TestAnyOneFlippedBitIsMendedAndTwoAreNot(t *testing.T) {
	y, err := newLayout(testSite, testPacket, testSegment)
	must(t, err)
	good := make([]byte, y.slotSize())
	y.encode(good, 7, bytes.Repeat([]byte("flood"), 30))
	for bit := range (slotHeader + 150) * 8 {
		slot := bytes.Clone(good)
		if invert(slot, bit); !y.mend(slot, 7) || !bytes.Equal(slot, good) {
			t.Fatalf("bit %d was not mended", bit)
		}
		invert(slot, bit)
		if invert(slot, (bit+9)%1000); y.mend(slot, 7) {
			t.Fatalf("bit %d and another passed", bit)
		}
	}
	if y.mend(make([]byte, y.slotSize()), 7) {
		t.Error("an empty slot passed")
	}
}

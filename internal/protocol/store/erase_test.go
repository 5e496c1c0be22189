package store

import (
	"errors"
	"math"
	"testing"

	"tidecast/internal/base/vfs"
)

func TestASegmentThatIsWithdrawnPieceByPieceGivesBackItsRoom(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 2*testSegment+10, 0)
	must(t, r.sync())
	for from := uint64(0); from < 2*testSegment; from += testSegment / 4 {
		r.Withdraw(r.now, from, from+testSegment/4)
		must(t, r.sync())
	}
	if segments, _ := r.segments(r.sim); len(segments) != 1 || r.Allocated() >= r.Bytes(testSegment) {
		t.Errorf("10 packets take %d bytes, in the files of %v", r.Allocated(), segments)
	}
	if r.cutPower(); r.Count(0) != 10 || !r.Has(2*testSegment) {
		t.Errorf("it holds %v", r.held)
	}
}

func TestPacketsThatAreWithdrawnBeforeOthersGiveBackTheirRoom(t *testing.T) {
	folder, err := vfs.OpenFolder(t.TempDir())
	must(t, err)
	defer func() { must(t, folder.Close()) }()
	must(t, withFile(folder, "probe", true, func(file vfs.File) error {
		const size = 1 << 20
		_, err := file.WriteAt(make([]byte, size), 0)
		if err = errors.Join(err, file.Sync()); vfs.Allocated(file) < size {
			t.Skip("this file system does not say what a file takes")
		}
		if vfs.Release(file, 0, size); vfs.Allocated(file) >= size {
			t.Skip("this file system has no holes")
		}
		return err
	}))
	const packets = 8192
	r := &rig{t: t, config: testConfig(folder)}
	r.config.SegmentPackets = packets
	r.reopen()
	r.fill(0, packets, 0)
	must(t, r.sync())
	r.Withdraw(r.now, 1, packets-1)
	if must(t, r.sync()); r.Allocated() > r.Bytes(packets/4) {
		t.Errorf("2 packets take %d bytes", r.Allocated())
	}
	must(t, r.Close())
	if r.reopen(); r.Count(0) != 2 || r.Unreadable(0, math.MaxUint64) {
		t.Errorf("it holds %v, and has lost %v", r.held, r.lost)
	}
	must(t, r.Close())
}

func TestALogThatARunningNodeOpensWritesOnlyInJobs(t *testing.T) {
	for _, failing := range []bool{false, true} {
		r := newRig(t, 1)
		if failing {
			r.fill(0, 10, 0)
			must(t, r.sync())
		}
		must(t, r.sim.Remove(ValueFile("log")))
		r.config.OnLoop, r.config.Failing = !failing, failing
		r.sim.SetFault(func(op vfs.Op, name string) error {
			if op != vfs.OpRead {
				t.Errorf("it waits for a %v of %q", op, name)
			}
			return nil
		})
		r.reopen()
		r.sim.SetFault(nil)
		r.wait(lastRetry)
		if site, err := SiteOf(r.sim); site != testSite || failing && r.Unsynced(0) != 10 {
			t.Errorf("its header gives %v, and it has synced %d packets", err, r.Unsynced(0))
		}
	}
}

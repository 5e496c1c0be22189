package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

func TestHolesSurviveARestartAndFillInPlace(t *testing.T) {
	r := newRig(t, 1)
	r.fill(1000, 1300, 0)
	r.fill(70, 200, 0)
	must(t, r.sync())
	r.cutPower()
	r.expect(0, Span{70, 200}, Span{1000, 1300})
	equal(t, "the first missing packet", r.Missing(0), 0)
	equal(t, "the live frontier", r.Missing(1024), 1300)
	next, _ := r.NextHeld(200)
	equal(t, "the packet after the hole", next, 1000)

	r.fill(0, 1000, 0)
	equal(t, "the first missing packet", r.Missing(0), 1300)
	equal(t, "the first unsynced packet", r.Unsynced(0), 0)
	must(t, r.sync())
	r.cutPower()
	r.expect(0, Span{0, 1300})
	equal(t, "the first unsynced packet", r.Unsynced(0), 1300)
}

func TestPacketsNobodyWaitsForShareALateSync(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 1, 0)
	must(t, r.sync())
	before := r.sim.Syncs()
	for n := uint64(1); n <= 100; n++ {
		r.fill(n, n+1, 0)
		r.wait(10 * time.Millisecond)
	}
	equal(t, "the first unsynced packet", r.Unsynced(0), 1)
	r.wait(time.Second)
	equal(t, "the first unsynced packet", r.Unsynced(0), 101)
	equal(t, "the number of syncs", r.sim.Syncs()-before, 1)
}

func TestWaitersShareASync(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 1, 0)
	must(t, r.sync())
	before, answered := r.sim.Syncs(), 0
	for n := uint64(1); n <= 50; n++ {
		r.fill(n, n+1, 0)
		r.Sync(r.now, func(_ time.Duration, err error) {
			if answered++; err != nil || r.Unsynced(0) <= n {
				t.Errorf("packet %d was answered with %v before it was synced", n, err)
			}
		})
	}
	r.drain()
	equal(t, "the number of answers", answered, 50)
	equal(t, "the number of syncs", r.sim.Syncs()-before, 2)
}

func TestWithdrawnPacketsStayGone(t *testing.T) {
	for name, gone := range map[string]Span{
		"head": {0, 10}, "middle": {140, 150}, "segments": {100, 400}, "tail": {300, math.MaxUint64}, "all": {0, math.MaxUint64},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1)
			r.fill(0, 600, 0)
			must(t, r.sync())
			r.reopen()
			r.expect(0, Span{0, 600}) // opens the files that are about to go
			r.Withdraw(r.now, gone.From, gone.To)
			equal(t, "the revision", r.Revision(), 1)
			left := Spans{{0, 600}}
			left.Remove(gone)
			must(t, r.sync())
			r.expect(0, left...)
			r.cutPower()
			r.expect(0, left...)
			r.fill(0, 600, 0)
			must(t, r.sync())
			r.cutPower()
			r.expect(0, Span{0, 600})
		})
	}
}

func TestTrimmingDeletesAnySegmentAndOutlivesARestart(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 1000, 0)
	must(t, r.sync())
	r.Trim(r.now, 130, true, never)
	r.Trim(r.now, 400, true, never)
	r.Trim(r.now, 700, false, never)
	must(t, r.sync())
	r.cutPower()
	r.expect(0, Span{0, 128}, Span{256, 384}, Span{512, 640}, Span{768, 1000})
	equal(t, "the first missing packet after a restart", r.Missing(0), 640)
	equal(t, "the log's size", r.Stats().Bytes, r.bytes(1000-3*128))
	equal(t, "the segments", fmt.Sprint(r.Segments()), "[0 2 4 6 7]")

	r.Withdraw(r.now, 300, math.MaxUint64)
	equal(t, "the first missing packet after a withdrawal below the floor", r.Missing(0), 300)
	r.Untrim(0)
	equal(t, "the first missing packet once all is wanted", r.Missing(0), 128)
}

func TestTrimmingFreesAFullDisk(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 1000, 0)
	must(t, r.sync())
	r.sim.SetCapacity(r.sim.Used())
	r.fill(1000, 1100, 0)
	for n := uint64(0); n < 768; n += 128 {
		r.Trim(r.now, n, true, never)
	}
	must(t, r.sync())
	r.cutPower()
	r.expect(0, Span{768, 1100})
	equal(t, "the floor", r.Floor(), 768)
}

func TestOpenRefusesWhatItMustNotTouch(t *testing.T) {
	r := newRig(t, 1)
	other := r.config
	other.Site[0]++
	if _, err := Open(0, other); !errors.Is(err, ErrOtherSite) {
		t.Errorf("another site's folder gave %v", err)
	}
	must(t, headerFile(r.sim).save(binary.LittleEndian.AppendUint32(nil, Format+1)))
	if _, err := Open(0, r.config); !errors.Is(err, ErrNewerFormat) {
		t.Errorf("a newer folder gave %v", err)
	}
}

func TestOpenReadsOnlyUnfinishedSegments(t *testing.T) {
	r := newRig(t, 1)
	r.fill(0, 20*testSegment+5, 0)
	must(t, r.sync())
	r.sim.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && name != "log.state" && name != r.name(20*testSegment) {
			t.Errorf("Open read %s", name)
		}
		return nil
	})
	r.reopen()
	equal(t, "the first missing packet", r.Missing(0), 20*testSegment+5)
}

func TestReaderSeesOnlyWhatIsSynced(t *testing.T) {
	r := newRig(t, 1)
	reader, err := OpenReader(r.sim.Synced())
	must(t, err)
	r.fill(0, 3, 0)
	equal(t, "an unsynced packet", string(reader.Read(2, nil)), "")
	must(t, r.sync())
	equal(t, "a synced packet", string(reader.Read(2, nil)), string(sample(2, 0)))
}

func TestReadingInOrderTakesAChunkAtATime(t *testing.T) {
	const packets = 8 * chunkPackets
	r := newRig(t, 1)
	r.fill(0, packets, 0)
	must(t, r.sync())
	r.reopen()
	reads := 0
	r.sim.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			reads++
		}
		return nil
	})
	r.expect(0, Span{0, packets})
	for n := uint64(packets); n > 0; n-- {
		equal(t, "a packet read backwards", string(r.Read(n-1, nil)), string(sample(n-1, 0)))
	}
	equal(t, "the reads of the disk", reads, 15)

	// What was read ahead is not taken for the packets that replace it.
	r.Withdraw(r.now, 0, packets)
	r.fill(0, packets, 1)
	must(t, r.sync())
	r.expect(1, Span{0, packets})
}

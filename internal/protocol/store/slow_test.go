package store

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

const failureTime = 1500 * time.Millisecond

// patchyDisk is slow to fail each read that touches a range of packets.
type patchyDisk struct {
	vfs.FS
	rig *rig
	bad Span
}

type patchyFile struct {
	vfs.File
	disk *patchyDisk
	name string
}

func (d *patchyDisk) Open(name string, create bool) (vfs.File, error) {
	file, err := d.FS.Open(name, create)
	return patchyFile{file, d, name}, err
}

func (f patchyFile) ReadAt(into []byte, offset int64) (int, error) {
	r := f.disk.rig
	for n := f.disk.bad.From; n < f.disk.bad.To; n++ {
		if offset <= r.offset(n) && r.offset(n) < offset+int64(len(into)) && r.name(n) == f.name {
			r.now += failureTime
			return 0, syscall.EIO
		}
	}
	return f.File.ReadAt(into, offset)
}

func patchy(t *testing.T, segmentPackets, packets uint64, bad Span) (*rig, *patchyDisk) {
	r := &rig{t: t, sim: vfs.NewSim(1)}
	disk := &patchyDisk{FS: r.sim, rig: r}
	r.config = testConfig(disk)
	r.config.SegmentPackets, r.config.Hurried = segmentPackets, true
	r.reopen()
	for n := uint64(0); n < packets; n += segmentPackets {
		r.fill(n, n+segmentPackets, 0)
		must(t, r.sync())
	}
	r.reopen()
	disk.bad = bad
	return r, disk
}

// failuresIn counts those that some work waits for.
func (r *rig) failuresIn(work func()) int {
	began := r.now
	work()
	return int((r.now - began) / failureTime)
}

func TestAPatchThatIsSlowToFailHoldsNeitherTheLoopNorTheWrites(t *testing.T) {
	const packets = 2048
	bad := Span{500, 558}
	for name, place := range map[string]func(i uint64) uint64{
		"forwards":  func(i uint64) uint64 { return i },
		"backwards": func(i uint64) uint64 { return packets - 1 - i },
		"at random": func(i uint64) uint64 { return i * 677 % packets },
	} {
		t.Run(name, func(t *testing.T) {
			r, disk := patchy(t, 1024, packets, bad)
			var onLoop int
			for r.now < 3*time.Minute {
				onLoop += r.failuresIn(func() {
					for i := range uint64(packets) {
						r.Read(place(i), nil)
					}
				})
				if len(r.jobs) == 0 {
					r.now = max(r.now, r.Deadline())
					r.Wake(r.now)
				} else if inJob := r.failuresIn(r.step); inJob > 2 {
					t.Fatalf("a write would wait for %d failures", inJob)
				}
				if onLoop > 1 || r.now > 15*time.Second && r.Count(0) < packets-2*chunkPackets {
					t.Fatalf("at %v the loop has waited for %d failures, and the log holds %v", r.now, onLoop, r.held)
				}
			}
			equal(t, "whether any packet is untried", r.Untried(Span{0, packets}), false)
			equal(t, "the count of what it holds", r.Count(0), packets-(bad.To-bad.From))
			disk.bad = Span{}
			r.wait(time.Minute)
			r.expect(0, Span{0, packets})
		})
	}
}

func TestADiskThatIsSlowToFailEverywhereIsSoonLeftToTheJobs(t *testing.T) {
	const packets = 100 * chunkPackets
	r, disk := patchy(t, chunkPackets, packets, Span{0, packets})
	if onLoop := r.failuresIn(func() {
		for n := range uint64(packets) {
			r.Read(n, nil)
		}
	}); onLoop > 3 {
		t.Errorf("the loop has waited for %d failures", onLoop)
	}
	disk.bad = Span{}
	r.wait(time.Minute)
	r.expect(0, Span{0, packets})
}

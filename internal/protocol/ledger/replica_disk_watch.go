package ledger

import (
	"cmp"
	"fmt"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/store"
)

const (
	// hungAfter is how long a disk may have work and finish none, before that is trouble.
	hungAfter = 10 * time.Second
	// watchGap is the most that counts between two looks, since the whole process may have been stopped.
	watchGap = time.Second
	// A disk is slow once slowJobs have each taken slowJob, and until slowMemory passes with no such job.
	slowJobs, slowJob, slowMemory = 5, 2500 * time.Millisecond, 20 * time.Second
)

var errHung = fmt.Errorf("the disk has not answered for over %v", hungAfter)

// watchedDisk notices a disk that gives no error, because it gives nothing.
type watchedDisk struct {
	Disk
	pending int
	// waiting says that the last look, at lookedAt, found work, and that none has ended since. silence is how long that has lasted.
	waiting           bool
	lookedAt, silence time.Duration
	// beganAt is when the running job got the disk. The last of slowCount slow ones ended at slowAt.
	beganAt, slowAt time.Duration
	slowCount       int
}

func (d *watchedDisk) Run(work func() error, done store.Done) { d.runOn(d.Disk, work, done) }

// Now stands still for a tool, which keeps no time.
func (d *watchedDisk) Now() time.Duration {
	if clock, keepsTime := d.Disk.(store.Clock); keepsTime {
		return clock.Now()
	}
	return 0
}

// sharedWith watches another way into the same queue too, if there is one.
func (d *watchedDisk) sharedWith(other Disk) Disk { return sharedDisk{d, cmp.Or(other, d.Disk)} }

type sharedDisk struct {
	watched *watchedDisk
	through Disk
}

func (d sharedDisk) Run(work func() error, done store.Done) { d.watched.runOn(d.through, work, done) }

func (d *watchedDisk) runOn(disk Disk, work func() error, done store.Done) {
	d.pending++
	disk.Run(work, func(now time.Duration, err error) {
		if d.waiting && now >= d.beganAt+slowJob {
			d.slowCount, d.slowAt = d.slowCount+1, now
		}
		d.pending, d.waiting, d.silence = d.pending-1, false, 0
		done(now, err)
	})
}

func (d *watchedDisk) look(now time.Duration) {
	if d.waiting {
		d.silence += min(now-d.lookedAt, watchGap)
	} else {
		d.beganAt = now
	}
	if now >= d.slowAt+slowMemory {
		d.slowCount = 0
	}
	d.waiting, d.lookedAt = d.pending > 0, now
}

// deadline spares a sound disk's node any wake-up: the first looks come with other work.
func (d *watchedDisk) deadline() time.Duration {
	if d.silence < watchGap || d.silence >= hungAfter {
		return control.Never
	}
	return d.lookedAt + watchGap
}

// isSlow is no trouble, since a post with no spare should still go on.
func (d *watchedDisk) isSlow() bool { return d.slowCount >= slowJobs }

func (d *watchedDisk) err() error {
	if d.silence < hungAfter {
		return nil
	}
	return errHung
}

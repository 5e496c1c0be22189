package node

import (
	"sync/atomic"
	"time"

	"tidecast/internal/base/vfs"
)

const (
	// The ballast has room for about a hundred short urgent reports, but takes only a small part of a small disk.
	mostBallast, ballastShare = 512 << 10, 100
	refillGap                 = 10 * time.Second
)

// urgentDisk does the jobs that must not fail for lack of room: saving an urgent report or an acknowledgement.
type urgentDisk struct {
	disk    disk
	ballast vfs.Ballast
	// stocked says that the ballast is full, or is about to be tried.
	stocked atomic.Bool
}

func (n *Node) newUrgentDisk(files vfs.FS, quota int64) *urgentDisk {
	d, size := &urgentDisk{disk: n.disk, ballast: vfs.Ballast{Folder: n.folder, Bytes: mostBallast}}, int64(0)
	if sized, ok := files.(vfs.Sized); ok {
		_, size = sized.Space()
	}
	for _, limit := range []int64{size, quota} {
		if limit > 0 {
			d.ballast.Bytes = min(d.ballast.Bytes, limit/ballastShare)
		}
	}
	return d
}

// Run may do the work several times.
func (d *urgentDisk) Run(work func() error, done func(time.Duration, error)) {
	d.disk.Run(func() error {
		lent, err := d.ballast.Lend(work)
		if lent {
			d.stocked.Store(false)
		}
		return err
	}, done)
}

func (d *urgentDisk) restock(time.Duration) {
	d.stocked.Store(true)
	d.disk.Run(d.ballast.Fill, func(_ time.Duration, err error) {
		if err != nil {
			d.stocked.Store(false)
		}
	})
}

func (n *Node) keepBallast() {
	for {
		select {
		case <-n.life.Done():
			return
		case <-time.After(refillGap):
			if !n.urgentDisk.stocked.Load() {
				n.turn(n.urgentDisk.restock)
			}
		}
	}
}

package node

import (
	"sync/atomic"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/host/sleep"
)

const (
	// A ballast has room for so many short files. It takes only one part in ballastShare of a small disk whose blocks have usualBlock,
	// more where they are larger, and never over one part in greatestShare.
	reportBlocks, wardBlocks, orderBlocks = 128, 32, 8
	ballastShare, greatestShare           = 100, 5
	usualBlock                            = 4 << 10
	orderBytes                            = 256 << 10
	// factBytes lets the file of facts grow past a book and some hundred revocations.
	factBytes = 1 << 20
	// A report may take two files.
	reportFiles, wardFiles, orderFiles = 32, 8, 4
	refillGap                          = 10 * time.Second
)

// urgentDisks each have their own ballast, so that nothing uses up the room for the crew's SOS.
type urgentDisks struct{ reports, wards, orders, facts *urgentDisk }

// urgentDisk does the jobs that must not fail for lack of room: saving an urgent report, an acknowledgement or a revocation.
type urgentDisk struct {
	disk    disk
	ballast vfs.Ballast
	// stocked says that the ballast is full, or is about to be tried.
	stocked atomic.Bool
	backer  *urgentDisk // has the ballast's Backer
}

func (n *Node) newUrgentDisks(files vfs.FS, quota int64) urgentDisks {
	block, size := vfs.BlockSize(n.folder), int64(0)
	if sized, ok := files.(vfs.Sized); ok {
		_, size = sized.Space()
	}
	with := func(suffix string, bytes int64, spares int) *urgentDisk {
		for _, limit := range []int64{size, quota} {
			if limit > 0 {
				bytes = min(bytes, limit/ballastShare*(block/usualBlock), limit/greatestShare)
			}
		}
		return &urgentDisk{disk: n.disk, ballast: vfs.Ballast{Folder: n.folder, Suffix: suffix, Bytes: bytes, Files: spares}}
	}
	d := urgentDisks{
		with("", reportBlocks*block, reportFiles), with("-neighbours", wardBlocks*block, wardFiles), with("-orders", max(orderBytes, orderBlocks*block), orderFiles),
		with("-facts", factBytes, 1),
	}
	d.orders.backer, d.orders.ballast.Backer = d.reports, &d.reports.ballast
	return d
}

func (d urgentDisks) restock() {
	for _, one := range []*urgentDisk{d.reports, d.orders, d.wards, d.facts} {
		if !one.stocked.Load() {
			one.restock()
		}
	}
}

// Run may do the work several times.
func (d *urgentDisk) Run(work func() error, done func(time.Duration, error)) {
	d.disk.Run(func() error {
		lent, err := d.ballast.Lend(work)
		for lender := d; lent && lender != nil; lender = lender.backer {
			lender.stocked.Store(false)
		}
		return err
	}, done)
}

func (d *urgentDisk) restock() {
	d.stocked.Store(true)
	d.disk.Run(d.ballast.Fill, func(_ time.Duration, err error) {
		if err != nil {
			d.stocked.Store(false)
		}
	})
}

func (n *Node) keepBallast() {
	for sleep.For(n.life, refillGap) {
		n.urgentDisks.restock()
	}
}

package sim

import (
	"errors"
	"syscall"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
)

// disk runs a node's disk jobs in virtual time. It is a ledger.Disk.
//
// A job takes the scenario's sync time for each sync in it, and at least once. Its work is done when
// the first of those has passed, so that nothing is durable sooner than a real disk would make it.
type disk struct {
	host           *host
	files          *vfs.Sim
	fault          vfs.Fault // a test's, or nil
	full, readOnly bool
	slowSync       time.Duration // in place of the scenario's, if that is less
	// readFault fails reads, and openFault the opening of files. Either may be nil.
	readFault, openFault func() error

	destroyed, shed holdings
	struck          map[copyOf]strike
	// delivered is what the node's reader has had, which the checker takes to have reached the disk.
	delivered holdings
	offered   offered
	// roomFor is how long the node has had in reach two other disks that could each hold the whole stream.
	roomFor time.Duration
	// The node's last pause, in which a proof may have grown old.
	pausedAt, resumedAt time.Duration

	jobs   []job
	due    time.Duration // when the first job next needs attention
	worked bool          // the first job has only its syncs left to wait out
	result error
	syncs  int
	// opsLeft counts down the operations before a crash, in a job that one interrupts. It is otherwise -1.
	opsLeft int
}

type job struct {
	work func() error
	done func(now time.Duration, err error)
}

var errCrashed = errors.New("the node has crashed")

// replace puts in an empty disk.
func (d *disk) replace() {
	s := d.host.sim.scenario
	d.files = vfs.NewSim(scenario.Draw(s.Seed, scenario.ForFaults, uint64(d.host.number), d.host.lives, 0))
	d.files.SetCapacity(s.Disk.CapacityBytes())
	d.files.SetFault(d.observe)
	d.files.SetOpenFault(func(string) error { return callFault(d.openFault) })
	d.opsLeft = -1
}

func (d *disk) observe(op vfs.Op, name string) error {
	if d.opsLeft == 0 {
		return errCrashed
	}
	if d.opsLeft > 0 && op != vfs.OpRead {
		d.opsLeft--
	}
	if op == vfs.OpRead && d.readFault != nil {
		return d.readFault()
	}
	if d.readOnly && op != vfs.OpRead {
		return syscall.EROFS
	}
	if op == vfs.OpSync {
		d.syncs++
	}
	if d.fault != nil {
		return d.fault(op, name)
	}
	return nil
}

func callFault(fault func() error) error {
	if fault == nil {
		return nil
	}
	return fault()
}

// suspendFaults lets the simulator see what a disk holds that will not show it to its node.
func (d *disk) suspendFaults() (resume func()) {
	read, open, other, opsLeft := d.readFault, d.openFault, d.fault, d.opsLeft
	d.readFault, d.openFault, d.fault, d.opsLeft = nil, nil, nil, -1
	return func() { d.readFault, d.openFault, d.fault, d.opsLeft = read, open, other, opsLeft }
}

// setUnwritable tells the checker, since such a disk can neither lead nor bear witness.
func (d *disk) setUnwritable(full, readOnly bool) {
	if d.full, d.readOnly = full, readOnly; full || readOnly {
		d.host.record(record.Unwritable, "")
	} else {
		d.host.record(record.Writable, "")
	}
}

// Run implements ledger.Disk.
func (d *disk) Run(work func() error, done func(now time.Duration, err error)) {
	d.jobs = append(d.jobs, job{work, done})
	if len(d.jobs) == 1 {
		d.due = d.host.now + d.syncTime()
	}
}

// Now implements store.Clock.
func (d *disk) Now() time.Duration { return d.host.clock() }

func (d *disk) syncTime() time.Duration {
	return max(d.host.sim.scenario.Disk.SyncTime, d.slowSync, tick)
}

func (d *disk) advance() {
	h := d.host
	if !d.worked {
		d.syncs = 0
		d.result, d.worked = d.jobs[0].work(), true
		if d.syncs > 0 {
			h.witness.inspect(h)
		}
		if d.syncs > 1 {
			d.due = h.now + time.Duration(d.syncs-1)*d.syncTime()
			return
		}
	}
	done := d.jobs[0].done
	d.jobs = d.jobs[:copy(d.jobs, d.jobs[1:])]
	d.worked, d.due = false, scenario.Never
	if len(d.jobs) > 0 {
		d.due = h.now + d.syncTime()
	}
	if done != nil {
		done(h.clock(), d.result)
	}
}

// interrupt drops the jobs of a node that dies, after a random part of the one in hand.
func (d *disk) interrupt() {
	if h := d.host; len(d.jobs) > 0 && !d.worked {
		d.opsLeft = int(scenario.Draw(h.sim.scenario.Seed, scenario.ForFaults, uint64(h.number), h.lives, 1) % 5)
		_ = d.jobs[0].work() // nobody is left to hear how it ended
		d.opsLeft = -1
		h.witness.inspect(h)
	}
	d.drop()
}

func (d *disk) drop() { d.jobs, d.worked, d.due = nil, false, scenario.Never }

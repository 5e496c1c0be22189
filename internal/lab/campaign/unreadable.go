package campaign

import (
	"fmt"
	"slices"
	"syscall"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/sim"
)

// The faults of disks that do not give back what they were given.
const (
	FailingReads FaultKind = "failing_reads"
	FailingOpens FaultKind = "failing_opens"
	DeadDisk     FaultKind = "dead_disk" // every call fails
	CutFile      FaultKind = "cut_file"  // see sim.Sim.CutFile; free is the share that is left
)

// drawUnreadable adds such faults, all over by end, to half of the trials and to all that shed. It draws last, so the rest of a seed's trial is not changed by it.
func (d *drawing) drawUnreadable(end time.Duration) {
	sheds := d.SegmentPackets > 0
	if !sheds && d.oneIn(2) {
		return
	}
	if !sheds && len(d.damaged) == 0 && len(d.posts()) == 1 && d.Scenario.Nodes <= 6 && d.oneIn(2) {
		d.leaveHistoryToThePost(end)
		return
	}
	for range 1 + d.IntN(3) {
		from := d.between(0, end-time.Second)
		to := min(from+pick(d, d.between(time.Millisecond, 500*time.Millisecond), d.between(time.Second, 12*time.Second)), end)
		switch d.IntN(5) {
		case 0, 1:
			d.fault(Fault{At: from, Until: to, Do: pick(d, FailingReads, FailingOpens), Node: d.victim(), Every: pick(d, 1, 1, 2, 10)})
		case 2:
			dead := Fault{At: from, Until: to, Do: DeadDisk, Node: d.victim()}
			if !slices.Contains(d.posts(), dead.Node) && len(d.damaged) < mostDamaged && d.oneIn(2) {
				d.damaged, dead.Until = append(d.damaged, dead.Node), 0
			}
			d.fault(dead)
		default:
			d.cutFile(from, d.damageable(), 2*d.Float64())
		}
	}
}

// leaveHistoryToThePost gives all tablets the least room. The post then loses a file that they are about to shed, or fails
// to read what it alone has, just as a tablet comes back empty and asks for it.
func (d *drawing) leaveHistoryToThePost(end time.Duration) {
	d.SegmentPackets, d.Quotas = uint64(pick(d, 2, 4))*packet.BlockSize, map[int]int64{}
	for node := range d.Scenario.Nodes {
		d.Quotas[node] = 2
	}
	if d.oneIn(2) {
		for range 3 {
			d.cutFile(d.between(end/8, end), 0, pick(d, -1.0, -2, -3))
		}
		return
	}
	from := d.between(end/2, end-time.Second)
	d.fault(Fault{At: from, Until: end, Do: pick(d, FailingReads, FailingOpens), Node: 0, Every: 1})
	d.restart(from, scenario.DiskEmpty, 1+d.IntN(d.Scenario.Nodes-1))
}

func (d *drawing) cutFile(at time.Duration, node int, place float64) {
	d.fault(Fault{At: at, Do: CutFile, Node: node, Places: []float64{place}, Free: pick(d, 0, d.Float64())})
}

// stageUnreadable returns what starts and ends such a fault.
func stageUnreadable(f Fault) (set func(run *sim.Sim, on bool), err error) {
	calls := 0
	failing := func(on bool) func() error {
		if !on {
			return nil
		}
		return func() error {
			if calls++; calls%max(f.Every, 1) != 0 {
				return nil
			}
			return syscall.EIO
		}
	}
	switch f.Do {
	case FailingReads:
		return func(run *sim.Sim, on bool) { run.FailReads(f.Node, failing(on)) }, nil
	case FailingOpens:
		return func(run *sim.Sim, on bool) { run.FailOpens(f.Node, failing(on)) }, nil
	case DeadDisk:
		return func(run *sim.Sim, on bool) { run.KillDisk(f.Node, failing(on)) }, nil
	case CutFile:
		if len(f.Places) != 1 || !(f.Places[0] > -1000 && f.Places[0] < 2 && f.Free >= 0 && f.Free < 1) || f.Until > 0 {
			return nil, fmt.Errorf("the %s at %v needs one place below 2, free from 0 up to 1, and no until", f.Do, f.At)
		}
		return func(run *sim.Sim, _ bool) { _ = run.CutFile(f.Node, f.Places[0], f.Free) }, nil // a disk that fails its writes is spared
	}
	return nil, fmt.Errorf("the fault at %v is of the unknown kind %q", f.At, f.Do)
}

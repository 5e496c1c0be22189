package campaign

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// drawBoat has the usual faults befall the rest.
func (d *drawing) drawBoat() {
	s := d.Scenario
	d.drawMesh()
	boat, hasWrongClock := 1+d.IntN(s.Nodes-1), d.oneIn(2)
	d.RetryReports, d.DrawnKeys, d.damaged = pick(d, 0, 0, 1, 2, 5), d.oneIn(2), []int{boat}
	d.drawTroubles(func() {
		d.faultsEnd += d.between(0, 30*time.Second)
		d.do(d.between(0, 4*time.Second), scenario.Snapshot, boat)
		for range 3 + d.IntN(8) {
			at := d.between(4*time.Second, d.faultsEnd)
			switch d.IntN(6) {
			case 0:
				d.do(at, scenario.Snapshot, boat)
			case 1, 2:
				d.do(at, scenario.Partition, append(slices.DeleteFunc(d.Perm(s.Nodes)[:d.IntN(min(3, s.Nodes-1))], func(node int) bool { return node == boat }), boat)...)
			case 3:
				d.do(at, scenario.Heal)
			default:
				if hasWrongClock {
					d.fault(Fault{At: at, Do: SetClock, Node: boat, By: pick(d, -time.Hour, -5*time.Second, 5*time.Second, 24*time.Hour)})
				}
				d.do(at, d.death(), boat)
				d.restart(min(at+d.between(100*time.Millisecond, 2*time.Second), d.faultsEnd), pick(d, scenario.DiskKept, scenario.DiskEmpty, scenario.DiskOld), boat)
			}
		}
		for range 2 + d.IntN(3) {
			r := pick(d,
				scenario.Reports{Bytes: 60, Subject: "at"}, scenario.Reports{Bytes: 100, Subject: pick(d, "sos", "at", ""), Urgent: true},
				scenario.Reports{Bytes: pick(d, 200, 200, 20_000)}, scenario.Reports{Bytes: 5000, Subject: pick(d, "", "sos"), Urgent: true},
			)
			r.Every, r.Until, r.Nodes = d.between(2*time.Second, 8*time.Second), d.between(d.faultsEnd/2, d.faultsEnd), []int{boat}
			s.Reports = append(s.Reports, r)
		}
	})
}

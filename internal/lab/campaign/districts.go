package campaign

import (
	"time"

	"tidecast/internal/lab/scenario"
)

// drawDistrict takes the post away while the usual faults befall the rest, and crews call for help.
func (d *drawing) drawDistrict() {
	s := d.Scenario
	d.drawMesh()
	d.drawTroubles(func() {
		lostAt := d.between(0, 10*time.Second)
		d.faultsEnd = lostAt + d.between(20*time.Second, 70*time.Second)
		switch d.IntN(3) {
		case 0:
			d.do(lostAt, d.death(), 0)
			d.restart(d.faultsEnd, scenario.DiskKept, 0)
		case 1:
			d.do(lostAt, scenario.Pause, 0)
			d.do(d.faultsEnd, scenario.Resume, 0)
		default:
			d.do(lostAt, scenario.Partition, d.someTablets(s.Nodes-1)...)
		}
		for range 2 + d.IntN(5) {
			s.Reports = append(s.Reports, d.drawCall(pick(d, lostAt+d.between(0, time.Second), d.between(0, d.faultsEnd))))
		}
	})
}

func (d *drawing) someTablets(most int) (nodes []int) {
	for _, node := range d.Perm(d.Scenario.Nodes - 1)[:1+d.IntN(min(most, d.Scenario.Nodes-1))] {
		nodes = append(nodes, node+1)
	}
	return nodes
}

func (d *drawing) drawCall(at time.Duration) scenario.Reports {
	r := pick(d,
		scenario.Reports{Every: d.between(time.Second, 20*time.Second), Bytes: 100, Urgent: true, Subject: "sos"},
		scenario.Reports{Bytes: pick(d, 40, 3000), Urgent: true},
		scenario.Reports{Bytes: pick(d, 40, 3000)},
		scenario.Reports{Every: d.between(2*time.Second, 40*time.Second), Bytes: 60, Subject: pick(d, "at", "sos")},
	)
	r.At, r.Until, r.Nodes = min(at, d.faultsEnd-time.Second), d.faultsEnd, d.someTablets(3)
	if d.oneIn(20) { // a member that would crowd the others out
		r.Every, r.Until, r.Bytes, r.Subject, r.Nodes = 20*time.Millisecond, r.At+3*time.Second, 1000, "", r.Nodes[:1]
	}
	return r
}

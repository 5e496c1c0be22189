package campaign

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

// drawRevokedPost leaves tablets to get a history that only the next post vouches for, under any of the usual faults.
func (d *drawing) drawRevokedPost() {
	s := d.Scenario
	s.Nodes = 7
	for _, pair := range campLinks {
		s.Links = append(s.Links, scenario.Link{A: pair[0], B: pair[1], PPS: 400})
	}
	s.Load = []scenario.Load{{PPS: pick(d, 2.0, 30, 300, 300), LeastBytes: packet.Capacity, MostBytes: packet.Capacity}}
	late := pick(d, 1, 2, 6)
	d.faultsEnd = 3 * time.Second
	d.do(d.later(4*time.Second), d.death(), late)
	d.later(30 * time.Second)
	lostAt := d.faultsEnd
	d.promoteCampSpare()
	s.Load = append(s.Load, scenario.Load{At: lostAt, PPS: pick(d, 2.0, 30, 100), LeastBytes: 100, MostBytes: packet.Capacity})
	d.faultsEnd += 15 * time.Second
	revokedAt := d.faultsEnd
	d.restart(revokedAt+d.between(0, 3*time.Second), pick(d, scenario.DiskKept, scenario.DiskEmpty), late)
	d.damaged = []int{0, late}
	d.faultsEnd += d.between(8*time.Second, 20*time.Second)
	for range d.IntN(4) {
		from := d.between(revokedAt+time.Second, d.faultsEnd-time.Second)
		pick(d, (*drawing).kill, (*drawing).pause, (*drawing).partition, (*drawing).changeLink, (*drawing).churn, (*drawing).corrupt, (*drawing).noise)(
			d, from, min(from+d.between(time.Second, 12*time.Second), d.faultsEnd))
	}
	if d.oneIn(3) {
		d.fault(Fault{At: revokedAt + 3*time.Second, Do: LatestReader, Node: late})
	}
	d.leaveOut(0)
	d.do(lostAt, d.death(), 0)
	d.fault(Fault{At: revokedAt, Do: Revoke, Node: 0})
	if d.do(d.later(time.Second), scenario.Heal); d.oneIn(4) {
		d.do(d.faultsEnd, d.death(), campSpare)
	}
	s.Duration = d.faultsEnd + pick(d, 5*time.Second, 5*time.Second, judgedTail)
}

// leaveOut takes a node out of the events so far.
func (d *drawing) leaveOut(node int) {
	s := d.Scenario
	s.Events = slices.DeleteFunc(s.Events, func(e scenario.Event) bool { return slices.Equal(e.Nodes, []int{node}) })
	for i, e := range s.Events {
		s.Events[i].Nodes = slices.DeleteFunc(slices.Clone(e.Nodes), func(other int) bool { return other == node })
	}
}

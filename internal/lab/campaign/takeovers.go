package campaign

import (
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

// takeoverOneIn is how rare the seeds are that stage a change of post. Faults that are drawn one by one seldom
// leave a large update across a fork, or an old key where the new post cannot see it.
const takeoverOneIn = 11

// The site of a takeover is two camps. The post's has nodes 0 to 2, and the spare's has nodes 3 to 6.
const campSpare = 3

var (
	westCamp  = []int{0, 1, 2}
	campLinks = [][2]int{{0, 1}, {0, 2}, {1, 2}, {3, 4}, {3, 5}, {4, 5}, {5, 6}, {0, 6}, {1, 3}, {2, 4}}
)

func isTakeover(seed uint64) bool { return seed%takeoverOneIn == takeoverOneIn-1 }

// drawTakeover draws the site, the load and the faults.
func (d *drawing) drawTakeover() {
	s := d.Scenario
	s.Nodes = 7
	for _, pair := range campLinks {
		s.Links = append(s.Links, scenario.Link{A: pair[0], B: pair[1], PPS: 400})
	}
	pick(d, (*drawing).strandPhotos, (*drawing).hideKeys)(d)
	d.do(d.faultsEnd, scenario.Heal)
	s.Duration = d.faultsEnd + d.between(time.Second, 8*time.Second)
}

// later moves the end of the faults on by up to that long, and returns it.
func (d *drawing) later(most time.Duration) time.Duration {
	d.faultsEnd += d.between(most/8, most)
	return d.faultsEnd
}

func (d *drawing) promoteCampSpare() {
	d.add(scenario.Event{At: d.later(time.Second), Do: scenario.Promote, Spare: new(campSpare)})
}

// strandPhotos splits the site while updates of up to 1 MiB take turns. Their holders stop at different
// places, and come back one at a time, with restarts of the new post between.
func (d *drawing) strandPhotos() {
	s := d.Scenario
	d.StandIn, d.UrgentEvery = false, pick[uint64](d, 0, 2, 3)
	photos := scenario.Load{PPS: 1, LeastBytes: pick(d, 1, packet.MaxUpdate), MostBytes: packet.MaxUpdate}
	d.faultsEnd = 2 * time.Second
	d.do(d.later(4*time.Second), scenario.Partition, westCamp...)
	d.later(8 * time.Second)
	for _, holder := range d.Perm(len(westCamp)) {
		d.do(d.later(time.Second), d.death(), holder)
	}
	d.promoteCampSpare()
	s.Load = []scenario.Load{photos, {At: d.faultsEnd, PPS: pick(d, 2.0, 30), LeastBytes: 100, MostBytes: 3000}}
	d.do(d.later(8*time.Second), scenario.Heal)
	wiped := pick(d, -1, -1, 0, 1)
	for _, holder := range d.Perm(len(westCamp)) {
		if d.oneIn(3) {
			d.do(d.later(time.Second), d.death(), campSpare)
			d.restart(d.later(time.Second), scenario.DiskKept, campSpare)
		}
		if holder == wiped {
			d.restart(d.later(time.Second), scenario.DiskEmpty, holder)
		} else {
			d.restart(d.later(12*time.Second), scenario.DiskKept, holder)
		}
	}
}

// hideKeys promotes a spare with an empty disk, when the tablets have shed old history and the post is out of
// reach. The publisher then goes on under a key of its own choosing, which may be new.
func (d *drawing) hideKeys() {
	d.Scenario.Load = []scenario.Load{{PPS: 200, LeastBytes: packet.Capacity, MostBytes: packet.Capacity}}
	d.SegmentPackets, d.Quotas = 4*packet.BlockSize, map[int]int64{}
	for node := 1; node < d.Scenario.Nodes; node++ {
		d.Quotas[node] = 2
	}
	if d.oneIn(2) {
		d.fault(Fault{At: d.later(3 * time.Second), Do: ReuseKey}) // so the first key's last update is soon old
	}
	d.faultsEnd += 8 * time.Second
	d.fault(Fault{At: d.later(4 * time.Second), Do: ReuseKeyNextPost})
	d.do(d.faultsEnd, scenario.Partition, 0)
	d.do(d.faultsEnd, d.death(), campSpare)
	d.restart(d.later(time.Second), scenario.DiskEmpty, campSpare)
	d.promoteCampSpare()
	d.faultsEnd += 8 * time.Second
	d.later(10 * time.Second)
}

// retryOldKeys has old updates offered again after each promotion and each heal. It draws nothing.
func (d *drawing) retryOldKeys() {
	promoted := len(d.Scenario.Spares) > 0
	for _, event := range d.Scenario.Events {
		promoted = promoted || event.Do == scenario.Promote
		for _, after := range []time.Duration{4 * time.Second, 8 * time.Second} {
			if at := event.At + after; promoted && (event.Do == scenario.Promote || event.Do == scenario.Heal) && at < d.Scenario.Duration {
				d.fault(Fault{At: at, Do: RetryOld})
			}
		}
	}
}

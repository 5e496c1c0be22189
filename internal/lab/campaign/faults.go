package campaign

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// mostDamaged is how many disks may lose data. With a third, an accepted update could rightly be lost.
const mostDamaged = 2

// faults are the kinds of trouble, each from one time to another. They overlap freely.
var faults = []func(d *drawing, from, to time.Duration){
	(*drawing).kill, (*drawing).kill, (*drawing).blackout, (*drawing).pause,
	(*drawing).loseDisk, (*drawing).loseDisk, (*drawing).corrupt, (*drawing).promoteSpare,
	(*drawing).partition, (*drawing).partition, (*drawing).changeLink, (*drawing).churn, (*drawing).move,
	(*drawing).fillDisk, (*drawing).failDisk, (*drawing).oneWay, (*drawing).freezeReader, (*drawing).noise,
	(*drawing).protectDisk, (*drawing).crowdDisk, (*drawing).readLatest, (*drawing).readLatest,
}

func (d *drawing) drawFault() {
	from := d.between(0, d.faultsEnd-time.Second)
	length := pick(d, d.between(time.Millisecond, 500*time.Millisecond), d.between(time.Second, 12*time.Second))
	pick(d, faults...)(d, from, min(from+length, d.faultsEnd))
}

// victim favours the post, where most of the protocol's cases are.
func (d *drawing) victim() int {
	if d.oneIn(3) {
		return 0
	}
	return d.IntN(d.Scenario.Nodes)
}

func (d *drawing) victims() []int {
	nodes := append(d.Perm(d.Scenario.Nodes)[:pick(d, 0, 0, 1, d.IntN(d.Scenario.Nodes))], d.victim())
	slices.Sort(nodes)
	return slices.Compact(nodes)
}

func (d *drawing) add(event scenario.Event) { d.Scenario.Events = append(d.Scenario.Events, event) }

func (d *drawing) do(at time.Duration, kind scenario.Kind, nodes ...int) {
	d.add(scenario.Event{At: at, Do: kind, Nodes: nodes})
}

func (d *drawing) restart(at time.Duration, disk scenario.DiskState, nodes ...int) {
	d.add(scenario.Event{At: at, Do: scenario.Restart, Nodes: nodes, Disk: disk})
}

func (d *drawing) death() scenario.Kind { return pick(d, scenario.Crash, scenario.PowerLoss) }

func (d *drawing) kill(from, to time.Duration) {
	nodes := d.victims()
	d.do(from, d.death(), nodes...)
	d.restart(to, scenario.DiskKept, nodes...)
}

// blackout takes every holder's power at once, which under load is just after an acknowledgement.
func (d *drawing) blackout(from, to time.Duration) {
	for node := range d.Scenario.Nodes {
		d.do(from, scenario.PowerLoss, node)
		d.restart(pick(d, to, d.between(from, to+time.Millisecond)), scenario.DiskKept, node)
	}
}

func (d *drawing) pause(from, to time.Duration) {
	nodes := d.victims()
	d.do(from, scenario.Pause, nodes...)
	d.do(to, scenario.Resume, nodes...)
}

// damageable picks a node whose disk may lose data.
func (d *drawing) damageable() int {
	if len(d.damaged) == mostDamaged {
		return pick(d, d.damaged...)
	}
	d.damaged = append(d.damaged, d.victim())
	return d.damaged[len(d.damaged)-1]
}

func (d *drawing) loseDisk(from, to time.Duration) {
	node, disk := d.damageable(), pick(d, scenario.DiskEmpty, scenario.DiskOld)
	if disk == scenario.DiskOld {
		d.do(d.between(0, from+time.Millisecond)/2, scenario.Snapshot, node)
	}
	d.do(from, d.death(), node)
	d.restart(to, disk, node)
	if node == 0 && d.oneIn(2) {
		d.do(min(to+d.between(0, 5*time.Second), d.faultsEnd), scenario.Promote)
	}
}

func (d *drawing) corrupt(from, to time.Duration) {
	node := d.damageable()
	d.do(from, scenario.Corrupt, node)
	if !d.oneIn(3) {
		d.restart(to, scenario.DiskKept, node)
	}
}

// promoteSpare replaces a post that is dead, or only cut off and so goes on accepting where it can.
func (d *drawing) promoteSpare(from, to time.Duration) {
	if len(d.posts()) > 1 {
		return
	}
	spare := 1 + d.IntN(d.Scenario.Nodes-1)
	if d.oneIn(2) {
		d.do(from, d.death(), 0)
		d.restart(to, scenario.DiskKept, 0)
	} else {
		side := slices.DeleteFunc(d.victims(), func(node int) bool { return node == spare || node == 0 })
		d.do(from, scenario.Partition, append([]int{0}, side...)...)
		d.do(to, scenario.Heal)
	}
	d.add(scenario.Event{At: from + (to-from)/2, Do: scenario.Promote, Spare: &spare})
}

func (d *drawing) partition(from, to time.Duration) {
	d.do(from, scenario.Partition, d.victims()...)
	d.do(to, scenario.Heal)
}

// pair picks two nodes, which are in reach if the scenario lists links.
func (d *drawing) pair() (a, b int) {
	if links := d.Scenario.Links; links != nil {
		link := pick(d, links...)
		return link.A, link.B
	}
	order := d.Perm(d.Scenario.Nodes)
	return order[0], order[1]
}

func (d *drawing) changeLink(from, to time.Duration) {
	a, b := d.pair()
	d.add(scenario.Event{At: from, Do: scenario.SetLink, A: a, B: b, PPS: pick(d, 0, 40, d.rate()), Loss: new(pick(d, 0, 0.3, 0.7))})
	d.add(scenario.Event{At: to, Do: scenario.SetLink, A: a, B: b, PPS: d.rate(), Loss: new(d.Scenario.Radio.Loss)})
}

func (d *drawing) churn(from, to time.Duration) {
	d.add(scenario.Event{At: from, Do: scenario.Churn, For: to - from, Share: pick(d, 0.05, 0.2, 0.5)})
}

func (d *drawing) move(from, to time.Duration) {
	if d.Scenario.Positions == nil {
		d.changeLink(from, to)
		return
	}
	by := scenario.Point{float64(d.IntN(1001) - 500), float64(d.IntN(1001) - 500)}
	d.add(scenario.Event{At: from, Do: scenario.Move, Nodes: d.victims(), By: by, Speed: 710 / (to - from).Seconds()})
}

func (d *drawing) fault(f Fault) { d.Faults = append(d.Faults, f) }

func (d *drawing) fillDisk(from, to time.Duration) {
	d.fault(Fault{At: from, Until: to, Do: FullDisk, Node: d.victim()})
}

func (d *drawing) failDisk(from, to time.Duration) {
	d.fault(Fault{At: from, Until: to, Node: d.victim(), Do: pick(d, FailingSyncs, FailingWrites), Every: pick(d, 1, 2, 10)})
}

// protectDisk makes a card read-only. A tablet's may stay so, and is then as good as lost.
func (d *drawing) protectDisk(from, to time.Duration) {
	node := d.victim()
	if node != 0 && len(d.damaged) < mostDamaged && d.oneIn(2) {
		d.damaged, to = append(d.damaged, node), 0
	}
	d.fault(Fault{At: from, Until: to, Do: ReadOnlyDisk, Node: node})
}

func (d *drawing) crowdDisk(from, to time.Duration) {
	d.fault(Fault{At: from, Until: to, Do: CrowdedDisk, Node: d.victim(), Free: pick(d, 0.02, 0.08, 0.2, 0.5)})
}

// readLatest starts a reader that wants only what is new. Most stay, and half start as a tablet comes back.
func (d *drawing) readLatest(from, to time.Duration) {
	node := d.IntN(d.Scenario.Nodes)
	if d.oneIn(2) {
		d.do(from/4, d.death(), node)
		d.restart(from, scenario.DiskKept, node)
	}
	d.fault(Fault{At: from, Until: pick(d, 0, 0, to), Do: LatestReader, Node: node})
}

func (d *drawing) freezeReader(from, to time.Duration) {
	d.fault(Fault{At: from, Until: to, Do: FrozenReader, Node: d.victim()})
}

func (d *drawing) oneWay(from, to time.Duration) {
	a, b := d.pair()
	if d.oneIn(2) {
		a, b = b, a
	}
	d.fault(Fault{At: from, Until: to, Do: OneWay, Node: a, Peer: b})
}

func (d *drawing) noise(from, to time.Duration) { d.fault(Fault{At: from, Until: to, Do: Noise}) }

// mend ends the faults with an event, so that the checker counts the calm from after all of them.
// Sometimes one node then dies for good.
func (d *drawing) mend() {
	d.faultsEnd += time.Millisecond
	d.do(d.faultsEnd, scenario.Heal)
	if d.lastWord || d.promotionsCannotBeOrdered() {
		d.faultsEnd += lastWordAfter
		d.do(d.faultsEnd, scenario.Promote)
	}
	if len(d.damaged) < mostDamaged && d.oneIn(5) {
		death, node := d.death(), d.victim()
		d.do(d.faultsEnd, death, node)
		d.damaged = append(d.damaged, node)
	}
}

// promotionsCannotBeOrdered reports that the post is promoted and then restarts, in a trial that also promotes a
// spare. Nodes trust no wall clock, so either may then win, and the manual has the operator promote again.
func (d *drawing) promotionsCannotBeOrdered() bool {
	events := d.Scenario.Events
	return len(d.posts()) > 1 && slices.ContainsFunc(events, func(promotion scenario.Event) bool {
		return promotion.Do == scenario.Promote && promotion.Spare == nil && slices.ContainsFunc(events, func(e scenario.Event) bool {
			return e.Do == scenario.Restart && e.At > promotion.At && slices.Contains(e.Nodes, 0)
		})
	})
}

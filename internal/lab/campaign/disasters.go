package campaign

import (
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/lab/scenario"
)

// lastWordAfter is how long the operator looks on, after the last heal, before promoting a post that has lost.
const lastWordAfter = 6 * time.Second

// disasters are troubles that touch the whole site. Each keeps one copy of every accepted update alive.
var disasters = []func(*drawing){
	(*drawing).reuseKey, (*drawing).rivalPosts,
	(*drawing).badDisks, (*drawing).rotEverywhere, (*drawing).carryStick, (*drawing).revoke, (*drawing).setQuotas,
}

// drawDisaster adds one or more to every third seed.
func (d *drawing) drawDisaster() {
	if d.Scenario.Seed%3 != 0 {
		return
	}
	always := d.IntN(len(disasters))
	for i, disaster := range disasters {
		if i == always || d.oneIn(4) {
			disaster(d)
		}
	}
}

// span draws two times in order, within the faults.
func (d *drawing) span() (from, to time.Duration) {
	from = d.between(0, d.faultsEnd-time.Second)
	return from, min(from+d.between(time.Second, 15*time.Second), d.faultsEnd)
}

// posts lists the nodes that are ever the post.
func (d *drawing) posts() []int {
	posts := []int{0}
	for _, event := range d.Scenario.Events {
		if event.Spare != nil {
			posts = append(posts, *event.Spare)
		}
	}
	return posts
}

func (d *drawing) newStick() int {
	d.sticks++
	return d.sticks
}

// reuseKey publishes different updates under one key and the same counters, on both sides of a promotion.
func (d *drawing) reuseKey() {
	from, to := d.span()
	island := d.island()
	if len(d.posts()) > 1 || slices.Contains(island, 0) {
		return
	}
	d.do(from, scenario.Partition, island...)
	d.fault(Fault{At: from, Do: ReuseKey})
	d.fault(Fault{At: from + (to-from)/3, Do: ReuseKeyNextPost})
	d.add(scenario.Event{At: from + (to-from)/2, Do: scenario.Promote, Spare: &island[0]})
	d.do(to, scenario.Heal)
	d.fault(Fault{At: to, Do: ReuseKey}) // and once more, which the post must refuse
}

// rivalPosts hands the site from node to node, each promoted on an island of its own.
func (d *drawing) rivalPosts() {
	for range 2 + d.IntN(3) {
		from, to := d.span()
		island := d.island()
		d.do(from, scenario.Partition, island...)
		d.add(scenario.Event{At: from + (to-from)/4, Do: scenario.Promote, Spare: &island[0]})
		if d.oneIn(2) {
			d.do(to, scenario.Heal)
		}
	}
	d.lastWord = true
}

// island draws a node and about half of the others, joined to it if the scenario lists links.
func (d *drawing) island() []int {
	nodes, size := d.Perm(d.Scenario.Nodes), max(3, d.Scenario.Nodes/2)
	island := []int{nodes[0]}
	for range nodes {
		for _, node := range nodes {
			joined := d.Scenario.Links == nil || slices.ContainsFunc(d.Scenario.Links, func(l scenario.Link) bool {
				return l.A == node && slices.Contains(island, l.B) || l.B == node && slices.Contains(island, l.A)
			})
			if joined && len(island) < size && !slices.Contains(island, node) {
				island = append(island, node)
			}
		}
	}
	return island
}

// badDisks has many disks full or failing at once, which by itself destroys nothing.
func (d *drawing) badDisks() {
	from, to := d.span()
	for range d.Scenario.Nodes {
		pick(d, (*drawing).fillDisk, (*drawing).failDisk)(d, from, to)
	}
}

// rotEverywhere flips bits of the same few packets in every log but a keeper's. The keeper may be a stick,
// which a node imports afterwards.
func (d *drawing) rotEverywhere() {
	keeper := d.IntN(d.Scenario.Nodes)
	if slices.Contains(d.damaged, keeper) {
		return
	}
	d.spare(keeper)
	d.keeper = keeper
	from, to := d.span()
	rot := Fault{At: from, Do: Rot, Node: keeper}
	if d.oneIn(2) {
		rot.Stick = d.newStick()
		d.importAt(to, keeper, rot.Stick)
	}
	rot.Places = []float64{d.Float64(), d.Float64(), d.Float64()}
	d.fault(rot)
}

// spare makes sure that no later draw damages a node's disk or ends its life, or any other's.
func (d *drawing) spare(node int) {
	for len(d.damaged) < mostDamaged {
		d.damaged = append(d.damaged, (node+1)%d.Scenario.Nodes)
	}
}

// importAt stops a node for a moment, and gives it a stick. An operator would try again if that failed.
func (d *drawing) importAt(at time.Duration, node, stick int) {
	for _, at := range []time.Duration{at, d.faultsEnd + time.Millisecond} {
		d.do(at, scenario.Crash, node)
		d.fault(Fault{At: at, Do: Import, Node: node, Stick: stick})
		d.restart(at+time.Millisecond, scenario.DiskKept, node)
	}
	d.faultsEnd += 2 * time.Millisecond
}

// carryStick takes one stick from node to node, whatever branches they are on.
func (d *drawing) carryStick() {
	stick := d.newStick()
	for range 1 + d.IntN(3) {
		from, to := d.span()
		source, target := d.victim(), d.victim()
		d.fault(Fault{At: from, Do: Export, Node: source, Stick: stick})
		d.importAt(to, target, stick)
	}
}

// revoke drops a tablet for good. Sometimes it is a spare, which whoever took it promotes.
func (d *drawing) revoke() {
	node := 1 + d.IntN(d.Scenario.Nodes-1)
	if slices.Contains(d.posts(), node) || len(d.damaged) == mostDamaged {
		return
	}
	d.damaged = append(d.damaged, node)
	from, _ := d.span()
	if d.oneIn(2) {
		d.do(from, scenario.Partition, append(d.victims(), node)...)
		d.fault(Fault{At: from + time.Millisecond, Do: Usurp, Node: node})
		d.lastWord = true
	}
	d.fault(Fault{At: from, Do: Revoke, Node: node})
	d.faultsEnd += time.Millisecond
	d.do(d.faultsEnd, scenario.Crash, node)
	d.fault(Fault{At: d.faultsEnd, Do: Revoke, Node: node})
}

// setQuotas lets tablets keep only a few small segments, and has other files press on some of their disks.
func (d *drawing) setQuotas() {
	d.SegmentPackets, d.Quotas = uint64(pick(d, 2, 4, 16, 32))*packet.BlockSize, map[int]int64{}
	for node := range d.Scenario.Nodes {
		if node != d.keeper && !d.oneIn(4) {
			d.Quotas[node] = pick[int64](d, 2, 2, 3, 6)
		}
	}
	for _, fault := range []func(*drawing, time.Duration, time.Duration){(*drawing).crowdDisk, (*drawing).readLatest, (*drawing).freezeReader} {
		if d.oneIn(3) {
			from, to := d.span()
			fault(d, from, to)
		}
	}
	// Rot is not seen at once, so a keeper that was short of room might rightly shed what seemed safe elsewhere.
	d.Faults = slices.DeleteFunc(d.Faults, func(f Fault) bool { return f.Node == d.keeper && (f.Do == CrowdedDisk || f.Do == FullDisk) })
}

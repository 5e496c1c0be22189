package campaign

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// sickLink is the rate of a sick tablet's listed links. The load fits in one, since the post rightly slows for links that are full.
const sickLink = 400

// drawSickness has some tablets short of processor time or on slow cards, through returns and a takeover. The rest are a site by themselves.
func (d *drawing) drawSickness() {
	const ms = time.Millisecond
	s := d.Scenario
	d.StandIn, d.faultsEnd = true, d.between(20*time.Second, 45*time.Second)
	s.Duration = d.faultsEnd + judgedTail
	healthy, cut := pick(d, (*drawing).drawSickOnAMesh, (*drawing).drawSickSlice)(d)
	load := fullPackets
	load.PPS = math.Round(d.uniform(0.3, 0.65) * cut)
	if s.Positions == nil && cut < sickLink*(1-s.Radio.Loss) && d.oneIn(2) {
		load.PPS, load.Max = 0, true
	}
	s.Load = []scenario.Load{load}

	// Tablets on one machine share its beat.
	starved := Fault{Do: Starved, By: d.between(250*ms, 900*ms), Free: math.Round(d.uniform(15, 45)) / 100}
	from, until := d.between(2*time.Second, d.faultsEnd), pick(d, s.Duration, s.Duration, s.Duration, d.faultsEnd)
	var sick []int
	for node := healthy; node < s.Nodes; node++ {
		fault := pick(d, starved, starved, starved, Fault{Do: SlowCard, By: d.between(500*ms, 5*time.Second)})
		fault.At, fault.Until, fault.Node = from, until, node
		d.fault(fault)
		sick = append(sick, node)
	}

	if away := pick(d, nil, sick, sick, sick[:1], []int{healthy - 1}, append([]int{healthy - 1}, sick...)); away != nil {
		d.do(d.between(time.Second, d.faultsEnd/3), d.death(), away...)
		d.restart(d.between(d.faultsEnd/2, d.faultsEnd), scenario.DiskKept, away...)
	}
	if s.Positions != nil && d.oneIn(2) {
		s.Spares = []int{1}
		d.do(d.faultsEnd, scenario.PowerLoss, 0)
	}
}

// drawSickOnAMesh joins a few tablets to a mesh whose nodes have no links to choose between. It counts the healthy, who come first.
func (d *drawing) drawSickOnAMesh() (healthy int, cut float64) {
	s := d.Scenario
	for d.drawMesh(); s.Positions != nil || s.Nodes < 6 || len(d.withFreeSlots(s.Nodes)) < 3; d.drawMesh() {
		s.Positions, s.Links = nil, nil
	}
	healthy, cut = s.Nodes, d.firstCut()
	for range 1 + d.IntN(2) {
		free := d.withFreeSlots(s.Nodes)
		for _, node := range free[:min(len(free), 1+d.IntN(2))] {
			s.Links = append(s.Links, scenario.Link{A: node, B: s.Nodes, PPS: sickLink})
		}
		s.Nodes++
	}
	return healthy, min(cut, sickLink*(1-s.Radio.Loss))
}

// drawSickSlice makes a camp in which all hear each other, and up to a quarter are sick. Its cut leaves out one link of each tablet, which that may have lent.
func (d *drawing) drawSickSlice() (healthy int, cut float64) {
	s, rate := d.Scenario, pick(d, 100, 150.0)
	s.Nodes, s.Radio.RateByRange = 20+d.IntN(5), []scenario.RangeRate{{Metres: 300, PPS: rate}, {Metres: 900, PPS: 40}}
	for range s.Nodes {
		s.Positions = append(s.Positions, scenario.Point{float64(d.IntN(150)), float64(d.IntN(150))})
	}
	slices.SortFunc(s.Positions, func(a, b scenario.Point) int { return cmp.Compare(a[0], b[0]) })
	return s.Nodes - 1 - d.IntN(s.Nodes/4), float64(s.Radio.MaxLinks-1) * rate * (1 - s.Radio.Loss)
}

package campaign

import (
	"slices"

	"tidecast/internal/lab/scenario"
)

// drawObservers adds a headquarters on slow links, and marks it and perhaps a tablet that others depend on. The usual faults befall all.
func (d *drawing) drawObservers() {
	s := d.Scenario
	d.drawMesh()
	marked := []int{s.Nodes, 1 + d.IntN(s.Nodes-1)}[:pick(d, 1, 1, 2)]
	d.addHeadquarters()
	d.drawTroubles(func() {})
	if d.oneIn(2) {
		d.enrolSpares()
	}
	if d.oneIn(2) {
		s.Duration = d.faultsEnd + judgedTail
		s.Load = append(slices.DeleteFunc(s.Load, func(load scenario.Load) bool { return load.At > d.faultsEnd }), fullPackets)
		last := &s.Load[len(s.Load)-1]
		last.At, last.PPS = d.faultsEnd, pick(d, 60, 150.0)
	}
	s.Observers = slices.DeleteFunc(marked, func(node int) bool { return slices.Contains(s.Posts(), node) })
	slices.Sort(s.Observers)
}

func (d *drawing) addHeadquarters() {
	s, headquarters := d.Scenario, d.Scenario.Nodes
	if s.Nodes++; s.Positions != nil {
		east := slices.MaxFunc(s.Positions, func(a, b scenario.Point) int { return int(a[0] - b[0]) })
		s.Positions = append(s.Positions, scenario.Point{east[0] + s.Radio.Reach() - 20, east[1]})
		return
	}
	free := d.withFreeSlots(headquarters)
	if len(free) == 0 { // a mesh that full has no link that it needs
		free, s.Links = []int{s.Links[0].A}, s.Links[1:]
	}
	for _, node := range free[:min(len(free), pick(d, 1, 1, 2))] {
		s.Links = append(s.Links, scenario.Link{A: node, B: headquarters, PPS: pick(d, 40, 40, 80.0)})
	}
}

// withFreeSlots shuffles those of the first so many nodes that have room for another listed link.
func (d *drawing) withFreeSlots(nodes int) []int {
	s := d.Scenario
	return slices.DeleteFunc(d.Perm(nodes), func(node int) bool {
		return len(slices.DeleteFunc(slices.Clone(s.Links), func(l scenario.Link) bool { return l.A != node && l.B != node })) == s.Radio.MaxLinks
	})
}

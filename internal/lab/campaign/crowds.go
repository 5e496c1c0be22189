package campaign

import (
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// One seed in crowdOneIn also runs with a cell, and so do most of its variants.
const crowdOneIn = 8

func hasCrowd(seed uint64) bool {
	return seed&(crowded|districts|withTeams|observed|sickness) == 0 && seed%crowdOneIn == 2
}

// wifiByteShare charges by the byte. If an ack took as much air as a packet, copies could not reach the cut that is owed on them.
const wifiByteShare = 0.966

// drawCrowd puts a cell on a mesh, with some of its nodes as the ways in, and aims more trouble at those.
func (d *drawing) drawCrowd() {
	const ms = time.Millisecond
	s := d.Scenario
	for d.drawMesh(); s.Positions != nil; d.drawMesh() {
		s.Positions = nil
	}
	s.Radio.MaxLinks++ // so that a way in has a slot for the crowd
	s.Radio.ByteShare = wifiByteShare
	doors := d.Perm(s.Nodes)[:pick(d, 1, 1, 2, 3)]
	cell := scenario.Cell{Nodes: slices.Sorted(slices.Values(doors)), Channel: scenario.Channel{PPS: pick(d, 400.0, 863), Queue: 100}}
	for range 4 + d.IntN(6) {
		cell.Nodes, s.Nodes = append(cell.Nodes, s.Nodes), s.Nodes+1
	}
	cell.Group = scenario.Group{PPS: cell.PPS / pick(d, 1.0, 1, 1, 2, 20), Loss: pick(d, 0, 0.05, 0.05, 0.05, 0.3, 1), Hold: pick(d, 0, 0, 0, 100*ms, 300*ms)}
	if d.oneIn(4) {
		cell.Group.Deaf = []int{pick(d, cell.Nodes...)}
	}
	s.Cells = []scenario.Cell{cell}
	d.drawTroubles(func() {
		from := d.between(3*time.Second, d.faultsEnd-time.Second)
		to, door := d.between(from+ms, d.faultsEnd), pick(d, doors...)
		switch d.IntN(4) {
		case 0:
			d.do(from, d.death(), door)
			d.restart(to, scenario.DiskKept, door)
		case 1:
			d.do(from, scenario.Pause, door)
			d.do(to, scenario.Resume, door)
		default:
			d.Faults = append(d.Faults, Fault{At: from, Until: to, Do: pick(d, Poser, NoGroupFrames)})
		}
	})
}

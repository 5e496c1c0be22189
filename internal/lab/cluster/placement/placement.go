// Package placement shares a site's nodes among boxes, so that few pairs in reach cross between them.
// It uses whole numbers only, so that every box gets the same answer on any processor.
package placement

import (
	"cmp"
	"slices"

	"tidecast/internal/lab/scenario"
)

// smoothingRounds of averaging over neighbours turn hop counts into something near the Fiedler vector.
const smoothingRounds = 40

// Publisher returns the box of the publisher and the spares. Where no operator promotes them, that is not the post's, so they outlive its machine.
func Publisher(s *scenario.Scenario, boxes int) int {
	if boxes > 1 && len(s.Spares) > 0 && !slices.ContainsFunc(s.Events, func(e scenario.Event) bool { return e.Do == scenario.Promote }) {
		return 1
	}
	return 0
}

// Place returns each node's box. Boxes get equal shares, except that box 0 has the post, and the publisher's has every spare.
func Place(s *scenario.Scenario, boxes int) []int {
	p := placer{positions: s.Positions, boxes: boxes, boxOf: make([]int, s.Nodes), key: make([]int64, s.Nodes)}
	p.neighbours = make([][]int, s.Nodes)
	for _, link := range s.Links {
		p.neighbours[link.A] = append(p.neighbours[link.A], link.B)
		p.neighbours[link.B] = append(p.neighbours[link.B], link.A)
	}
	nodes := make([]int, s.Nodes)
	for i := range nodes {
		nodes[i] = i
	}
	p.bisect(nodes, 0, boxes)
	posts := p.boxOf[0]
	for node, box := range p.boxOf {
		switch box {
		case posts:
			p.boxOf[node] = 0
		case 0:
			p.boxOf[node] = posts
		}
	}
	for _, node := range s.Posts()[1:] {
		p.boxOf[node] = Publisher(s, boxes)
	}
	return p.boxOf
}

type placer struct {
	positions  []scenario.Point
	neighbours [][]int
	boxes      int
	boxOf      []int   // the first of the boxes that a node may still go to
	key        []int64 // a node's place along the axis being cut
}

// bisect shares nodes among the boxes from first up to end, by cutting across their longest axis.
func (p *placer) bisect(nodes []int, first, end int) {
	if end-first == 1 || len(nodes) == 0 {
		return
	}
	if p.positions != nil {
		p.measureOnMap(nodes)
	} else {
		p.measureOnGraph(nodes)
	}
	slices.SortFunc(nodes, func(a, b int) int { return cmp.Or(cmp.Compare(p.key[a], p.key[b]), a-b) })
	middle := (first + end) / 2
	before := func(box int) int { return box * len(p.boxOf) / p.boxes }
	cut := before(middle) - before(first)
	for _, node := range nodes[cut:] {
		p.boxOf[node] = middle
	}
	p.bisect(nodes[:cut], first, middle)
	p.bisect(nodes[cut:], middle, end)
}

func (p *placer) measureOnMap(nodes []int) {
	span := func(axis int) int64 {
		least, most := p.positions[nodes[0]][axis], p.positions[nodes[0]][axis]
		for _, node := range nodes {
			least, most = min(least, p.positions[node][axis]), max(most, p.positions[node][axis])
		}
		return int64(most - least)
	}
	axis := 0
	if span(1) > span(0) {
		axis = 1
	}
	for _, node := range nodes {
		p.key[node] = int64(p.positions[node][axis])
	}
}

// measureOnGraph lays the nodes' islands end to end, each along the line between two far-apart members.
func (p *placer) measureOnGraph(nodes []int) {
	const hop, apart = 1 << 16, 1 << 36
	placed := map[int]bool{}
	for number, node := range nodes {
		if placed[node] {
			continue
		}
		island, _ := p.walk(node)
		island, fromOne := p.walk(island[len(island)-1])
		island, fromOther := p.walk(island[len(island)-1])
		for _, member := range island {
			placed[member] = true
			p.key[member] = int64(fromOne[member]-fromOther[member]) * hop
		}
		p.smooth(island)
		for _, member := range island {
			p.key[member] += int64(number) * apart
		}
	}
}

func (p *placer) smooth(island []int) {
	next := make([]int64, len(island))
	for range smoothingRounds {
		for i, node := range island {
			sum, count := p.key[node], int64(1)
			for _, peer := range p.neighbours[node] {
				if p.boxOf[peer] == p.boxOf[node] {
					sum, count = sum+p.key[peer], count+1
				}
			}
			next[i] = sum / count
		}
		for i, node := range island {
			p.key[node] = next[i]
		}
	}
}

// walk lists the nodes of start's part that it has a path to, the nearest first.
func (p *placer) walk(start int) (order []int, hops map[int]int) {
	order, hops = []int{start}, map[int]int{start: 0}
	for i := 0; i < len(order); i++ {
		for _, peer := range p.neighbours[order[i]] {
			if _, seen := hops[peer]; !seen && p.boxOf[peer] == p.boxOf[start] {
				order, hops[peer] = append(order, peer), hops[order[i]]+1
			}
		}
	}
	return order, hops
}

package placement

import (
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/lab/scenario"
)

// grid returns a 40 by 20 grid whose numbering says nothing of who is close, and its links.
func grid(onMap bool) (*scenario.Scenario, []scenario.Link) {
	const wide, high = 40, 20
	s, number := scenario.New(), rand.New(rand.NewPCG(1, 2)).Perm(wide*high)
	s.Nodes, s.Positions = wide*high, make([]scenario.Point, wide*high)
	var links []scenario.Link
	for i, node := range number {
		s.Positions[node] = scenario.Point{float64(i % wide * 100), float64(i / wide * 100)}
		if i%wide > 0 {
			links = append(links, scenario.Link{A: node, B: number[i-1]})
		}
		if i >= wide {
			links = append(links, scenario.Link{A: node, B: number[i-wide]})
		}
	}
	if !onMap {
		s.Positions, s.Links = nil, links
	}
	return s, links
}

func TestCloseNodesShareABox(t *testing.T) {
	for _, onMap := range []bool{false, true} {
		s, links := grid(onMap)
		boxOf, crossing := Place(s, 8), 0
		for _, link := range links {
			if boxOf[link.A] != boxOf[link.B] {
				crossing++
			}
		}
		// The best is 100 of the 1,540 links, and boxes dealt by number would cut about 1,350.
		if crossing > 200 {
			t.Errorf("on a map %v: %d links cross between boxes", onMap, crossing)
		}
	}
}

func TestBoxesGetEqualSharesAndTheFirstHasThePost(t *testing.T) {
	s, _ := grid(false)
	s.Links = s.Links[:1000] // some nodes hear nobody
	for _, boxes := range []int{1, 3, 13, 799, 1000} {
		boxOf, sizes := Place(s, boxes), make([]int, boxes)
		for _, box := range boxOf {
			sizes[box]++
		}
		if boxOf[0] != 0 || slices.Max(sizes)-slices.Min(sizes) > 1 || !slices.Equal(boxOf, Place(s, boxes)) {
			t.Errorf("%d boxes: the post is in %d, and sizes run from %d to %d", boxes, boxOf[0], slices.Min(sizes), slices.Max(sizes))
		}
	}
	s.Events = []scenario.Event{{Do: scenario.Promote, Spare: new(slices.Index(Place(s, 8), 5))}}
	if box := Place(s, 8)[*s.Events[0].Spare]; box != 0 {
		t.Errorf("the spare is in box %d", box)
	}
}

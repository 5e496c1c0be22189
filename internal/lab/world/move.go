package world

import (
	"math"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// journey is one node's move under way.
type journey struct {
	node  int
	from  scenario.Point
	event *scenario.Event
}

// length avoids math.Hypot and fused arithmetic, whose last bit differs between processors.
func length(dx, dy float64) float64 { return math.Sqrt(float64(dx*dx) + float64(dy*dy)) }

func travelSeconds(move *scenario.Event) float64 { return length(move.By[0], move.By[1]) / move.Speed }

// arrival is the whole second at which a move's last step is taken.
func arrival(move scenario.Event) time.Duration {
	seconds := math.Ceil(move.At.Seconds() + min(travelSeconds(&move), scenario.MaxTime.Seconds()))
	return time.Duration(seconds) * time.Second
}

func (w *World) setOut(move scenario.Event) {
	movers := slices.Sorted(slices.Values(move.Nodes))
	w.journeys = slices.DeleteFunc(w.journeys, func(j journey) bool {
		_, moves := slices.BinarySearch(movers, j.node)
		return moves
	})
	if move.By == (scenario.Point{}) {
		return
	}
	for _, node := range move.Nodes {
		w.journeys = append(w.journeys, journey{node, w.positions[node], &move})
	}
	w.nextMove = move.At.Truncate(time.Second) + time.Second
}

// move takes one step of every journey.
func (w *World) move(now time.Duration) {
	moved := make([]bool, len(w.positions))
	for _, j := range w.journeys {
		done := min(1, (now-j.event.At).Seconds()/travelSeconds(j.event))
		w.positions[j.node] = scenario.Point{j.from[0] + float64(done*j.event.By[0]), j.from[1] + float64(done*j.event.By[1])}
		moved[j.node] = true
	}
	w.measure(func(node int) bool { return moved[node] })
	w.journeys = slices.DeleteFunc(w.journeys, func(j journey) bool { return arrival(*j.event) <= now })
	w.nextMove = scenario.Never
	if len(w.journeys) > 0 {
		w.nextMove = now + time.Second
	}
}

// measure sets by range the rate of every pair with an end that has moved.
func (w *World) measure(moved func(node int) bool) {
	byRange := func(a, b int) float64 {
		from, to := w.positions[a], w.positions[b]
		return w.scenario.Radio.RateAt(length(to[0]-from[0], to[1]-from[1]))
	}
	for i := range w.pairs {
		if p := &w.pairs[i]; !p.fixed && (moved(int(p.a)) || moved(int(p.b))) {
			p.base = byRange(int(p.a), int(p.b))
			w.refresh(p)
		}
	}

	// Pairs that are new lie in neighbouring squares of a grid as wide as the radio's reach.
	width := max(w.scenario.Radio.Reach(), 1)
	square := func(node int) [2]int {
		return [2]int{int(math.Floor(w.positions[node][0] / width)), int(math.Floor(w.positions[node][1] / width))}
	}
	grid := map[[2]int][]int{}
	for node := range w.positions {
		grid[square(node)] = append(grid[square(node)], node)
	}
	var near []int
	for a := range w.positions {
		if !moved(a) || w.Err() != nil {
			continue
		}
		near = near[:0]
		for i, centre := 0, square(a); i < 9; i++ {
			for _, b := range grid[[2]int{centre[0] + i/3 - 1, centre[1] + i%3 - 1}] {
				if w.keeps(a, b) && (b > a || !moved(b)) && byRange(a, b) > 0 {
					near = append(near, b)
				}
			}
		}
		slices.Sort(near) // so that show appends, and seldom has to insert
		for _, b := range near {
			if p := w.pair(a, b); !p.fixed {
				p.base = byRange(a, b)
				w.refresh(p)
			}
		}
	}
}

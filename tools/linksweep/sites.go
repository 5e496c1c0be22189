package main

import (
	"fmt"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

// The two lists' lengths share no factor, so 20 sites in a row are every pairing once.
var (
	kinds   = []string{"even", "crews", "river", "corridor", "shelter"}
	motions = []struct {
		name   string
		events func(*scenario.Scenario) []scenario.Event
	}{{"still", nil}, {"walking", walk}, {"churning", churn}, {"healing", heal}}
)

const (
	upsetAt, upsetFor = 10 * time.Second, 30 * time.Second
	settleAndJudge    = 90 * time.Second
)

func drawSite(index int, seed uint64, nodes int, pps, radio string) (*scenario.Scenario, error) {
	kind, motion := kinds[index%len(kinds)], motions[index%len(motions)]
	if kind == "corridor" {
		radio = "rate_by_range: [[120, 400], [600, 40]], " + radio
	}
	s, err := scenario.Parse(fmt.Appendf(nil,
		"name: %s %s\nseed: %d\nduration: %s\nnodes: %d\nlayout: {kind: %s}\nradio: {loss: 0.01, jitter: 2ms, %s}\nload: [{at: 0s, pps: %s}]\n",
		kind, motion.name, seed, settleAndJudge, nodes, kind, radio, pps))
	if err == nil && motion.events != nil {
		s.Events = motion.events(s)
		s.Duration += upsetAt + upsetFor
	}
	return s, err
}

// walk sends a fifth of the tablets north, south, east or west.
func walk(s *scenario.Scenario) (events []scenario.Event) {
	const speed = 1.4
	far := speed * upsetFor.Seconds()
	for i, by := range []scenario.Point{{far, 0}, {-far, 0}, {0, far}, {0, -far}} {
		move := scenario.Event{At: upsetAt, Do: scenario.Move, By: by, Speed: speed}
		for node := 1 + i; node < s.Nodes; node += 20 {
			move.Nodes = append(move.Nodes, node)
		}
		events = append(events, move)
	}
	return events
}

func churn(*scenario.Scenario) []scenario.Event {
	return []scenario.Event{{At: upsetAt, Do: scenario.Churn, For: upsetFor, Share: 0.05}}
}

// heal cuts off the eastern half for long enough that both halves fill their slots.
func heal(s *scenario.Scenario) []scenario.Event {
	var eastings []float64
	for _, at := range s.Positions {
		eastings = append(eastings, at[0])
	}
	slices.Sort(eastings)
	cut := scenario.Event{At: upsetAt, Do: scenario.Partition}
	for node, at := range s.Positions {
		if at[0] > eastings[s.Nodes/2] {
			cut.Nodes = append(cut.Nodes, node)
		}
	}
	return []scenario.Event{cut, {At: upsetAt + upsetFor, Do: scenario.Heal}}
}

// Package world plays a scenario as who hears whom, at what rate, over time. It depends on the
// scenario alone, so the simulator, every box of a cluster and the checker all derive the same one.
package world

import (
	"fmt"
	"slices"
	"time"

	"tidecast/internal/lab/scenario"
)

const mostPairsEver = 2 * scenario.MaxPairs

// State is what the scenario has done to a node.
type State uint8

// The states of a node.
const (
	Running State = iota
	Paused
	Down
)

// World is a scenario at one moment. Its readers may run in parallel with each other, but not with Advance.
type World struct {
	scenario  *scenario.Scenario
	own       []bool // by node
	nextEvent int
	states    []State
	post      int

	pairs   []pair
	index   map[[2]int32]int32 // into pairs
	reach   [][]Pair
	apart   []bool // which side of the partition each node is on
	delays  Delays
	changes []Change

	positions []scenario.Point
	journeys  []journey
	nextMove  time.Duration
	churns    []churn
}

// New returns the world before its first event. Advance(0) applies the events at 0s.
func New(s *scenario.Scenario) *World { return Around(s, slices.Repeat([]bool{true}, s.Nodes)) }

// Around is New for a driver of only the nodes that are marked. It keeps just the pairs with an end among them, so its work
// follows what they can hear. No pair's story depends on another's, so it agrees with the whole world about those nodes.
func Around(s *scenario.Scenario, own []bool) *World {
	w := &World{
		scenario:  s,
		own:       own,
		states:    make([]State, s.Nodes),
		index:     map[[2]int32]int32{},
		reach:     make([][]Pair, s.Nodes),
		apart:     make([]bool, s.Nodes),
		positions: append([]scenario.Point(nil), s.Positions...),
		delays:    Delays{s.Radio.Delay(), map[[2]int32]scenario.Delay{}},
		nextMove:  scenario.Never,
	}
	if w.positions == nil {
		w.joinCells()
	}
	for _, link := range s.Links {
		w.list(link)
	}
	if w.positions != nil {
		w.measure(func(int) bool { return true })
	}
	w.showChanges()
	w.changes = nil
	return w
}

// joinCells puts the nodes of each cell in reach of each other, at its channel's rate.
func (w *World) joinCells() {
	for _, cell := range w.scenario.Cells {
		for i, b := range cell.Nodes {
			for _, a := range cell.Nodes[:i] {
				w.list(scenario.Link{A: a, B: b, PPS: cell.PPS})
			}
		}
	}
}

func (w *World) list(link scenario.Link) {
	if !w.keeps(link.A, link.B) {
		return
	}
	p := w.pair(link.A, link.B)
	p.base, p.fixed = link.PPS, true
	if w.refresh(p); link.Delay != nil {
		w.delays.own[pairKey(link.A, link.B)] = *link.Delay
	}
}

// Err says that moves have brought too many pairs into reach. The world is then not the scenario's.
func (w *World) Err() error {
	if len(w.pairs) > mostPairsEver {
		return fmt.Errorf("the moves bring more than %d pairs of nodes into reach of each other; spread them out, or use fewer", mostPairsEver)
	}
	return nil
}

// State is whether a node runs. Reach takes no account of it.
func (w *World) State(node int) State { return w.states[node] }

// Post is the node that the publisher talks to.
func (w *World) Post() int { return w.post }

// Position is where a node is, if the scenario has positions.
func (w *World) Position(node int) scenario.Point { return w.positions[node] }

// Next is when something next happens, or scenario.Never.
func (w *World) Next() time.Duration {
	next := w.nextMove
	for _, c := range w.churns {
		next = min(next, c.next)
	}
	if w.nextEvent < len(w.scenario.Events) {
		next = min(next, w.scenario.Events[w.nextEvent].At)
	}
	return next
}

// Advance applies all that happens up to and including that time. It returns the changes to pairs in
// order, valid until the next call.
func (w *World) Advance(to time.Duration) []Change {
	w.changes = w.changes[:0]
	for now := w.Next(); now <= to && now != scenario.Never; now = w.Next() {
		if w.nextMove == now {
			w.move(now)
		}
		w.churn(now)
		for events := w.scenario.Events; w.nextEvent < len(events) && events[w.nextEvent].At == now; w.nextEvent++ {
			w.apply(events[w.nextEvent])
		}
	}
	w.showChanges()
	return w.changes
}

func (w *World) apply(event scenario.Event) {
	switch event.Do {
	case scenario.SetLink:
		if !w.keeps(event.A, event.B) {
			return
		}
		p := w.pair(event.A, event.B)
		p.base, p.fixed, p.factor, p.outUntil = event.PPS, true, 0, 0
		if event.Loss != nil {
			p.loss = *event.Loss
		}
		w.refresh(p)
		w.setDelay(event)
	case scenario.Move:
		w.setOut(event)
	case scenario.Churn:
		w.churns = append(w.churns, churn{event: w.nextEvent, next: event.At})
		w.churn(event.At)
	case scenario.Partition, scenario.Heal:
		clear(w.apart)
		for _, node := range event.Nodes {
			w.apart[node] = true
		}
		for i := range w.pairs {
			w.refresh(&w.pairs[i])
		}
	case scenario.Promote:
		if event.Spare != nil {
			w.post = *event.Spare
		}
	default:
		for _, node := range event.Nodes {
			w.states[node] = w.states[node].After(event.Do)
		}
	}
}

// After is the state in which an event leaves a node that it names.
func (s State) After(event scenario.Kind) State {
	switch {
	case event == scenario.Crash, event == scenario.PowerLoss:
		return Down
	case event == scenario.Restart, event == scenario.Resume && s == Paused:
		return Running
	case event == scenario.Pause && s == Running:
		return Paused
	}
	return s
}

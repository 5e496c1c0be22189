package world

import (
	"time"

	"tidecast/internal/lab/scenario"
)

// Unrest is the time that one link change, move, churn or fault takes.
type Unrest struct{ From, To time.Duration }

// Unrest lists all that the scenario has, in order of their starts.
func (w *World) Unrest() (all []Unrest) {
	moving := map[int]int{} // by node, its latest journey in all
	for _, event := range w.scenario.Events {
		if event.Do != scenario.Snapshot {
			all = append(all, Unrest{event.At, event.At + event.For})
		}
		if event.Do != scenario.Move {
			continue
		}
		for _, node := range event.Nodes {
			if i, moved := moving[node]; moved { // a later move replaces a node's journey
				all[i].To = min(all[i].To, event.At)
			}
			moving[node], all = len(all), append(all, Unrest{event.At, arrival(event)})
		}
	}
	return all
}

// Settled is when the last unrest ends, or 0 if there is none.
func (w *World) Settled() (last time.Duration) {
	for _, u := range w.Unrest() {
		last = max(last, u.To)
	}
	return last
}

package check

import (
	"slices"

	"tidecast/internal/base/flow"
)

// An observer is owed no rate, delay or short backlog, and lowers nobody else's: they are due as if it were not there, or as if it
// were a tablet, whichever asks more. So a tablet whose only way is through one is owed what that way carries.

// needsObservers reports that fewer than two other tablets can save an update. All observers then count in the cut.
func (m *moment) needsObservers() bool {
	disks := 0
	for node := 0; node < len(m.running) && disks < 2; node++ {
		if m.timed(node) && !m.unwritable[node] {
			disks++
		}
	}
	return disks < 2
}

// timed reports that rate, delay and the backlog are promised to a node.
func (m *moment) timed(node int) bool { return m.tablet(node) && !slices.Contains(m.observers, node) }

// bestCutOf is the widest that the smallest cut of a graph can be made by leaving out observers, and the links that are then left.
// To pass a cut, all that lie beyond it must go. So the search ends at one with another tablet beyond it, or whose observers one needs.
func (m *moment) bestCutOf(graph *flow.Graph, links []flow.Edge) (best flow.Cut, left []flow.Edge) {
	if best, left = graph.MinCut(m.post), links; len(m.observers) == 0 || m.needsObservers() {
		return best, left
	}
	for cut := best; len(cut.Beyond) > 0 && !slices.ContainsFunc(cut.Beyond, m.timed); {
		reached := m.countTimed(graph)
		links = slices.DeleteFunc(slices.Clone(links), func(e flow.Edge) bool { return slices.Contains(cut.Beyond, e.A) || slices.Contains(cut.Beyond, e.B) })
		if graph = flow.New(len(m.running), links); m.countTimed(graph) < reached {
			break
		}
		if cut = graph.MinCut(m.post); cut.Capacity > best.Capacity {
			best, left = cut, links
		}
	}
	return best, left
}

func (m *moment) countTimed(graph *flow.Graph) int {
	return len(slices.DeleteFunc(graph.Component(m.post, nil), func(node int) bool { return !m.timed(node) }))
}

func (m *moment) reachesOnlyObservers() bool {
	return m.tablets == len(slices.DeleteFunc(slices.Clone(m.observers), func(node int) bool { return !m.tablet(node) }))
}

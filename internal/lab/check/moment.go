package check

import (
	"container/heap"
	"slices"

	"tidecast/internal/base/flow"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

// moment is the site at one time. Capacities are rates less loss.
type moment struct {
	post      int
	running   []bool
	positions []scenario.Point
	held      []flow.Edge
	cells     []scenario.Cell
	loss      float64 // the radio's
	delays    world.Delays

	connected  []bool // the post is, if it runs
	attached   []bool // over the links held
	tablets    int    // that are connected
	unattached int    // connected tablets with no path over links held
	observers  []int
	// unwritable is the nodes whose disks take no writes.
	unwritable map[int]bool
	// counted is the links held, or all pairs if no node has to choose.
	counted []flow.Edge
	// carrying is those less the links of the observers that the cut leaves out.
	carrying []flow.Edge
	cut      flow.Cut
	bound    float64
}

func (m *moment) whole() bool { return m.tablets == len(m.running)-1 }

func (m *moment) tablet(node int) bool { return m.connected[node] && node != m.post }

func (m *moment) measure(inReach []flow.Edge, slots int) {
	nodes := len(m.running)
	reach, held := flow.New(nodes, inReach), flow.New(nodes, m.held)
	choosing := false
	for node := range nodes {
		choosing = choosing || reach.Degree(node) > slots
	}
	m.connected, m.attached, m.counted = make([]bool, nodes), make([]bool, nodes), inReach
	if choosing {
		m.counted = m.held
	}
	if m.carrying = m.counted; !m.running[m.post] {
		return
	}
	members := attachable(reach, held, m.post, nodes, slots)
	for _, node := range members {
		m.connected[node] = true
	}
	attached := held.Component(m.post, nil)
	for _, node := range attached {
		m.attached[node] = true
	}
	m.tablets, m.unattached = len(members)-1, len(members)-len(attached)
	if len(members) < len(reach.Component(m.post, nil)) {
		inReach = slices.DeleteFunc(slices.Clone(inReach), func(e flow.Edge) bool { return !m.connected[e.A] || !m.connected[e.B] })
		reach = flow.New(nodes, inReach)
	}
	m.cut, m.carrying = m.bestCutOf(reach, inReach)
	m.bound = m.cut.Capacity
	if !choosing {
		return
	}
	for _, node := range members {
		if m.timed(node) || node == m.post || m.needsObservers() {
			m.bound = min(m.bound, bestPairs(reach, node, slots))
		}
	}
	// Tablets left unlinked do not lower the cut, or leaving them out would lower the target.
	if m.cut, m.carrying = m.bestCutOf(held, m.held); m.cut.Capacity == 0 {
		m.cut.Capacity = m.bound
	}
}

// bestPairs is the most that a node's slots could carry.
func bestPairs(reach *flow.Graph, node, slots int) (sum float64) {
	best := make([]float64, 0, 8) // in rising order
	for _, capacity := range reach.Neighbours(node) {
		if len(best) < slots {
			best = append(best, capacity)
		} else if capacity > best[0] {
			best[0] = capacity
		} else {
			continue
		}
		slices.Sort(best)
	}
	for _, capacity := range best {
		sum += capacity
	}
	return sum
}

// floor is one frame's quickest trip to the farthest tablet, in seconds.
func (m *moment) floor() (farthest float64) {
	graph, done := flow.New(len(m.running), m.counted), make([]bool, len(m.running))
	for queue := (&arrivals{{node: m.post}}); queue.Len() > 0; {
		next := heap.Pop(queue).(arrival)
		if done[next.node] {
			continue
		}
		done[next.node], farthest = true, next.seconds
		for peer, capacity := range graph.Neighbours(next.node) {
			if !done[peer] {
				heap.Push(queue, arrival{peer, next.seconds + (1-m.loss)/capacity + m.delays.Of(next.node, peer).Latency.Seconds()})
			}
		}
	}
	return farthest
}

type arrival struct {
	node    int
	seconds float64
}

type arrivals []arrival

func (a arrivals) Len() int           { return len(a) }
func (a arrivals) Less(i, j int) bool { return a[i].seconds < a[j].seconds }
func (a arrivals) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *arrivals) Push(x any)        { *a = append(*a, x.(arrival)) }
func (a *arrivals) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}

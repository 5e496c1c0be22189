package peers

import (
	"cmp"
	"math"
	"math/bits"
	"slices"

	"tidecast/internal/base/flow"
)

const (
	// mostTries bounds how many trades are checked by max-flow in one search. Each adds up to two cuts.
	mostTries = 12
	mostCuts  = 64 // a bit each
	// vacant stands for the far end of a free slot.
	vacant = -1
)

// strain is how much a cut matters. The twelfth power halves it for each 6% of width. So a sum of strains follows the
// narrowest cut, and still gains when one of several such is widened, or one much at a small cost to another.
func strain(cut float64) float64 {
	x := reserveRate / max(cut, 1)
	x *= x
	x *= x
	return x * x * x
}

func cutWithStrain(s float64) float64 { return reserveRate / math.Cbrt(math.Sqrt(math.Sqrt(s))) }

// trade is a change of partners among four places in a view. Node 0 lets mine go, the peer lets theirs go, the two link up,
// and so do the two that they let go.
type trade struct {
	peer, theirs, mine int
	change             [4]float64 // in the rate from each corner to the next
	relief             float64    // by how much it lessens the strain of the cuts found so far
}

func (t *trade) corners() [5]int { return [5]int{0, t.peer, t.theirs, t.mine, 0} }

// madeIn returns a graph as the trade would leave it.
func (t *trade) madeIn(c *cuts) *flow.Graph {
	edges := make([]flow.Edge, 0, len(c.edges)+2)
	for _, e := range c.edges {
		if pair := [2]int{e.A, e.B}; pair != [2]int{0, t.mine} && pair != [2]int{min(t.peer, t.theirs), max(t.peer, t.theirs)} {
			edges = append(edges, e)
		}
	}
	for i, rate := range t.change {
		if ends := t.corners(); rate > 0 {
			edges = append(edges, flow.Edge{A: ends[i], B: ends[i+1], Capacity: rate})
		}
	}
	return flow.New(len(c.flows), edges)
}

// parts reports whether no path would be left between the ends of a link that is let go.
func (t *trade) parts(c *cuts) bool {
	joined := append(t.madeIn(c).Component(0, nil), vacant)
	return !slices.Contains(joined, t.mine) || !slices.Contains(joined, t.theirs)
}

// narrows is the cuts of a view that have been found to matter. Hundreds of trades are weighed against them
// for the cost of a few max-flows.
type narrows struct {
	view    *view
	carried float64   // a cut that seems narrower has links out of sight
	own     []float64 // each node's links, which are a cut too
	widths  []float64 // of the others
	beyond  []uint64  // by node, a bit for each of those that parts it from node 0
}

func newNarrows(v *view, carried float64) *narrows {
	n := &narrows{view: v, carried: carried, own: make([]float64, v.outside()+1), beyond: make([]uint64, v.outside()+1)}
	for _, e := range v.likely.edges {
		n.own[e.A] += e.Capacity
		n.own[e.B] += e.Capacity
	}
	return n
}

// find notes the cut that is narrowest between two nodes of a graph, and reports whether it is new.
func (n *narrows) find(graph *flow.Graph, a, b int) bool {
	if a == vacant || b == vacant || len(n.widths) == mostCuts {
		return false
	}
	if limit := min(linksOf(graph, a), linksOf(graph, b)) - 1; graph.MaxFlow([]int{a}, b, limit) >= limit {
		return false
	}
	bit, home := uint64(1)<<len(n.widths), graph.OnSinkSide(0)
	same := bit - 1
	for node, bits := range n.beyond {
		if graph.OnSinkSide(node) == home {
			bits = ^bits
		}
		same &= bits
	}
	if same != 0 {
		return false
	}
	for node := range n.beyond {
		if graph.OnSinkSide(node) != home {
			n.beyond[node] |= bit
		}
	}
	width := 0.0
	for _, e := range n.view.likely.edges {
		if (n.beyond[e.A]^n.beyond[e.B])&bit != 0 {
			width += e.Capacity
		}
	}
	n.widths = append(n.widths, width)
	return true
}

// mostRelief is the strain of the cuts that a new link of node 0 could widen.
func (n *narrows) mostRelief() float64 {
	sum := strain(n.own[0])
	for _, width := range n.widths {
		if width >= n.carried {
			sum += strain(width)
		}
	}
	return sum
}

// weigh sets a trade's relief. Strain that it adds counts caution times over.
func (n *narrows) weigh(t *trade, caution float64) {
	t.relief = 0
	count := func(width, change float64) {
		relief := strain(width) - strain(width+change)
		t.relief += min(relief, caution*relief)
	}
	var crossed [4]uint64
	ends := t.corners()
	for i, change := range t.change {
		if ends[i] != vacant {
			count(n.own[ends[i]], change+t.change[(i+3)%4])
		}
		if change != 0 {
			crossed[i] = n.beyond[ends[i]] ^ n.beyond[ends[i+1]]
		}
	}
	for left := crossed[0] | crossed[1] | crossed[2] | crossed[3]; left != 0; left &= left - 1 {
		cut, change := bits.TrailingZeros64(left), 0.0
		for i := range crossed {
			if crossed[i]>>cut&1 != 0 {
				change += t.change[i]
			}
		}
		if n.widths[cut] >= n.carried || change < 0 {
			count(max(n.widths[cut], n.carried), change)
		}
	}
}

// best returns the trade with the most relief, if that is over least. The leader is made in a copy of the view,
// and if a cut shows there that was not counted, all are weighed again.
func (n *narrows) best(trades []trade, least, caution float64) *trade {
	for range mostTries {
		for i := range trades {
			n.weigh(&trades[i], caution)
		}
		if trades = slices.DeleteFunc(trades, func(t trade) bool { return t.relief <= least }); len(trades) == 0 {
			break
		}
		leader := slices.MaxFunc(trades, func(a, b trade) int { return cmp.Compare(a.relief, b.relief) })
		after := leader.madeIn(n.view.likely)
		if mine, theirs := n.find(after, 0, leader.mine), n.find(after, leader.peer, leader.theirs); mine || theirs {
			continue
		}
		if !leader.parts(n.view.sure) {
			return &leader
		}
		trades = slices.DeleteFunc(trades, func(t trade) bool { return t == leader })
	}
	return nil
}

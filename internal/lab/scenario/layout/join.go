package layout

import (
	"fmt"
	"math"
)

// MaxPairs is the most pairs in reach that a site may have, as when 2,000 nodes all hear each other.
const MaxPairs = 2_000_000

// ErrTooDense refuses a site with more.
var ErrTooDense = fmt.Errorf("more than %d pairs of nodes are in reach of each other; spread them out, or use fewer", MaxPairs)

// TooDense reports whether more than MaxPairs are in reach. It takes no longer than counting that many.
func TooDense(positions [][2]float64, reach float64) bool {
	return !eachPair(positions, reach, func(int, int, float64) {})
}

// parts is a union-find over nodes.
type parts []int

func newParts(nodes int) parts {
	p := make(parts, nodes)
	for node := range p {
		p[node] = node
	}
	return p
}

func (p parts) of(node int) int {
	for p[node] != node {
		p[node], node = p[p[node]], p[node]
	}
	return node
}

// join reports whether the two were apart.
func (p parts) join(a, b int) bool {
	a, b = p.of(a), p.of(b)
	p[max(a, b)] = min(a, b)
	return a != b
}

// apart lists the nodes that are not joined to the post.
func (p parts) apart() (nodes []int) {
	for node := range p {
		if p.of(node) != 0 {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func joinsAll(nodes int, links []Link) bool {
	p := newParts(nodes)
	for _, link := range links {
		p.join(link.A, link.B)
	}
	return len(p.apart()) == 0
}

// strays lists the nodes with no path to the post, or none if the site is too dense to look.
func strays(positions [][2]float64, reach float64) []int {
	p := newParts(len(positions))
	if !eachPair(positions, reach, func(a, b int, _ float64) { p.join(a, b) }) {
		return nil
	}
	return p.apart()
}

func distance(a, b [2]float64) float64 {
	dx, dy := a[0]-b[0], a[1]-b[1]
	return math.Sqrt(float64(dx*dx) + float64(dy*dy))
}

// eachPair visits the pairs in reach, looking only in neighbouring squares of a grid.
// It reports false if it gave up past MaxPairs.
func eachPair(positions [][2]float64, reach float64, visit func(a, b int, metres float64)) bool {
	squares, pairs, width := map[[2]int][]int{}, 0, max(reach, 1e-6)
	for b, at := range positions {
		x, y := int(math.Floor(at[0]/width)), int(math.Floor(at[1]/width))
		for i := range 9 {
			for _, a := range squares[[2]int{x + i/3 - 1, y + i%3 - 1}] {
				if metres := distance(positions[a], at); metres <= reach {
					visit(a, b, metres)
					pairs++
				}
			}
		}
		squares[[2]int{x, y}] = append(squares[[2]int{x, y}], b)
		if pairs > MaxPairs {
			return false
		}
	}
	return true
}

package layout

import "math"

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

func strays(positions [][2]float64, reach float64) []int {
	p := newParts(len(positions))
	eachPair(positions, reach, func(a, b int, _ float64) { p.join(a, b) })
	return p.apart()
}

func distance(a, b [2]float64) float64 {
	dx, dy := a[0]-b[0], a[1]-b[1]
	return math.Sqrt(float64(dx*dx) + float64(dy*dy))
}

// eachPair visits the pairs in reach, looking only in neighbouring squares of a grid.
func eachPair(positions [][2]float64, reach float64, visit func(a, b int, metres float64)) {
	squares := map[[2]int][]int{}
	for b, at := range positions {
		x, y := int(math.Floor(at[0]/reach)), int(math.Floor(at[1]/reach))
		for i := range 9 {
			for _, a := range squares[[2]int{x + i/3 - 1, y + i%3 - 1}] {
				if metres := distance(positions[a], at); metres <= reach {
					visit(a, b, metres)
				}
			}
		}
		squares[[2]int{x, y}] = append(squares[[2]int{x, y}], b)
	}
}

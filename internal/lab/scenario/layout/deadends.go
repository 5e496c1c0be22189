package layout

// In the sites of this file, a node hears more tablets than it has slots, and some of them lead nowhere.

// deadEnds is a post that hears lone tablets, and one gateway to a district that is no faster than they are.
// The slots may not suffice for the lone ones.
func deadEnds(d draft) (links []Link) {
	gateway := 1 + d.groups(2*d.nodes/7)
	for node := 1; node <= gateway; node++ {
		links = append(links, Link{0, node, fastestPPS})
	}
	return append(links, squarish(gateway, d.nodes-gateway).links(fastestPPS, fastestPPS)...)
}

// villages is groups in which all hear each other. Each hears one or two tablets of an earlier group, whose
// first few tablets stand on high ground. Half of the groups are one lone tablet.
func villages(d draft) (links []Link) {
	var hills []int // each may be heard by two later groups, so that slots suffice for all
	for first := 0; first < d.nodes; {
		size := 1
		if len(hills) < 4 || d.random.IntN(2) == 0 {
			size = min(3+d.random.IntN(10), d.nodes-first)
		}
		for a := first; a < first+size; a++ {
			for b := first; b < a; b++ {
				links = append(links, Link{b, a, d.anyRate(200, fastestPPS)()})
			}
		}
		for door := range min(len(hills), 1+d.random.IntN(2), size) {
			i := d.random.IntN(len(hills))
			links = append(links, Link{hills[i], first + door, d.anyRate(100, fastestPPS)()})
			hills[i], hills = hills[len(hills)-1], hills[:len(hills)-1]
		}
		for hill := first + size/2; size > 2 && hill < min(first+size/2+2, first+size); hill++ {
			hills = append(hills, hill, hill)
		}
		first += size
	}
	return links
}

package compress

// A counter is the chance that a bit is 1, in its high 22 bits, and how often it has been seen, in the rest.
type counter uint32

const (
	seenBits = 10
	// mostSeen is about how many bits a counter remembers.
	mostSeen = 255
	// inheritedSeen is how much a new context trusts the chances that it takes from its parent.
	inheritedSeen = 2
	evenChance    = counter(1) << 31
)

func (c counter) chance() uint32 { return uint32(c)>>(32-chanceBits) | 1 }

func (c counter) seen() uint32 { return uint32(c) % (1 << seenBits) }

// steps has, for each count, the share of the way to the newest bit that a chance moves, out of 1<<16.
var steps = func() (steps [mostSeen + 1]int64) {
	for seen := range steps {
		steps[seen] = 2 << 16 / int64(2*seen+3)
	}
	return steps
}()

func (c *counter) learn(bit uint32) {
	const one = 1<<(32-seenBits) - 1
	chance, seen := int64(*c>>seenBits), c.seen()
	chance += (int64(bit)*one - chance) * steps[uint8(seen)] >> 16
	*c = counter(chance)<<seenBits | counter(min(seen+1, mostSeen))
}

// A tree has the chances of a symbol of up to 4 bits. Node n leads to nodes 2n and 2n+1, from node 1.
// Node 0 holds the context that the tree is for.
type tree [treeSize]counter

const (
	symbolBits = 4
	treeSize   = 1 << symbolBits
)

var evenTree = func() (t tree) {
	for node := range t {
		t[node] = evenChance
	}
	return t
}()

func (t *tree) learn(bits, symbol uint32) {
	for path := symbol | 1<<bits; path > 1; path >>= 1 {
		t[path>>1%treeSize].learn(path & 1)
	}
}

// A context is a hash of whatever a symbol is foreseen from.
type context uint32

func (c context) and(more uint32) context { return (c ^ c>>15 + context(more) + 1) * 0x9E3779B1 }

// contexts are a narrow context, which foresees well once it has been seen, and a broad one that stands in until then.
type contexts struct{ broad, narrow context }

func (c contexts) and(more uint32) contexts { return contexts{c.broad.and(more), c.narrow.and(more)} }

const (
	broadBits, narrowBits = 10, 12
	// youth is for how many symbols a narrow context also teaches its parent.
	youth = 16
)

// model is what both ends have learnt from a stream so far.
type model struct {
	broad  [1 << broadBits]tree
	narrow [1 << narrowBits]tree
}

func (m *model) reset() {
	for i := range m.broad {
		m.broad[i] = evenTree
	}
	clear(m.narrow[:])
}

func (m *model) trees(c contexts) (broad, narrow *tree, known bool) {
	broad, narrow = &m.broad[c.broad>>(32-broadBits)], &m.narrow[c.narrow>>(32-narrowBits)]
	return broad, narrow, narrow[0] == counter(c.narrow|1)
}

func (m *model) foresee(c contexts) *tree {
	broad, narrow, known := m.trees(c)
	if known {
		return narrow
	}
	return broad
}

// learn takes in a symbol. A narrow context pushes out any other that has its place.
func (m *model) learn(c contexts, bits, symbol uint32) {
	broad, narrow, known := m.trees(c)
	if !known {
		for node, parent := range broad {
			narrow[node] = parent>>seenBits<<seenBits | counter(min(parent.seen(), inheritedSeen))
		}
		narrow[0] = counter(c.narrow | 1)
	}
	if narrow[1].seen() < youth {
		broad.learn(bits, symbol)
	}
	narrow.learn(bits, symbol)
}

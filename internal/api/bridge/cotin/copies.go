package cotin

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

// copyTime is how far apart the copies of one datagram may come over two networks.
const copyTime = 2 * time.Second

// groupCopies knows a group's datagram that comes over several interfaces, as with a cable and Wi-Fi to one network.
// One that comes again over the same interface was sent again.
type groupCopies struct {
	recent, older map[heard]int
	since         time.Time
}

type heard struct {
	hash    uint64
	network int
}

// anyNetwork stands for the interface that has had a datagram most often.
const anyNetwork = -1

func (g *groupCopies) isFirst(now time.Time, data []byte, network int) bool {
	if passed := now.Sub(g.since); passed >= copyTime {
		if g.older, g.recent, g.since = g.recent, map[heard]int{}, now; passed >= 2*copyTime {
			g.older = nil
		}
	}
	hash := xxhash.Sum64(data)
	here, most := heard{hash, network}, heard{hash, anyNetwork}
	g.recent[here] = max(g.recent[here], g.older[here]) + 1
	taken := max(g.recent[most], g.older[most])
	g.recent[most] = max(taken, g.recent[here])
	return g.recent[here] > taken
}

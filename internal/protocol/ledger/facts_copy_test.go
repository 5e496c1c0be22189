package ledger

import (
	"testing"
	"time"
)

func TestARevocationOutlivesTheDeletionOfEitherFileWhileTheNodeIsOff(t *testing.T) {
	m := running(t, chain)
	m.revokeAt(1, 4)
	m.run(time.Second)
	m.partition(3)
	n := m.nodes[3]
	for _, name := range []string{"facts.state", "facts-copy.state", "facts.state"} {
		m.powerLoss(3)
		must(t, n.disk.Remove(name))
		if m.start(3); !n.ledger.keys.Shuns(&m.nodes[4].identity.Member) {
			t.Fatalf("it is forgotten with %s", name)
		}
		m.run(time.Second)
	}
}

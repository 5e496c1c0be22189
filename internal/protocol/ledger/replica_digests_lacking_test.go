package ledger

import (
	"testing"
	"time"
)

func TestDigestsComeFromBeyondAHolderThatLacksThem(t *testing.T) {
	m, p := shortOfRoom(t, chain, 0, 4)
	p.publish(400)
	m.run(5 * time.Second)
	m.crash(0, 1, 2, 3)
	for _, n := range m.nodes[:4] {
		n.spoil(70, 3)
	}
	must(t, m.nodes[3].disk.Remove("digests-000000000000"))
	m.start(1, 2, 3, 4)
	m.run(3 * time.Minute)
	if log := m.nodes[4].ledger.log; !log.Has(200) {
		t.Fatal("it has fetched nothing")
	} else if !log.Has(71) {
		t.Error("it lacks the packet beside the hole")
	}
}

package fetch

import (
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

// Otherwise the asker would move its lane for the first way on to the second, and have none left for the first.
func TestAnAskerHearsOfABetterWayThoughItsOwnLinkHasFilledMeanwhile(t *testing.T) {
	const dear, cheap, relay, asker = 0, 1, 2, 3
	m := newMesh(t, 1, [2]int{dear, relay}, [2]int{cheap, relay}, [2]int{relay, asker})
	pass := func(from, to control.Port) {
		for _, raw := range m.nodes[from].depart(to) {
			m.nodes[to].Heard(m.now, from, raw)
		}
	}
	for from, to := range map[int]control.Port{dear: relay, relay: asker} {
		m.nodes[from].stalled[to] = true
		m.nodes[from].Tell(to, 0, message.Encode(message.Parcel{}, nil), control.Spare)
	}
	m.now = time.Second
	s := m.nodes[asker].originate(m.now, place{stream, 0})
	pass(asker, relay)
	for _, holder := range []control.Port{dear, cheap} {
		m.nodes[holder].hold(stream, 0, block)
		pass(relay, holder)
		pass(holder, relay)
		pass(relay, asker)
		if via, path := m.nodes[relay].findSearch(s.at).via, s.leads[relay].path; via != holder || path != uint16(holder)*pathHash+relay {
			t.Errorf("once node %d has answered, the relay goes by node %d, and the asker knows of path %x", holder, via, path)
		}
		m.now += time.Second
	}
}

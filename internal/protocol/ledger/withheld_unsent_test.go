package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

func TestARevokedPostTellsOfNothingThatItAloneHolds(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 2}, {0, 3}, {3, 4}, {3, 5}, {4, 5}})
	m.makeSpare(5)
	p := m.publisher('a')
	p.publish(20)
	m.settle(p)
	m.partition(3, 4, 5)
	p.publish(10)
	m.crash(1, 2)
	m.leadApart(5, 'c', 5)
	sightings := 0
	m.unheard = func(_ int, kind message.Kind) bool {
		if kind == message.KindSighting {
			sightings++
		}
		return kind == message.KindTrail // so nothing is rescued
	}
	m.partition()
	m.run(5 * time.Second)
	m.revokeAt(5, 0)
	if m.run(5 * time.Second); sightings > 0 {
		t.Errorf("%d sightings were sent", sightings)
	}
}

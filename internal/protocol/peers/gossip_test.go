package peers

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

func TestBeaconSurvivesOnlyIntact(t *testing.T) {
	key := newBeaconKey(&site.Identity{})
	want := beacon{id: 9999, levels: level.Range{Oldest: 100, Newest: level.Last}, root: rankOf(site.MaxMembers-1, true), rootAlive: true, lag: 1.5, squeeze: squeeze{5, 200}, price: math.Inf(1), bid: 63, want: 4, hungry: true, catchingUp: true, hears: [namesShown]name{1, 2, 3}}
	encoded := want.appendTo(nil, &key)
	if got, ok := parseBeacon(encoded, &key); !ok || got != want || len(encoded) > radio.MaxBeacon {
		t.Fatalf("%d bytes gave %+v, %v", len(encoded), got, ok)
	}
	for i := range encoded {
		encoded[i] ^= 1
		_, changed := parseBeacon(encoded, &key)
		encoded[i] ^= 1
		if _, short := parseBeacon(encoded[:i], &key); changed || short {
			t.Errorf("accepted a beacon changed or cut at byte %d", i)
		}
	}
}

func TestEchoDoesNotReviveALostRoot(t *testing.T) {
	i, last := newIsland(0, 7, 1), beat{label{0, 5}, 40, 1}
	if !i.hear(0, last) || !i.keep(beatLost, rankOf(7, false), 1) || i.root.id() != 7 {
		t.Fatalf("root %d after its beat stopped, want this node", i.root)
	}
	if i.hear(beatLost, last) {
		t.Error("took an old beat as news")
	}
	if !i.hear(beatLost, beat{label{0, 6}, 1, 1}) {
		t.Error("ignored the root after it restarted")
	}
}

func TestOvertakenMapIsIgnored(t *testing.T) {
	m := ring(12, 400).start(t, 1)
	m.runTo(5)
	c := m.nodes[0].chooser
	c.Heard(m.now, 0, appendNumbers(nil, mapMessage, 1))
	if len(c.slotAt(0).records) == 0 {
		t.Error("an old, empty map replaced a newer one")
	}
}

func FuzzHeard(f *testing.F) {
	f.Add(appendNumbers(nil, beatMessage, 1000, 0, 1, 1, 1, 1, 1, 1, 1, 1))
	f.Add(appendNumbers(nil, mapMessage, 1000, 2, 0, 3, 1, 100, 2, 100, 7, 1<<31, 7, 1, 2, 2, 0, 2, 0))
	f.Add(call{topic{2, 1}, 100, 0}.appendTo(appendNumbers(nil, callMessage, 1000)))
	f.Add(rewiring{adds: [][2]site.ID{{1, 4}}, drops: [][2]site.ID{{1, 2}}}.appendTo(appendNumbers(nil, planMessage, 1000)))
	f.Fuzz(func(t *testing.T, message []byte) {
		m := ring(6, 400).start(t, 1)
		m.runTo(3)
		for _, s := range m.nodes[1].chooser.slots {
			m.nodes[1].chooser.Heard(m.now, s.port, message)
		}
		m.expectCalm(6)
	})
}

// BenchmarkScan shows a settled node's cost each second as the crowd around it grows.
func BenchmarkScan(b *testing.B) {
	for _, size := range []int{10, 100, 1000, 10000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			p := &plan{}
			p.crew(150, 0, 0, 100)
			m := p.start(b, 1)
			m.runTo(15)
			c := m.nodes[0].chooser
			sightings := make([]radio.Sighting, size)
			for i := range sightings {
				other := beacon{id: site.ID(i + 1), rootAlive: true}
				sightings[i] = radio.Sighting{Peer: radio.Addr(i + 1), Signal: radio.NoSignal, Beacon: other.appendTo(nil, &c.key)}
			}
			for b.Loop() {
				c.Scan(15*time.Second, sightings)
			}
		})
	}
}

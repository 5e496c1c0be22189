package udp

import (
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

// distantPair dials as a node does, which tries again soon after each failure.
func distantPair(t *testing.T, oneWay time.Duration, limit int) (n *network, a, b *station) {
	t.Helper()
	n = newNetwork(1)
	n.latency, n.limit = oneWay, limit
	a, b = n.start(1, "site", 4, 2), n.start(2, "site", 4)
	for n.run(5 * time.Second); !a.linked[b.self] || !b.linked[a.self]; n.run(time.Second / 2) {
		if a.Dial(b.self); n.now > 30*time.Second {
			t.Fatalf("%v apart, they heard %q and %q", oneWay, a.heard, b.heard)
		}
	}
	return n, a, b
}

func TestBothEndsOfALongLineKnowItsRoundTrip(t *testing.T) {
	for _, oneWay := range []time.Duration{1600 * time.Millisecond, 2400 * time.Millisecond} {
		_, a, b := distantPair(t, oneWay, 0)
		for _, trip := range []time.Duration{a.RoundTrip(b.self), b.RoundTrip(a.self)} {
			if (trip - 2*oneWay).Abs() > 2*roundTime {
				t.Errorf("%v apart, an end gives a round trip of %v", oneWay, trip)
			}
		}
	}
}

func TestTheSizeOfALongLineIsFound(t *testing.T) {
	n, a, b := distantPair(t, 1600*time.Millisecond, 1252)
	chat(n, a, b, radio.MaxFrame, 90*time.Second)
	if there, back := a.links[0].path.size, b.links[0].path.size; there != 1252 || back != 1252 {
		t.Errorf("found %d and %d", there, back)
	}
}

package udp

import (
	"testing"
	"time"
)

func TestALinkThatRestsIsNotProbed(t *testing.T) {
	const rest = 3 * time.Second
	n, a, b := linkedPair(t)
	a.Rests(b.self, rest)
	b.Rests(a.self, rest)
	for beat := range 20 {
		b.say(a.self, "alive")
		a.say(b.self, "alive")
		if n.run(rest); beat == 0 {
			n.sent = nil
		}
	}
	if n.probes() > 0 {
		t.Errorf("%d probes were sent", n.probes())
	}
	if n.run(2 * rest); n.probes() == 0 {
		t.Error("a longer silence was not probed")
	}
}

package udp

import (
	"strings"
	"testing"
	"time"
)

type flushCounter struct {
	router
	flushes int
}

func (c *flushCounter) Flush() { c.flushes++ }

func TestOnlyABusyLinksFramesLeaveAsTrains(t *testing.T) {
	_, a, b := linkedPair(t)
	socket := &flushCounter{router: a.socket}
	a.socket = socket
	for range 3 * busyRound {
		a.say(b.self, "frame")
	}
	if socket.flushes != busyRound {
		t.Errorf("%d frames left singly, want the first %d", socket.flushes, busyRound)
	}
}

func TestACablesFramesLeaveAsTrainsSoonerUntilItTurnsThin(t *testing.T) {
	_, a, b := linkedPair(t)
	socket := &flushCounter{router: a.socket}
	a.socket = socket
	for _, cable := range []bool{true, false} {
		a.SetCable(b.self, cable)
		for range 2 * cableRound {
			a.say(b.self, "frame")
		}
	}
	if want := cableRound + 2*cableRound; socket.flushes != want {
		t.Errorf("%d frames left singly, want %d", socket.flushes, want)
	}
}

func TestProbesBackOffBehindALongQueue(t *testing.T) {
	n, a, b := linkedPair(t)
	n.latency, n.sent = 3*time.Second, nil
	for range 300 {
		b.say(a.self, "alive")
		a.say(b.self, "alive")
		n.run(100 * time.Millisecond)
	}
	padded := 0
	for _, f := range n.sent {
		if f.from == a.address && len(f.data) == fullSize {
			padded++
		}
	}
	if padded == 0 || padded > 6*volleyProbes {
		t.Errorf("%d full probes were sent in 30 s", padded)
	}
}

func TestFramesOfNearlyOneLengthAreEvenedOnlyFlatOut(t *testing.T) {
	n, a, b := linkedPair(t)
	for _, wantLengths := range []int{3, 1} {
		n.run(10 * time.Millisecond)
		n.sent, b.heard = nil, nil
		var texts []string
		for _, length := range []int{100, 99, 100 - mostPadding, 100} {
			texts = append(texts, strings.Repeat("x", length))
			a.say(b.self, texts[len(texts)-1])
		}
		lengths := map[int]bool{}
		for _, f := range n.sent {
			lengths[len(f.data)] = true
		}
		if n.run(10 * time.Millisecond); len(lengths) != wantLengths {
			t.Errorf("the datagrams have the lengths %v, want %d", lengths, wantLengths)
		}
		b.expect(t, texts...)
		for range busyRound {
			a.say(b.self, "frame")
		}
	}
}

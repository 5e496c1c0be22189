package mqtt

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"tidecast/internal/api/bridge"
)

// moving gives the queue that a topic has gone to, and the one that it has left.
func moving(t *testing.T) (to, from *connection) {
	ch, h := &change{turn: &turn{stopping: t.Context()}, inForce: make(chan struct{})}, newShed(t).newHand()
	close(ch.inForce)
	h.noteLull(true)
	h.publish(true)
	for _, urgent := range []bool{true, false} {
		c := &connection{change: ch, queue: &queue{h.deliveries, urgent, true}, drained: make(chan struct{})}
		c.markDrained, ch.connections = sync.OnceFunc(func() { close(c.drained) }), append(ch.connections, c)
	}
	return ch.connections[0], ch.connections[1]
}

func TestAMovedTopicWaitsForItsEarlierMessagesHoweverLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		to, from := moving(t)
		to.markDrained()
		go to.passBarrier(t.Context())
		if time.Sleep(10 * time.Minute); to.isOpen.Load() {
			t.Error("its new messages were let past the old")
		}
		from.markDrained()
		if time.Sleep(time.Second); !to.isOpen.Load() {
			t.Error("they still wait, though the old have been read")
		}
	})
}

func TestAMovedTopicThatFillsTheBridgeDoesNotStopWhatItWaitsFor(t *testing.T) {
	to, from := moving(t)
	if to.heldBytes = bridge.OutboxRoom; to.mayRead() {
		t.Error("what waits is not bounded")
	}
	if !from.mayRead() || !to.hasGivenAll() {
		t.Error("the barrier can never open")
	}
}

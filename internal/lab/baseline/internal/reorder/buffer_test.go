package reorder

import (
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/testkit/scheduletest"
)

func add(b *Buffer, n uint64) bool { return b.Add(0, n, scheduletest.Content(n)) }

func TestAWholeWindowInReverseReachesTheStoreInOrder(t *testing.T) {
	const start = 100 // not at a word's edge, so the window spans every word of the ring
	store := &scheduletest.Store{T: t, Prefix: start}
	b := New(schedule.Config{Store: store, MaxPacket: 32})
	if add(b, start-1) || add(b, start+Window) || b.Add(0, start, make([]byte, 33)) {
		t.Fatal("took a packet that is old, beyond the window or too long")
	}
	for n := uint64(start + Window - 1); n >= start; n-- {
		if b.Has(n) || !add(b, n) || add(b, n) {
			t.Fatalf("packet %d was not taken exactly once", n)
		}
	}
	if store.Prefix != start+Window || b.Has(store.Prefix) || len(b.early) != 0 {
		t.Errorf("the store has %d packets, and %d are left", store.Prefix, len(b.early))
	}
}

func TestPacketsThatTheStoreGotAnotherWayAreLetGo(t *testing.T) {
	store := &scheduletest.Store{T: t}
	b := New(schedule.Config{Store: store, MaxPacket: 32})
	add(b, 5)
	add(b, 10)
	store.Prefix = 10
	if b.Sync(0); b.Prefix() != 11 || len(b.early) != 0 {
		t.Errorf("prefix %d, with %d early", b.Prefix(), len(b.early))
	}
}

type refusing struct{ *scheduletest.Store }

func (refusing) Put(time.Duration, uint64, []byte) {}

func TestARefusedPacketCanBeFetchedAgain(t *testing.T) {
	b := New(schedule.Config{Store: refusing{&scheduletest.Store{T: t}}, MaxPacket: 32})
	life := b.Life()
	if add(b, 0); b.Has(0) || b.Life() == life {
		t.Error("the buffer still claims a packet that its store refused")
	}
}

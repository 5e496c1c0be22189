package httpapi

import (
	"testing"
	"time"
)

func TestALeaseChangesHandsOnlyWhenItsHolderHasGone(t *testing.T) {
	l, now := leases{byName: map[string]*lease{}}, time.Now()
	for range 100 {
		if now = now.Add(time.Second); !l.take(now, "session", "first") || l.take(now, "session", "second") {
			t.Fatal("a lease that is renewed changed hands")
		}
	}
	if now = now.Add(time.Hour); l.take(now, "session", "second") || !l.take(now, "session", "first") {
		t.Fatal("a pause of the node cost the holder its lease")
	}
	asked := 1
	for now = now.Add(time.Second); !l.take(now, "session", "second") && asked < 100; asked++ {
		now = now.Add(time.Second)
	}
	if asked != leaseAsks || l.take(now, "session", "first") || !l.take(now, "another", "first") {
		t.Errorf("the second holder asked %d times, or did not then have this lease alone", asked)
	}
}

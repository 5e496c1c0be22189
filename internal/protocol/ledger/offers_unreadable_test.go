package ledger

import (
	"testing"
	"time"
)

// The post meets the hole only as it looks for the repeat. No later block follows it, so it is no gap behind the live run.
func TestAPublisherSkipsTheNewestUpdatesOnlyIfNobodyHasThem(t *testing.T) {
	for name, failing := range map[string][]int{"at the post": {0}, "everywhere": {0, 1, 2}} {
		t.Run(name, func(t *testing.T) {
			m := running(t, triangle)
			p := m.publisher('a')
			p.publish(10)
			m.settle(p)
			m.run(5 * time.Second)
			m.restart(0, 1, 2)
			m.awaitState(0, StateAccepting)
			for _, id := range failing {
				m.failReadsOf(id, ".seg")
			}
			o := m.offer(0, 'a', 5, p.body(5))
			if o.Verdict != Unknown || o.Unreadable > 0 {
				t.Fatalf("before any search: %+v", o)
			}
			m.run(time.Minute)
			o = m.offer(0, 'a', 5, p.body(5))
			if nobody := len(failing) == 3; nobody != (o.Unreadable > 0) {
				t.Fatalf("after a search: %+v\n%s", o, m)
			}
		})
	}
}

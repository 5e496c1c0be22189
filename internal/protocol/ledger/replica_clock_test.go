package ledger

import (
	"testing"
	"time"
)

func TestAStandInGoesOnFromThePostsTime(t *testing.T) {
	for _, wrongBy := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
		m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}})
		right := func() time.Time { return time.Unix(1_900_000_000, 0).Add(m.now) }
		m.takeover, m.wallClock = true, right
		m.startAll()
		m.wallClock = func() time.Time { return right().Add(wrongBy) }
		m.makeSpare(1)
		p := m.publisher('a')
		p.publish(1)
		m.run(10 * time.Second)
		m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true} })
		m.crash(0)
		m.awaitState(1, StateAccepting)
		p.post = 1
		p.publish(1)
		m.settle(p)
		if off := m.nodes[2].reader.got[1].Time.Sub(right()); off.Abs() > time.Minute {
			t.Errorf("its update's time is out by %v", off)
		}
	}
}

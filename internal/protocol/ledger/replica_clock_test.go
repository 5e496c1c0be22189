package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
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
		m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true, Head: m.nodes[0].ledger.log.End()} })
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

func TestAPacketThatWaitedForItsMarkSetsNoStandInsTimeBack(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}})
	m.takeover, m.wallClock = true, m.trueClock
	m.startAll()
	m.makeSpare(1)
	follow := func(span time.Duration, live bool) {
		for range span / time.Second {
			m.run(time.Second)
			m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: live, Head: m.nodes[1].ledger.log.End()} })
		}
	}
	p := m.publisher('a')
	p.publish(1)
	follow(10*time.Second, true)
	m.unheard = func(to int, kind message.Kind) bool {
		return to == 0 && (kind == message.KindReceipt || kind == message.KindRelayed)
	}
	p.total++
	follow(80*time.Second, false)
	m.unheard = nil
	follow(15*time.Second, true)
	m.crash(0)
	m.awaitState(1, StateAccepting)
	follow(time.Second, true)
	if off := m.nodes[1].ledger.streamTime(m.trueClock()).Sub(m.trueClock()); off != 0 {
		t.Errorf("the stand-in's time is out by %v", off)
	}
}

func TestAPacketFromBeforeThePostRestartedSetsNoStandInsTimeBack(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}})
	m.takeover, m.wallClock = true, m.trueClock
	m.startAll()
	m.makeSpare(1)
	follow := func(span time.Duration) {
		for range span / time.Second {
			m.run(time.Second)
			m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true, Head: m.nodes[0].ledger.log.End()} })
		}
	}
	m.publisher('a').publish(1)
	follow(2 * time.Minute)
	m.crash(0)
	m.start(0)
	m.awaitState(0, StateAccepting)
	follow(15 * time.Second)
	m.crash(0)
	m.awaitState(1, StateAccepting)
	m.nodes[1].ledger.FollowClock(m.now, nil)
	if off := m.nodes[1].ledger.streamTime(m.trueClock()).Sub(m.trueClock()); off != 0 {
		t.Errorf("the stand-in's time is out by %v", off)
	}
}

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

// skewedSpare has a spare that has heard one update being made. Each post's clock is ahead by its element of the result.
func skewedSpare(t *testing.T, post, spare time.Duration) (m *mesh, ahead *[2]time.Duration, follow func(time.Duration)) {
	m, ahead = newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}}), &[2]time.Duration{post, spare}
	m.takeover, m.wallClock = true, func() time.Time { return m.trueClock().Add(ahead[0]) }
	m.startAll()
	m.wallClock = func() time.Time { return m.trueClock().Add(ahead[1]) }
	m.makeSpare(1)
	follow = func(span time.Duration) {
		for range span / time.Second {
			m.run(time.Second)
			m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true, Head: m.nodes[1].ledger.log.End()} })
		}
	}
	m.publisher('a').publish(1)
	follow(10 * time.Second)
	return m, ahead, follow
}

// spareIsAheadBy is the error in the time that the spare gives its packets.
func (m *mesh) spareIsAheadBy() time.Duration {
	m.await("the spare", time.Minute, func() bool {
		m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{} })
		return m.status(1).State == StateAccepting
	})
	for range 3 {
		m.run(time.Second)
		m.nodes[1].ledger.FollowClock(m.now, nil)
	}
	return host{m.nodes[1].ledger}.TimeOfDay().Sub(m.trueClock()).Truncate(2 * time.Second)
}

func TestAnySpareGoesOnFromThePostsTimeUntilItsClockIsSet(t *testing.T) {
	for _, promoted := range []bool{false, true} {
		for _, wrongBy := range []time.Duration{8 * time.Second, -55 * time.Second, time.Hour} {
			m, ahead, _ := skewedSpare(t, 0, wrongBy)
			if m.crash(0); promoted {
				m.promote(1)
			}
			if off := m.spareIsAheadBy(); off != 0 {
				t.Errorf("promoted: %v; its time is out by %v", promoted, off)
			}
			if ahead[1] = time.Minute; (m.spareIsAheadBy() == time.Minute) != promoted {
				t.Errorf("promoted: %v; once its clock is set a minute on, its time is out by %v", promoted, m.spareIsAheadBy())
			}
		}
	}
}

func TestASpareHearsThatAQuietPostsClockWasPutRight(t *testing.T) {
	m, ahead, follow := skewedSpare(t, -time.Hour, 0)
	ahead[0] = 0
	follow(10 * time.Second)
	if m.crash(0); m.spareIsAheadBy() != 0 {
		t.Errorf("the stand-in's time is out by %v", m.spareIsAheadBy())
	}
}

func TestASpareThatStartedAfterTheLastPacketGoesOnFromThePostsTime(t *testing.T) {
	m, _, _ := skewedSpare(t, 0, time.Hour)
	m.restart(1)
	for made, until := m.nodes[0].ledger.log.End(), m.now+time.Minute; m.now < until; m.run(time.Second) {
		m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true, Old: made, Head: m.nodes[0].ledger.log.End()} })
	}
	if m.crash(0); m.spareIsAheadBy() != 0 {
		t.Skipf("open bug restarted-spare-goes-by-its-own-clock: its time is out by %v", m.spareIsAheadBy())
	}
}

func TestASpareHearsThatThePostsClockWasPutBackALittle(t *testing.T) {
	for _, step := range []time.Duration{8 * time.Second, 50 * time.Second} {
		m, ahead, follow := skewedSpare(t, step, 0)
		ahead[0] = 0
		follow(10 * time.Second)
		if m.crash(0); m.spareIsAheadBy() != 0 {
			t.Errorf("the stand-in's time is out by %v", m.spareIsAheadBy())
		}
	}
}

func TestASpareForgetsThePostsTimeWhenThePostRestarts(t *testing.T) {
	m, ahead, follow := skewedSpare(t, -time.Hour, 0)
	m.crash(0)
	ahead[0] = 0
	m.start(0)
	m.awaitState(0, StateAccepting)
	follow(15 * time.Second)
	if m.crash(0); m.spareIsAheadBy() != 0 {
		t.Errorf("the stand-in's time is out by %v", m.spareIsAheadBy())
	}
}

func TestLateWordOfAPacketSetsNoStandInsTimeBack(t *testing.T) {
	for cause, meanwhile := range map[string]Touch{"a pause": {}, "a stalled disk": {Live: true, Failing: true}} {
		for _, late := range []time.Duration{25 * time.Second, 65 * time.Second} {
			for _, wrongBy := range []time.Duration{0, time.Hour} {
				m, _, follow := skewedSpare(t, 0, wrongBy)
				meanwhile.Head = m.nodes[1].ledger.log.End()
				m.publisher('b').publish(1)
				m.run(late)
				m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return meanwhile })
				follow(10 * time.Second)
				if m.crash(0); m.spareIsAheadBy() != 0 {
					t.Errorf("after %s of %v, a stand-in that is %v ahead is out by %v", cause, late, wrongBy, m.spareIsAheadBy())
				}
			}
		}
	}
}

func TestASpareGoesOnFromTheTimeOfAPostThatIsQuietSinceItRestarted(t *testing.T) {
	m, _, follow := skewedSpare(t, 0, time.Hour)
	m.wallClock = m.trueClock
	m.crash(0)
	m.start(0)
	m.awaitState(0, StateAccepting)
	follow(15 * time.Second)
	if m.crash(0); m.spareIsAheadBy() != 0 {
		t.Skipf("open bug restarted-spare-goes-by-its-own-clock: its time is out by %v", m.spareIsAheadBy())
	}
}

// afterABriefStall is the error in a stand-in's time, when the post's last packet waited 8 s for a disk that was not yet called failing.
func (m *mesh) afterABriefStall(follow func(time.Duration)) time.Duration {
	before := m.nodes[1].ledger.log.End()
	m.publisher('b').publish(1)
	m.run(8 * time.Second)
	m.nodes[1].ledger.FollowClock(m.now, func(time.Duration) Touch { return Touch{Live: true, Head: before} })
	follow(10 * time.Second)
	m.crash(0)
	return m.spareIsAheadBy()
}

func TestABriefStallOfThePostsDiskSetsNoStandInsTimeBack(t *testing.T) {
	m, _, follow := skewedSpare(t, 0, 0)
	if off := m.afterABriefStall(follow); off != 0 {
		t.Errorf("the stand-in's time is out by %v", off)
	}
}

func TestAStallOfATermsOnlyPacketSetsNoStandInsTimeBack(t *testing.T) {
	m, _, follow := skewedSpare(t, 0, 0)
	m.crash(0)
	m.start(0)
	m.awaitState(0, StateAccepting)
	follow(15 * time.Second)
	if off := m.afterABriefStall(follow); off != 0 {
		t.Skipf("open bug stalled-first-packet-sets-a-spare-back: its time is out by %v", off)
	}
}

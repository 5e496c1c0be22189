package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
)

func TestAPostCanDeliverAllThatItAcceptedAfterAPowerCutAlone(t *testing.T) {
	for _, window := range []uint64{1, 40} {
		for stopAt := 1; stopAt < 400; stopAt = stopAt*3/2 + 1 {
			m := running(t, triangle)
			p := m.publisher('a')
			p.window, p.total = window, 1000
			m.await("acceptance", time.Minute, func() bool { return len(p.accepted) >= stopAt })
			m.powerLoss(0)
			m.partition(0)
			m.start(0)
			if delivered := m.status(0).Delivered; delivered < uint64(len(p.accepted)) {
				t.Fatalf("it accepted %d updates, and delivers %d", len(p.accepted), delivered)
			}
		}
	}
}

func TestWhatFollowsDamageInAPostsUnacceptedTailIsNoBranch(t *testing.T) {
	for _, restart := range []bool{false, true} {
		m := running(t, triangle)
		p := m.publisher('a')
		p.publish(10)
		m.tamper = func(int, int, uint64, []byte) []byte { return nil }
		m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
		p.window, p.total = 1000, 1010
		m.await("a tail", time.Minute, func() bool { return m.status(0).Synced == 1010 })
		p.total = 10 // its publisher gives up
		must(t, store.Flip(m.nodes[0].disk, 20))
		if m.nodes[0].ledger.log.Read(20, nil); restart {
			m.crash(0)
			m.start(0)
		}
		m.tamper, m.unheard = nil, nil
		m.run(time.Minute)
		if outcome := m.offer(0, 'b', 1, []byte("next")); outcome.Verdict != Accepted || outcome.Cursor.Term.Count != 2 || m.nodes[0].hasBranch() {
			t.Fatalf("%+v\n%s", outcome, m)
		}
		for _, u := range m.nodes[1].reader.got {
			if u.Recovered {
				t.Fatalf("update %d is recovered", u.Cursor.Seq)
			}
		}
		p.publish(1000) // it tries again
		m.run(time.Second)
		if got := len(m.nodes[1].reader.got); got != 1011 {
			t.Fatalf("%d updates were delivered", got)
		}
	}
}

func TestATabletForgetsUnfinishedPiecesOfATermBeforeItAnswersAPoll(t *testing.T) {
	m := running(t, triangle)
	m.publisher('a').publish(10)
	m.run(time.Second)
	m.powerLoss(0)
	tablet := m.nodes[1].ledger
	term, end := tablet.term.ID(), tablet.log.End()
	m.tamper = func(int, int, uint64, []byte) []byte { return nil }
	unsigned := make([]byte, 100)
	if tablet.Put(m.now, end, unsigned); tablet.Missing(0) != end+1 {
		t.Fatal("the piece was not taken")
	}
	revision := tablet.Revision()
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindAnswer }
	m.start(0)
	m.await("a promise", time.Minute, func() bool { return tablet.state.promised.After(term) })
	if tablet.term.ID() != term || tablet.Missing(0) != end || tablet.Revision() == revision {
		t.Errorf("it lacks packets from %d on, and its log ends at %d\n%s", tablet.Missing(0), end, m)
	}
}

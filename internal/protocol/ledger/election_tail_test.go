package ledger

import (
	"bytes"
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

// Tablets 3 and 4 take away the only other copies of packets 100 to 109, and the post's own are damaged on both sides of its mark.
func TestAPostThatHasStoppedGoesOnThoughItHasAHoleAtItsMark(t *testing.T) {
	m, p := shortOfRoom(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}}, 0)
	p.publish(100)
	m.run(5 * time.Second)
	m.partition(1, 2)
	p.publish(10)
	m.run(5 * time.Second)
	m.tamper = func(int, int, uint64, []byte) []byte { return nil }
	tail := m.publisher('t')
	tail.total = 20
	m.await("a tail", time.Minute, func() bool { return m.status(0).Synced == 130 })
	tail.total, m.tamper = 0, nil
	m.crash(3, 4)
	post := m.nodes[0]
	post.ledger.NoteStop()
	post.ledger.Flush(m.now, func(time.Duration, error) {})
	m.run(time.Second)
	m.crash(0)
	for n := uint64(107); n < 113; n++ {
		must(t, store.Flip(post.disk, n))
	}
	m.partition()
	m.start(0)
	m.await("the post", 100*time.Second, func() bool { return m.status(0).State == StateAccepting })
	if next := m.offer(0, 'b', 1, nil); next.Verdict != Accepted || next.Cursor.Seq != 111 {
		t.Fatalf("the next update gets %+v", next)
	}
	m.start(3, 4)
	m.run(time.Minute)
	if got, err := m.nodes[1].ledger.Read(Cursor{}, 1000, nil); err != nil || len(got) != 111 || !bytes.Equal(got[109].Body, p.body(110)) {
		t.Errorf("a tablet has %d updates: %v\n%s", len(got), err, m)
	}
}

package ledger

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// postWithABacklog returns a site whose emptied post has just started. It would need a minute for the log, in the middle of which is key 1's update.
// Only the parcels of its last block reach it, until release is called.
func postWithABacklog(t *testing.T, promoted bool) (m *mesh, p *publisher, release func()) {
	m = newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {2, 3}})
	m.pace = 16
	m.startAll()
	p = m.publisher('a')
	p.window = 200
	p.publish(6000)
	m.insist(0, keyNumber(1), 1, "order")
	p.publish(6000)
	m.run(5 * time.Second)
	m.wipe(0)
	end := m.nodes[1].ledger.MarkedPackets()
	m.pace, m.rewrite = 1, func(to int, raw []byte) []byte {
		if parcel, _, is := message.Decode[message.Parcel](raw); is && to == 0 && parcel.Number+packet.BlockSize < end {
			return raw[:1]
		}
		return raw
	}
	if m.start(0); promoted {
		m.promote(0)
	}
	return m, p, func() { m.rewrite = nil }
}

func TestAPostThatLacksOldHistoryTakesWhatIsSurelyNewAndNoRepeat(t *testing.T) {
	for name, promoted := range map[string]bool{"wiped": false, "promoted": true} {
		t.Run(name, func(t *testing.T) {
			m, p, release := postWithABacklog(t, promoted)
			post := m.nodes[0].ledger
			var order Outcome
			m.await("the post's term", 6*time.Second, post.Leads)
			m.awaitState(0, StateAccepting)
			post.Offer(m.now, Offer{Publisher: keyNumber(2), Counter: 1, New: true, Urgent: true, Done: func(_ time.Duration, o Outcome) { order = o }})
			m.nodes[0].step()
			if m.run(time.Second); order.Verdict != Accepted || order.Cursor.Seq != 12002 {
				t.Fatalf("a new order: %+v", order)
			}
			m.expectUntaken(1, 1, "order")

			release()
			m.run(2 * time.Minute)
			if o := m.insist(0, keyNumber(1), 1, "order"); !o.Repeat || o.Cursor.Seq != 6001 {
				t.Errorf("the repeat: %+v", o)
			}
			if p.publish(10); post.KeysWait() || post.Delivered() != 12012 {
				t.Errorf("the post has %d updates\n%s", post.Delivered(), m)
			}
		})
	}
}

func TestARetryIsAcceptedOnlyOnceThePostsOwnDiskHasWhatItFetched(t *testing.T) {
	m, _, release := postWithABacklog(t, false)
	m.awaitState(0, StateAccepting)
	post := m.nodes[0].ledger
	n := m.nodes[1].ledger.reading.PlaceOf(6000)
	m.nodes[0].slowness = 500 * time.Millisecond
	release()
	for accepted := false; !accepted; m.run(hop) {
		post.Offer(m.now, Offer{Publisher: keyNumber(1), Counter: 1, Body: []byte("order"), Done: func(_ time.Duration, o Outcome) {
			if accepted = o.Verdict == Accepted; accepted && post.log.Unsynced(n) == n {
				t.Error("the post has that update only in memory")
			}
		}})
		if m.nodes[0].step(); m.now > 10*time.Minute {
			t.Fatal("the retry still waits")
		}
	}
}

func TestWhatAWipedPostHasYetToFetchIsNoHoleWhileItsHoldersAreAway(t *testing.T) {
	m, _, release := postWithABacklog(t, false)
	m.awaitState(0, StateAccepting)
	m.wipe(1)
	m.crash(2, 3)
	m.start(1)
	release()
	for range 300 {
		m.run(200 * time.Millisecond)
		if _, err := m.nodes[1].ledger.Read(Cursor{Seq: 6000}, 1, nil); errors.As(err, new(*GapError)) {
			t.Fatal(err)
		}
	}
}

package ledger

import (
	"errors"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// withoutOldParcels spoils those for a node, but for the last block's worth of so many packets.
func withoutOldParcels(id int, packets uint64) func(to int, raw []byte) []byte {
	return func(to int, raw []byte) []byte {
		if parcel, _, is := message.Decode[message.Parcel](raw); is && to == id && parcel.Number+packet.BlockSize < packets {
			return raw[:1]
		}
		return raw
	}
}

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
	m.pace, m.rewrite = 1, withoutOldParcels(0, m.nodes[1].ledger.MarkedPackets())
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

func TestASpareThatLacksARevokedPostsHistoryLeadsWhileItFetchesThat(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {1, 2}, {1, 3}, {2, 3}})
	m.pace = 16
	m.makeSpare(3)
	m.startAll()
	m.awaitState(0, StateAccepting)
	m.crash(3)
	p := m.publisher('a')
	p.window = 200
	p.publish(12000)
	m.crash(0)
	m.pace, m.rewrite = 1, withoutOldParcels(3, m.nodes[1].ledger.MarkedPackets())
	m.start(3)
	m.run(time.Second)
	m.revokeAt(3, 0)
	m.promote(3)
	post := m.nodes[3].ledger
	m.await("the spare's term", 10*time.Second, post.Leads)
	m.restart(3)
	post = m.nodes[3].ledger
	m.promote(3)
	m.await("its next term", 10*time.Second, post.Leads)
	m.rewrite = nil
	m.await("the history", 5*time.Minute, func() bool { return post.log.Missing(0) >= post.term.First })

	m.wipe(1)
	m.pace = 16
	m.start(1)
	m.await("a tablet to get it by the post's vouchers", 2*time.Minute, func() bool { return m.nodes[1].ledger.log.Missing(0) >= post.term.First })
}

package ledger

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

func TestEveryAcceptanceFollowsThreeSyncs(t *testing.T) {
	for name, pairs := range map[string][][2]int{"direct": twoCamps, "relayed": chain} {
		t.Run(name, func(t *testing.T) {
			m := running(t, pairs)
			m.loss = 0.1
			p := m.publisher('a')
			p.onAccept = func(_ uint64, outcome Outcome) {
				if ids := m.durableAt(outcome.Cursor, m.status(0).Held); len(ids) < 3 || ids[0] != 0 {
					t.Fatalf("update %d was accepted while synced at %v", outcome.Cursor.Seq, ids)
				}
			}
			p.publish(300)
			m.settle(p)
		})
	}
}

func TestLoneUpdateIsQuickAndAnIdleMeshOnlyBeats(t *testing.T) {
	for _, pairs := range [][][2]int{twoCamps, chain} {
		m := running(t, pairs)
		m.run(10 * time.Second)
		start := m.now
		if outcome := m.offer(0, 'a', 1, []byte("hello")); outcome.Verdict != Accepted || m.now-start > 70*time.Millisecond {
			t.Errorf("after %v: %+v", m.now-start, outcome)
		}
		m.run(4 * hop)
		if got := m.nodes[4].reader.got; len(got) != 1 {
			t.Errorf("the far node has %d updates", len(got))
		}
		m.run(time.Second)
		told := maps.Clone(m.told)
		m.run(time.Minute)
		// Each second brings two witnesses the post's beat, and the post their echoes, of which one may take two hops.
		beats := m.told[message.KindDuty] - told[message.KindDuty]
		echoes := m.told[message.KindReceipt] + m.told[message.KindRelayed] - told[message.KindReceipt] - told[message.KindRelayed]
		for _, kind := range []message.Kind{message.KindDuty, message.KindReceipt, message.KindRelayed} {
			if m.told[kind] > 0 {
				told[kind] = m.told[kind]
			}
		}
		if beats > 2*60 || echoes > 3*60 || !maps.Equal(told, m.told) || m.nodes[4].ledger.Deadline() < m.now+time.Second {
			t.Errorf("messages went from %v to %v while idle", told, m.told)
		}
	}
}

func TestMarksAreFewAndOnlyNeighboursSendReceipts(t *testing.T) {
	m := running(t, twoCamps)
	p := m.publisher('a')
	start, before := m.now, m.told[message.KindMark]
	p.publish(2000)
	perLink := float64(m.told[message.KindMark]-before) / (m.now - start).Seconds() / float64(2*len(twoCamps))
	if perLink > 30 || m.told[message.KindRelayed] > 0 {
		t.Errorf("%.0f marks a second on a link, and %d relayed receipts", perLink, m.told[message.KindRelayed])
	}
	checks := float64(m.nodes[5].checks) / (m.now - start).Seconds()
	t.Logf("%.0f marks a second on a link, and %.0f signatures checked a second at a far tablet", perLink, checks)
	if checks > 70 {
		t.Error("too many signatures are checked")
	}
	if size := len(m.nodes[0].ledger.state.Mark); size > control.MaxRider {
		t.Errorf("a mark is %d bytes", size)
	}
}

func TestSlowNeighbourDoesNotHoldUpAcceptance(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {1, 3}})
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 2 && m.random.IntN(20) > 0 {
			return nil
		}
		return raw
	}
	p := m.publisher('a')
	p.window = 400
	p.publish(3000)
	if held := m.status(2).Held; held > 1000 {
		t.Errorf("acceptance waited until the slow neighbour held %d packets", held)
	}
}

func TestSmallUpdatesSharePacketsAndLargeOnesSpanThem(t *testing.T) {
	m := newMesh(t, 1, triangle)
	m.capacity, m.pace = packet.Capacity, 1
	m.startAll()
	small, large := m.publisher('s'), m.publisher('l')
	small.size = func(uint64) int { return 100 }
	small.publish(1000)
	if packets := m.status(0).Held; packets > 1000/5 {
		t.Errorf("1,000 updates of 100 bytes took %d packets", packets)
	}
	m.pace = 16
	large.size = func(counter uint64) int { return []int{1024, 1025, packet.MaxUpdate, 2048}[counter%4] }
	small.total += 200
	large.publish(4)
	m.settle(small, large)
}

func TestUnevenUpdatesFillTheirPackets(t *testing.T) {
	for _, sizes := range [][2]int{{1024, 1024}, {1000, 1050}, {600, 600}, {5, 3000}} {
		m := newMesh(t, 1, triangle)
		m.capacity, m.pace = packet.Capacity, 1
		m.startAll()
		p, total := m.publisher('a'), 0
		p.size = func(counter uint64) int { return sizes[0] + int(counter*7919)%(sizes[1]-sizes[0]+1) }
		p.publish(300)
		m.settle(p)
		for _, u := range m.nodes[1].reader.got {
			total += len(u.Body)
		}
		filled := float64(total) / float64(m.status(0).Held*packet.Capacity)
		if filled < 0.95 || sizes[0] == packet.Capacity && filled != 1 {
			t.Errorf("updates of %v bytes fill %.3f of their packets", sizes, filled)
		}
	}
}

func TestRepeatGetsItsFirstNumber(t *testing.T) {
	m := running(t, triangle)
	a, b := m.publisher('a'), m.publisher('b')
	b.total = 100
	a.publish(100)
	m.settle(a, b)
	for _, fault := range []func(...int){func(...int) {}, m.powerLoss, m.wipe} {
		fault(0)
		m.start(0)
		m.awaitState(0, StateAccepting)
		for _, counter := range []uint64{1, 50, 100} {
			if outcome := m.offer(0, 'a', counter, a.body(counter)); outcome.Verdict != Accepted || outcome.Cursor != a.accepted[counter] {
				t.Fatalf("counter %d: %+v, first %v", counter, outcome, a.accepted[counter])
			}
		}
	}
	m.settle(a, b)
}

func TestRepeatOfAWaitingOfferSharesItsFate(t *testing.T) {
	m := running(t, triangle)
	var outcomes []Outcome
	const offers = 500 // more than the waiting room holds
	for counter := range uint64(offers) {
		for range 2 {
			m.nodes[0].ledger.Offer(m.now, Offer{Publisher: PublisherID{'a'}, Counter: counter + 1, Body: make([]byte, testCapacity),
				Done: func(_ time.Duration, o Outcome) { outcomes = append(outcomes, o) }})
		}
	}
	m.run(maxWait)
	accepted := 0
	for i := 0; i < 2*offers; i += 2 {
		if outcomes[i+1].Repeat = false; outcomes[i] != outcomes[i+1] {
			t.Fatalf("%+v and %+v", outcomes[i], outcomes[i+1])
		}
		if outcomes[i].Verdict == Accepted {
			accepted++
		}
	}
	if got := len(m.nodes[1].reader.got); got != accepted || accepted == 0 || accepted == offers {
		t.Errorf("%d accepted, %d delivered", accepted, got)
	}
}

func TestLaterCounterWaitsForARefusedOne(t *testing.T) {
	m := running(t, triangle)
	for _, restart := range []bool{false, true} {
		name := byte('a')
		if restart {
			name = 'b'
			m.crash(0)
			m.start(0)
			if outcome := m.offer(0, name, 1, nil); outcome.Verdict != Unknown {
				t.Fatalf("while recovering: %+v", outcome)
			}
			m.awaitState(0, StateAccepting)
		}
		if outcome := m.offer(0, name, 2, nil); outcome.Verdict != Refused || outcome.RetryAfter == 0 {
			t.Fatalf("before the tablets have been asked: %+v", outcome)
		}
		m.run(time.Second)
		if outcome := m.offer(0, name, 2, nil); outcome.Verdict != Refused || restart != (outcome.RetryAfter > 0) {
			t.Fatalf("out of order: %+v", outcome)
		}
		if first, second := m.offer(0, name, 1, nil), m.offer(0, name, 2, nil); second.Cursor.Seq != first.Cursor.Seq+1 {
			t.Fatalf("%+v then %+v", first, second)
		}
	}
}

func TestRefusalsNameTheirCause(t *testing.T) {
	m := running(t, triangle)
	expect := func(outcome Outcome, reason string, retry bool) {
		t.Helper()
		if outcome.Verdict != Refused || !strings.Contains(outcome.Reason, reason) || retry != (outcome.RetryAfter > 0) {
			t.Errorf("want %q, got %+v", reason, outcome)
		}
	}
	expect(m.offer(1, 'a', 1, nil), "not the post", false)
	expect(m.offer(0, 'a', 1, make([]byte, packet.MaxUpdate+1)), "limit is 1048576", false)
	expect(m.offer(0, 'a', 0, nil), "starts at 1", false)
	m.pace = 0
	expect(m.offer(0, 'a', 1, nil), "all that it can", true)
	m.pace = 4
	m.crash(2)
	expect(m.offer(0, 'a', 1, nil), "fewer than two", true)
	if !errors.Is(m.nodes[1].ledger.Promote(m.now), ErrNoPostKey) {
		t.Error("a tablet was promoted")
	}
	m.start(2)
	m.run(time.Second)
	m.settle()
}

func TestReadFromAnyNumber(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.size = func(counter uint64) int { return []int{5, 7, 300, 64, 9, 20, 65}[counter%7] }
	p.publish(150)
	m.crash(0)
	m.start(0)
	p.publish(150)
	m.settle(p)
	l, stream := m.nodes[1].ledger, m.nodes[2].reader.got
	for _, seq := range m.random.Perm(305) {
		got, err := l.Read(Cursor{Seq: uint64(seq)}, 3, nil)
		must(t, err)
		if !slices.EqualFunc(got, stream[min(seq, 300):min(seq+3, 300)], func(a, b Update) bool { return a.Cursor == b.Cursor && bytes.Equal(a.Body, b.Body) }) {
			t.Fatalf("after %d: %v", seq, got)
		}
	}
	if _, err := l.Read(Cursor{Site: [16]byte{1}}, 1, nil); !errors.Is(err, ErrOtherSite) {
		t.Errorf("another site's cursor: %v", err)
	}
}

func TestALargeUpdateIsTakenInWithItsFirstPacket(t *testing.T) {
	m := running(t, triangle)
	start := m.now
	if outcome := m.offer(0, 'a', 1, make([]byte, 1000*testCapacity)); outcome.Waited > hop || m.now-start < time.Second {
		t.Errorf("after %v: %+v", m.now-start, outcome)
	}
}

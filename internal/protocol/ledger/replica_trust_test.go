package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

func TestOneWitnessByTwoWaysCountsOnce(t *testing.T) {
	m := running(t, triangle)
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 2 {
			return nil
		}
		return raw
	}
	// The stall makes the post ask further, so node 1's receipts can also come through node 2.
	m.after(3*time.Second, func() {
		l := m.nodes[1].ledger
		relayed := message.Relayed{Nonce: uint32(l.Epoch()), Witness: 1, Held: 1}
		m.nodes[0].ledger.Heard(m.now, 2, append(l.notary.Sign(l.me.SignSecret, relayed, nil), 1))
		relayed.Witness = 2
		m.nodes[0].ledger.Heard(m.now, 1, append(l.notary.Sign(l.me.SignSecret, relayed, nil), 1))
	})
	if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict != Unknown || m.status(1).Delivered != 0 {
		t.Fatalf("%+v\n%s", outcome, m)
	}
	m.tamper = nil
	if outcome := m.offer(0, 'a', 1, nil); outcome.Cursor.Seq != 1 {
		t.Fatalf("%+v", outcome)
	}
}

func TestForgedPacketsAreWithdrawn(t *testing.T) {
	m := running(t, twoCamps)
	m.tamper = func(from, _ int, n uint64, raw []byte) []byte {
		switch draw := m.random.IntN(200); {
		case from != 3:
		case draw < 10:
			raw[m.random.IntN(len(raw))] ^= 1 << m.random.IntN(8)
		case draw == 10:
			return m.nodes[from].ledger.Packet(n/2, nil)
		case draw == 11:
			return raw[:len(raw)/2]
		}
		return raw
	}
	p := m.publisher('a')
	p.publish(1000)
	m.settle(p)
	if m.status(5).Forged == 0 {
		t.Error("no forgery was met")
	}
}

func TestUnsignedJunkDoesNotBlockALoneUpdate(t *testing.T) {
	m := running(t, triangle)
	m.tamper = func(from, _ int, _ uint64, raw []byte) []byte {
		if from != 0 {
			return nil
		}
		return raw
	}
	m.nodes[2].ledger.Put(m.now, 0, []byte("junk"))
	if outcome := m.offer(0, 'a', 1, []byte("true")); outcome.Verdict != Accepted {
		t.Fatalf("%+v", outcome)
	}
}

func TestTabletCannotSignForThePost(t *testing.T) {
	m := running(t, triangle)
	liar, victim := m.nodes[1].ledger, m.nodes[2].ledger
	b := packet.NewPacker(testCapacity, liar.term.Term)
	b.Start(0, 0)
	b.Add(packet.Record{Counter: 1, Body: []byte("false")}, 0, false)
	revision := victim.Revision()
	victim.Put(m.now, 0, packet.NewDigest(liar.me.Site).Sign(b.Append(nil), liar.me.SignSecret))
	later := TermID{Count: 9, Nonce: 9}
	for _, fields := range []message.Fields{message.Mark{Term: liar.term.Term, Packets: 1}, message.Ballot{Term: later}, message.Opening{Term: later}} {
		victim.Heard(m.now, 1, liar.notary.Sign(liar.me.SignSecret, fields, nil))
	}
	m.run(time.Second)
	if s := m.status(2); s.Delivered+s.Held+s.Marked != 0 || victim.promise() != liar.term.Term || victim.Revision() == revision {
		t.Errorf("%+v", s)
	}
}

func TestRevocationSpreadsAndLasts(t *testing.T) {
	m := running(t, twoCamps)
	authority, _ := testSite(t, len(m.nodes))
	revocation := authority.Revoke(3)
	if m.nodes[5].ledger.Revoke(m.now, append([]byte{1}, revocation[2:]...)) == nil {
		t.Error("a false revocation was taken")
	}
	m.crash(1)
	must(t, m.nodes[5].ledger.Revoke(m.now, revocation))
	m.run(time.Second)
	m.start(1)
	m.run(time.Second)
	for id, n := range m.nodes {
		m.partition(id)
		m.powerLoss(id)
		m.start(id)
		if !n.ledger.keys.Revoked(3) || n.ledger.keys.Revoked(4) {
			t.Errorf("node %d has the wrong revocations", id)
		}
	}
	m.partition()
	m.crash(3)
	m.wipe(0)
	m.start(0)
	m.awaitState(0, StateAccepting) // without the revoked tablet's answer
}

func TestOnlyTheRosterBearsWitness(t *testing.T) {
	m := running(t, triangle)
	post, roster := m.nodes[0].ledger, m.nodes[0].identity.Roster
	post.SetRoster(m.now, roster[:2], nil)
	m.run(time.Second)
	if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict != Refused {
		t.Fatalf("%+v", outcome)
	}
	m.run(time.Minute)
	post.SetRoster(m.now, roster, nil)
	m.awaitState(0, StateAccepting)
}

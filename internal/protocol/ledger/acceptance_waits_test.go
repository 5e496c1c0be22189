package ledger

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
)

// Each test here holds back one write or one message, and checks that what must follow it waits.

// failSyncs makes a node's syncs of one value fail. With no name, it mends the disk.
func (m *mesh) failSyncs(id int, value string) {
	m.nodes[id].disk.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpSync && value != "" && strings.HasPrefix(name, value) {
			return syscall.EIO
		}
		return nil
	})
}

func TestPacketTravelsOnlyOnceThePostHasSyncedIt(t *testing.T) {
	m := running(t, triangle)
	m.run(time.Second)
	post := m.nodes[0].ledger
	post.Offer(m.now, Offer{Counter: 1, Done: ignoreOutcome})
	if post.Admit(m.now, 1, 100) != 1 || post.Missing(0) != 0 || post.Packet(0, nil) != nil {
		t.Fatal("a packet was on offer before its sync")
	}
	m.run(time.Second)
	if post.Missing(0) != 1 || post.Packet(0, nil) == nil {
		t.Fatal("a synced packet is not on offer")
	}
}

func TestMarkWaitsForTheHighWaterRecord(t *testing.T) {
	m := running(t, triangle)
	m.failSyncs(0, "ledger")
	if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict != Unknown || m.status(1).Synced != 1 || m.status(1).Marked != 0 {
		t.Fatalf("%+v\n%s", outcome, m)
	}
	m.failSyncs(0, "")
	if outcome := m.offer(0, 'a', 1, nil); outcome.Cursor.Seq != 1 {
		t.Fatalf("%+v", outcome)
	}
}

func TestAcceptanceWaitsForTwoSyncedMarks(t *testing.T) {
	m := running(t, triangle)
	m.failSyncs(2, "ledger")
	if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict != Unknown || m.status(2).Marked != 1 {
		t.Fatalf("%+v\n%s", outcome, m)
	}
}

func TestAnswerWaitsForThePromiseAndReceiptForTheTerm(t *testing.T) {
	for value, stuck := range map[string]State{"ledger": StateRecovering, "facts": StateRefusing} {
		m := newMesh(t, 1, triangle)
		m.failSyncs(2, value)
		m.startAll()
		m.run(time.Minute)
		m.expectState(0, stuck)
		m.failSyncs(2, "")
		m.awaitState(0, StateAccepting)
	}
}

func TestPromiseEndsReceiptsForTheOldTermEvenAfterPowerLoss(t *testing.T) {
	m := running(t, triangle)
	m.unheard = func(to int, kind message.Kind) bool { return to == 0 && kind == message.KindBallot }
	post := m.nodes[0].ledger
	ballot := message.Ballot{Term: TermID{Count: tenureLength + 1, Nonce: 1}, Holder: 7}
	_, others := testSite(t, 8)
	spare := others[7].AsSpare(others[0])
	m.nodes[2].ledger.Heard(m.now, 1, post.notary.Sign(spare.SignSecret, ballot, spare.Post.Appointment))
	for range 2 {
		if outcome := m.offer(0, 'a', 1, nil); outcome.Verdict != Unknown || m.status(0).Marked != 0 {
			t.Fatalf("%+v\n%s", outcome, m)
		}
		m.powerLoss(1, 2)
		m.startAll()
	}
}

func TestSignedPacketOfAnEarlierTermCannotTakeALaterOnesPlace(t *testing.T) {
	m := running(t, triangle)
	post, tablet := m.nodes[0].identity, m.nodes[1].ledger
	b := packet.NewPacker(testCapacity, tablet.term.Term)
	b.Start(0, 0)
	b.Add(packet.Record{Counter: 1, Body: []byte("left behind")}, 0, false)
	stranded := packet.NewDigest(post.Site).Sign(b.Append(nil), post.SignSecret)
	m.crash(0)
	m.start(0)
	m.awaitState(0, StateAccepting)
	tablet.Put(m.now, 0, stranded)
	p := m.publisher('a')
	p.publish(1)
	m.settle(p)
}

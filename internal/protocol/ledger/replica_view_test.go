package ledger

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// A tablet that followed a void term has its opening before its revocation.
func TestProofsInAnyOrderStrandNothing(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.acceptApart()
	m.publisher('b').publish(50)
	m.run(3 * time.Second)
	m.revokeAt(0, 5)
	m.nodes[4].ledger.Adopt(m.now, m.nodes[0].ledger.View().Facts()...)
	l := m.nodes[1].ledger
	before := l.Delivered()
	l.Adopt(m.now, m.nodes[4].ledger.View().Proofs()...)
	if survey := l.View().Survey(); l.Delivered() != before || survey != (Survey{Held: l.log.End()}) {
		t.Errorf("of %d updates it delivers %d, and has %+v", before, l.Delivered(), survey)
	}
}

func TestThePostsDiskSaysWhatABranchStillOwesAfterItsHoldersLeave(t *testing.T) {
	m, west := campsWithSpare(t)
	m.partition(3, 4, 5)
	west.publish(300)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	owed := func() uint64 {
		return m.owed(5)
	}
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.partition()
	m.run(5 * time.Second)
	if stranded := m.nodes[1].ledger.View().Stranded(); stranded != 300 {
		t.Errorf("a holder counts %d stranded updates", stranded)
	}
	m.partition(3, 4, 5)
	m.powerLoss(5)
	m.start(5)
	m.run(time.Minute)
	if owed() < 300 {
		t.Errorf("the post is owed %d packets", owed())
	}
	m.unheard = nil
	m.partition()
	m.await("recovery", time.Minute, func() bool { return m.nodes[1].ledger.View().Stranded() == 0 && owed() == 0 })
	m.run(time.Minute)
	if owed() > 0 {
		t.Errorf("after the rescue, the post is owed %d packets", owed())
	}
}

// Each side's post adds to the label what it knows, such as a report's call sign.
func TestAnUpdateThatBothSidesTookIsNotStrandedWhateverThePostsAdded(t *testing.T) {
	m, _ := campsWithSpare(t)
	m.partition(3, 4, 5)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	take := func(post int, publisher byte, label packet.Label) {
		var outcome Outcome
		m.nodes[post].ledger.Offer(m.now, Offer{Publisher: PublisherID{publisher}, Counter: 1, Label: label, Body: []byte("SOS"), Done: func(_ time.Duration, o Outcome) { outcome = o }})
		m.nodes[post].step()
		m.await("acceptance", time.Minute, func() bool { return outcome.Verdict == Accepted && outcome.Cursor.Seq > 0 })
	}
	take(0, 'r', packet.Label{Sender: "Boat 4", CallSign: "Heron"})
	take(5, 'r', packet.Label{Sender: "Boat 4"})
	take(0, 's', packet.Label{Subject: "west"})
	take(5, 's', packet.Label{Subject: "east"})
	m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindParcel }
	m.partition()
	m.run(5 * time.Second)
	view := m.nodes[1].ledger.View()
	if all := slices.Collect(view.StrandedUpdates); view.Stranded() != 1 || len(all) != 1 || all[0].Label.Subject != "west" {
		t.Errorf("a holder counts %d stranded updates: %+v", view.Stranded(), all)
	}
}

package ledger

import (
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/message"
)

func TestATermOpensPastAHoleAndUpdatesKeepTheirNumbers(t *testing.T) {
	for _, fault := range []string{"a bad bit", "an emptied disk"} {
		t.Run(fault, func(t *testing.T) {
			m, p := shortOfRoom(t, triangle, 2)
			p.publish(5000)
			m.run(5 * time.Second)
			gaps := []string{"1-3072 lost"}
			if fault == "a bad bit" {
				m.nodes[0].flip(100)
				m.crash(0)
				gaps = []string{"101-101 lost"}
			} else {
				m.wipe(0)
				m.nodes[0].useSmallSegments()
			}
			m.start(0)
			p.publish(100)
			if p.accepted[5001].Seq != 5001 || m.told[message.KindClaim] > 0 {
				t.Fatalf("the next update is %v", p.accepted[5001])
			}
			p.expectGaps(0, 0, gaps...)
			p.expectGaps(1, 3500)
		})
	}
}

func TestAPostWithAnUnreadHoleGoesOnAndGuessesNoKey(t *testing.T) {
	s := newStory(t, twoCamps)
	s.publishAt(0, 100)
	first := s.insist(0, keyNumber(77), 1, "order")
	s.publishAt(0, 100)
	s.insist(0, keyNumber(78), 1, "reading")
	s.run(3 * time.Second)
	s.crash(0, 5)
	must(t, s.nodes[0].disk.Remove("index.state"))
	s.rot(100, 0, 1, 2, 3, 4)
	s.awaitState(0, StateAccepting)
	if o := s.send(0, keyNumber(77), 1, "order"); o.Verdict != Unknown || !s.nodes[0].ledger.KeysWait() {
		t.Fatalf("a key that is in the hole gets %+v", o)
	}
	if o := s.insist(0, keyNumber(78), 2, "next reading"); o.Cursor.Seq != 203 {
		t.Fatalf("a running publisher gets %+v", o)
	}
	s.start(5)
	s.await("the hole to be filled", time.Minute, func() bool { return !s.nodes[0].ledger.KeysWait() })
	if o := s.insist(0, keyNumber(77), 1, "order"); o.Verdict != Accepted || o.Cursor.Seq != first.Cursor.Seq {
		t.Errorf("the key had %+v, and now gets %+v", first, o)
	}
	s.end()
}

func TestAPostWhoseIndexCoversANewHoleGoesOnAndRepeatsNothing(t *testing.T) {
	s := newStory(t, twoCamps)
	s.publishAt(0, 100)
	s.insist(0, keyNumber(77), 1, "order")
	s.publishAt(0, 100)
	s.run(3 * time.Second)
	s.crash(5)
	s.rot(100, 0, 1, 2, 3, 4)
	s.awaitState(0, StateAccepting)
	if o := s.send(0, keyNumber(77), 1, "order"); o.Verdict != Unknown || !o.Untaken {
		t.Errorf("the retry gets %+v", o)
	}
	if o := s.insist(0, keyNumber(78), 1, "new"); o.Verdict != Accepted {
		t.Errorf("a new key gets %+v", o)
	}
	s.end()
}

// The hole changes no number, and the post knows the keys that lay in it.
func TestAnOldHoleHoldsUpNoPostAndIsMendedWhenItsHolderReturns(t *testing.T) {
	s := newStory(t, twoCamps)
	s.publishAt(0, 200)
	s.run(3 * time.Second)
	s.crash(5)
	s.rot(100, 0, 1, 2, 3, 4)
	s.awaitSureTerm(0)
	if !s.publishOneAt(0) || s.status(0).Accepted != 201 {
		t.Fatalf("the next number is not 201\n%s", s.mesh)
	}
	s.start(5)
	s.await("the packet", time.Minute, func() bool { return s.nodes[0].ledger.log.Has(100) })
	s.end()
}

func TestAPostSaysWhomItWaitsFor(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}, {4, 5}})
	m.publisher('a').publish(10)
	m.crash(0, 3, 4)
	m.start(0)
	m.run(time.Second)
	if s := m.status(0); len(s.Unanswered) != 3 || len(s.Awaited) != 2 || s.Awaited[0].ID+s.Awaited[1].ID != 3+4 {
		t.Fatalf("%+v", s)
	}
}

// The first waits alone, or has opened a term on an island of its own, when the operator turns to the second.
func TestTheLaterOfTwoPromotionsStands(t *testing.T) {
	for seed := range uint64(12) { // either may draw the higher nonce
		m := newMesh(t, seed, twoCamps)
		m.wallClock = m.trueClock
		m.startAll()
		m.makeSpare(5)
		m.awaitState(0, StateAccepting)
		m.crash(0)
		m.partition([][]int{{0}, {0, 1}, {0, 1, 2}}[seed%3]...)
		m.start(0)
		m.promote(0)
		m.run(time.Second)
		m.promote(5)
		m.run([]time.Duration{time.Second, 20 * time.Second}[seed%2])
		m.partition()
		m.run(20 * time.Second)
		m.expectState(5, StateAccepting)
		m.expectState(0, StateFenced)
	}
}

func TestAPromotionEndsTheWaitForLastNeighbours(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	m.publisher('a').publish(10)
	m.crash(0, 3, 4)
	m.start(0)
	m.promote(0)
	m.run(promotedQuiet + time.Second)
	m.expectState(0, StateAccepting)
}

func TestANewSiteStaysNewUntilItsFirstOpeningIsSaved(t *testing.T) {
	for cut := time.Duration(0); cut < 200*time.Millisecond; cut += syncTime {
		m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}})
		m.startAll()
		m.run(cut)
		m.powerLoss(0, 3)
		m.start(0)
		m.awaitState(0, StateAccepting) // without node 3, and with no promotion
	}
}

// Tablets 1 and 2 know nothing of the site's first term, and are the first to be linked.
func TestAPostRolledBackToBeforeItsFirstTermWaitsForLateAnswers(t *testing.T) {
	m := newMesh(t, 1, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	m.start(0, 3, 4)
	m.publisher('a').publish(10)
	m.wipe(0)
	must(t, election.Found(m.nodes[0].disk))
	m.partition(3, 4)
	m.start(0, 1, 2)
	m.run(time.Second)
	m.partition()
	m.awaitState(0, StateAccepting)
	if before := m.nodes[0].ledger.term.Before; before != 10 {
		t.Fatalf("the term opened after %d updates", before)
	}
}

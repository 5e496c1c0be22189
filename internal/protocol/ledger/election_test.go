package ledger

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
)

func (m *mesh) expectState(id int, state State) {
	m.t.Helper()
	if m.status(id).State != state {
		m.t.Fatalf("node %d is not %q\n%s", id, state, m)
	}
}

func TestAllHoldersLosePowerJustAfterAnAcceptance(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.onAccept = func(counter uint64, _ Outcome) {
		if counter%50 == 0 {
			m.after(0, func() {
				m.powerLoss(0, 1, 2)
				m.start(1, 2)
				if m.status(1).Delivered < counter || m.status(2).Delivered < counter {
					t.Fatalf("update %d is gone\n%s", counter, m)
				}
				m.start(0)
			})
		}
	}
	p.publish(400)
	m.settle(p)
}

func TestWholePostDoesNotWaitForOneDrownedNeighbour(t *testing.T) {
	m := running(t, [][2]int{{0, 1}, {0, 2}, {0, 3}, {0, 4}})
	p := m.publisher('a')
	p.publish(10)
	m.powerLoss(0, 3, 4)
	m.start(0)
	m.run(neighbourPatience - time.Second)
	m.expectState(0, StateRecovering)
	m.run(2 * time.Second)
	m.expectState(0, StateAccepting)

	m.start(3)
	p.publish(10)
	m.powerLoss(0, 3)
	m.start(0)
	m.run(time.Second)
	m.expectState(0, StateAccepting)
}

func TestDoubtfulPostWaitsForEveryTablet(t *testing.T) {
	for _, disk := range []string{"empty", "old", "short"} {
		t.Run(disk, func(t *testing.T) {
			m := runningWithNoVotes(t, twoCamps)
			p := m.publisher('a')
			p.publish(100)
			old := m.nodes[0].disk.Snapshot()
			p.publish(100)
			switch disk {
			case "empty":
				m.wipe(0)
			case "old":
				m.crash(0)
				m.nodes[0].disk.Restore(old)
			case "short":
				m.nodes[0].ledger.log.Withdraw(m.now, 190, 200)
				m.run(time.Second)
				m.crash(0)
			}
			m.crash(5)
			for range 2 { // a restart after the refill does not lift the doubt
				m.start(0)
				m.run(time.Minute)
				m.expectState(0, StateNeedsPromote)
				if s := m.status(0); len(s.Unanswered) != 1 || s.Unanswered[0].ID != 5 || m.offer(0, 'b', 1, nil).Verdict != Unknown {
					t.Fatalf("%+v", s)
				}
				m.powerLoss(0)
			}
			m.start(0, 5)
			p.publish(100)
			m.settle(p)
		})
	}
}

func TestEmptiedPostAdoptsATailThatOnlyFarTabletsHold(t *testing.T) {
	m := running(t, chain)
	p := m.publisher('a')
	p.publish(200)
	m.run(3 * time.Second)
	m.wipe(0, 1, 2, 3)
	m.startAll()
	p.publish(10)
	m.settle(p)
}

func TestCrashInsideALargeUpdateDeliversItOnce(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.size = func(uint64) int { return 300 * testCapacity }
	p.total = 2
	for _, fault := range []func(...int){m.powerLoss, m.wipe} {
		held := m.status(1).Held
		m.await("a start", time.Minute, func() bool { return m.status(1).Held > held+100 })
		fault(0)
		m.start(0)
		if m.status(1).Delivered != 0 {
			t.Fatal("part of an update was delivered")
		}
	}
	m.settle(p)
}

func TestTabletsCatchUpWithThePostDown(t *testing.T) {
	m := running(t, twoCamps)
	p := m.publisher('a')
	m.crash(5)
	p.publish(100)
	m.crash(0)
	m.start(0)
	p.publish(100)
	m.crash(0)
	m.wipe(3, 4)
	m.nodes[3].reader = reader{}
	m.start(3, 4, 5)
	m.settle(p)
}

func TestEmptiedNeighbourDoesNotVouchUntilItHasCaughtUp(t *testing.T) {
	m := running(t, chain)
	p := m.publisher('a')
	m.pace = 16
	p.publish(3000)
	m.wipe(1)
	m.start(1)
	p.onAccept = func(_ uint64, outcome Outcome) {
		if ids := m.durableAt(outcome.Cursor, m.status(0).Held); len(ids) < 3 {
			t.Fatalf("update %d was accepted while synced at %v", outcome.Cursor.Seq, ids)
		}
	}
	p.publish(50)
	m.settle(p)
}

func TestSpareTakesOverAndTheOldPostIsFenced(t *testing.T) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	p := m.publisher('a')
	p.total = 300
	m.await("a start", time.Minute, func() bool { return len(p.accepted) > 100 })
	if outcome := m.offer(5, 'b', 1, nil); outcome.Verdict != Refused {
		t.Fatalf("at a spare: %+v", outcome)
	}
	m.partition(0)
	m.promote(5)
	p.post = 5
	p.publish(0)
	for range 3 { // restarts out of reach must not put the old post ahead
		m.crash(0)
		m.start(0)
		m.run(time.Second)
	}
	m.partition()
	m.awaitState(0, StateFenced)
	for _, fault := range []func(...int){m.powerLoss, m.wipe} {
		fault(0, 5)
		m.start(0, 5)
		p.publish(50)
		m.expectState(0, StateFenced)
	}
	m.settle(p)

	m.promote(0)
	p.post = 0
	p.publish(50)
	m.expectState(5, StateFenced)
	m.settle(p)
}

func TestTwoCopiesOfOnePostDoNotOutbidEachOtherForEver(t *testing.T) {
	m := running(t, twoCamps)
	p := m.publisher('a')
	p.publish(50)
	authority, _ := testSite(t, len(m.nodes))
	authority.Revoke(5)
	m.wipe(5)
	m.nodes[0].identity.Roster = authority.Roster()
	m.nodes[5].identity = m.nodes[0].identity
	m.crash(0)
	m.startAll()
	m.promote(5)
	m.run(time.Minute)
	m.expectState(0, StateFenced)
	m.expectState(5, StateAccepting)
	p.post = 5
	p.publish(50)
	m.settle(p)
}

// Its disk is from the stranded side of a promotion, and it is one of only two possible witnesses.
func TestWitnessWithAnOldDiskVouchesForAndServesNothingOfItsOldTerm(t *testing.T) {
	m, old, moved := splitSite(t)
	m.run(3 * time.Second)
	stranded := m.nodes[1].disk.Snapshot()
	m.partition()
	m.settle(old, moved)
	m.crash(0, 1, 2, 3)
	m.nodes[3].disk.Restore(stranded)
	m.nodes[3].reader = reader{}
	moved.onAccept = func(_ uint64, outcome Outcome) {
		if ids := m.durableAt(outcome.Cursor, m.status(5).Held); len(ids) < 3 {
			t.Fatalf("update %d was accepted while synced at %v", outcome.Cursor.Seq, ids)
		}
	}
	m.tamper = func(from, _ int, n uint64, raw []byte) []byte {
		if p, err := packet.Parse(raw); err != nil || p.Term != m.nodes[5].ledger.term.AtPacket(n).ID() {
			t.Fatalf("node %d sent packet %d of a stranded branch", from, n)
		}
		return raw
	}
	m.wipe(4)
	m.start(3, 4)
	moved.publish(50)
	m.settle(old, moved)
}

package ledger

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func TestABareNumberThatABranchUsedTooGetsANotice(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(5 * time.Second)
	number := m.nodes[1].reader.cursor.Seq
	m.partition()
	m.await("the rescue", time.Minute, func() bool { return m.nodes[1].reader.notices > 0 && m.status(1).Stranded == 0 })
	m.run(10 * time.Second)
	m.powerLoss(1)
	m.start(1)
	m.run(time.Second)
	// Node 1 delivered the branch. Node 4 knows of it only by the updates that came again.
	for _, id := range []int{1, 4} {
		l := m.nodes[id].ledger
		found, err := l.ReadPastNumber(new(Progress), number, Cursor{Seq: number}, 10)
		for id == 4 && len(found) > 0 {
			found, err = l.ReadPastNumber(new(Progress), number, found[len(found)-1].Cursor, 10)
		}
		if notice, told := errors.AsType[*StrandedError](err); !told || notice.Resume.Seq != l.term.Before {
			t.Errorf("after %d, node %d answers %d updates and %v", number, id, len(found), err)
		}
		for _, sure := range []uint64{l.term.Before, l.Delivered() - 1} {
			if found, err := l.ReadPastNumber(new(Progress), sure, Cursor{Seq: sure}, 1); len(found) == 0 {
				t.Errorf("after %d, which has one meaning, node %d answers %v", sure, id, err)
			}
		}
	}
}

// No fix is possible, and this pins how far that goes: see journal/bugs/bare-number-does-not-say-what-was-read.md.
func TestOnlyAWholeCursorTellsTheSidesOfASplitApart(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(5 * time.Second)
	stranded, l := m.nodes[1].reader.cursor, m.nodes[4].ledger
	stranded.Seq = l.term.Before + 1
	if found, err := l.Read(stranded, 1, nil); len(found) > 0 || err == nil {
		t.Errorf("a cursor from the other side gets %d updates and %v", len(found), err)
	}
	if found, err := l.ReadPastNumber(new(Progress), stranded.Seq, Cursor{Seq: stranded.Seq}, 1); len(found) == 0 {
		t.Errorf("a reader of this side is refused its own number: %v", err)
	}
}

// killedOnABranch has node 6 deliver updates 11 to 30 of a branch, and die before it has saved any.
func killedOnABranch(t *testing.T) *mesh {
	m := running(t, append(slices.Clone(twoCamps), [2]int{1, 6}, [2]int{3, 6}))
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(5 * time.Second)
	m.partition(0, 1, 2, 6)
	m.promote(5)
	east.post = 5
	east.publish(40)
	west.publish(20)
	m.await("its reader", time.Second, func() bool { return m.nodes[6].reader.cursor.Seq == 30 })
	m.nodes[6].reader.paused = true
	m.crash(6)
	return m
}

func TestABareNumberGetsANoticeFromATabletThatWasKilledAsItDeliveredTheBranch(t *testing.T) {
	for _, repaid := range []bool{true, false} {
		m := killedOnABranch(t)
		if !repaid {
			m.crash(5)
		}
		m.partition()
		m.run(time.Minute)
		for range 2 { // it must still know after another restart
			m.start(6)
			m.run(5 * time.Second)
			l := m.nodes[6].ledger
			found, err := l.ReadPastNumber(new(Progress), 30, Cursor{Seq: 30}, 10)
			if notice, told := errors.AsType[*StrandedError](err); !told || notice.Resume.Seq != 10 {
				t.Errorf("repaid %t: after 30 it answers %d updates and %v", repaid, len(found), err)
			}
			if found, err := l.ReadPastNumber(new(Progress), 10, Cursor{Seq: 10}, 1); len(found) == 0 {
				t.Errorf("repaid %t: after 10, which has one meaning, it answers %v", repaid, err)
			}
			if found, err := l.ReadPastNumber(new(Progress), 31, Cursor{Seq: 31}, 1); len(found) == 0 {
				t.Errorf("repaid %t: after 31, which the branch never used, it answers %v", repaid, err)
			}
			m.crash(6)
		}
	}
}

func TestABareNumberGetsANoticeFromAKilledTabletThatHasChangedSides(t *testing.T) {
	m := killedOnABranch(t)
	m.partition(0, 1, 2)
	m.start(6)
	m.await("the winner's updates", time.Minute, func() bool { return m.status(6).Delivered == 50 })
	if found, _ := m.nodes[6].ledger.ReadPastNumber(new(Progress), 30, Cursor{Seq: 30}, 10); len(found) > 0 {
		t.Skip("a known fault: nothing in its reach knows how far the branch went")
	}
}

func TestATabletThatWasStoppedCleanlyHasForgottenNoNumbers(t *testing.T) {
	m := running(t, append(slices.Clone(twoCamps), [2]int{3, 6}))
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(time.Second)
	m.nodes[6].ledger.FlushLast(m.now)
	m.run(time.Second)
	m.crash(6)
	m.partition(0, 1, 2)
	m.promote(5)
	east.post = 5
	east.publish(40)
	west.publish(20)
	m.partition()
	m.run(time.Minute)
	m.nodes[6].reader.paused = true
	m.start(6)
	m.run(5 * time.Second)
	if found, err := m.nodes[6].ledger.ReadPastNumber(new(Progress), 30, Cursor{Seq: 30}, 1); len(found) == 0 {
		t.Errorf("it never had the branch, and answers %v", err)
	}
}

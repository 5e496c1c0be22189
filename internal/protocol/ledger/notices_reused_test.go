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

// This pins how far a bare number can be judged: see journal/bugs/bare-number-does-not-say-what-was-read.md.
func TestOnlyAWholeCursorTellsTheSidesOfASplitApart(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(5 * time.Second)
	stranded, l := m.nodes[1].reader.cursor, m.nodes[4].ledger
	stranded.Seq = l.term.Before + 1
	if found, err := l.Read(stranded, 1, nil); len(found) > 0 || err == nil {
		t.Errorf("a cursor from the other side gets %d updates and %v", len(found), err)
	}
	_, err := l.ReadPastNumber(new(Progress), stranded.Seq, Cursor{Seq: stranded.Seq}, 1)
	if notice, _ := errors.AsType[*StrandedError](err); notice == nil || !notice.Unsure || notice.Resume.Seq != l.term.Before {
		t.Errorf("a number that no reader has had from this node gets %v", err)
	}
	l.MayTell(m.now, m.nodes[4].reader.cursor, func() {})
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

func TestATabletThatWasOffSendsBackOnlyTheNumbersThatABranchUsed(t *testing.T) {
	m := running(t, append(slices.Clone(twoCamps), [2]int{3, 6}))
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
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
	m.expectSentBack(30, 10, false, 6)
	for _, unused := range []uint64{10, 31, 50000} {
		m.expectServed(unused, 6)
	}
}

// expectSentBack checks the first answer to a bare number at some nodes.
func (m *mesh) expectSentBack(number, resume uint64, void bool, ids ...int) {
	m.t.Helper()
	for _, id := range ids {
		found, err := m.nodes[id].ledger.ReadPastNumber(new(Progress), number, Cursor{Seq: number}, 10)
		if notice, told := errors.AsType[*StrandedError](err); !told || notice.Resume.Seq != resume || notice.Void != void {
			m.t.Errorf("after %d, node %d answers %d updates and %#v", number, id, len(found), err)
		}
	}
}

// expectServed checks that a bare number gets no notice at some nodes.
func (m *mesh) expectServed(number uint64, ids ...int) {
	m.t.Helper()
	for _, id := range ids {
		if _, err := m.nodes[id].ledger.ReadPastNumber(new(Progress), number, Cursor{Seq: number}, 1); err != nil {
			m.t.Errorf("after %d, node %d answers %v", number, id, err)
		}
	}
}

// strandEleven has the old post accept update 11 in a split, and node 5 promoted. Node 6 hangs on the winning side, and is off.
func strandEleven(t *testing.T) (m *mesh, west, east *publisher) {
	m = running(t, append(slices.Clone(twoCamps), [2]int{3, 6}))
	m.makeSpare(5)
	west, east = m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(5 * time.Second)
	m.crash(6)
	m.partition(0, 1, 2)
	m.offer(0, 'a', 11, west.body(11))
	m.run(5 * time.Second)
	m.promote(5)
	east.post = 5
	return m, west, east
}

func TestABareNumberGetsANoticeThoughAllOfTheBranchWasRetried(t *testing.T) {
	m, west, east := strandEleven(t)
	east.publish(5)
	m.offer(5, 'a', 11, west.body(11))
	m.run(5 * time.Second)
	l, progress := m.nodes[4].ledger, new(Progress)
	l.MayTell(m.now, m.nodes[4].reader.cursor, func() {}) // or it would be told at once
	early, _ := l.ReadPastNumber(progress, 11, Cursor{Seq: 11}, 10)
	m.partition()
	m.run(2 * time.Minute)
	if _, err := l.ReadPastNumber(progress, 11, early[len(early)-1].Cursor, 10); err == nil {
		t.Error("a reader that came before word of the branch, and has stayed, is not told")
	}
	m.powerLoss(3)
	m.start(3, 6)
	m.run(10 * time.Second)
	m.expectSentBack(11, 10, false, 0, 1, 2, 3, 4, 5, 6)
	m.expectServed(10, 0, 1, 2, 3, 4, 5, 6)
	m.expectServed(12, 0, 1, 2, 3, 4, 5, 6)
}

func TestABareNumberGetsANoticeWhileNoPostRecoversTheBranch(t *testing.T) {
	m, _, east := strandEleven(t)
	east.publish(5)
	m.run(5 * time.Second)
	m.crash(5)
	m.partition()
	m.run(time.Minute)
	m.start(6)
	m.run(10 * time.Second)
	m.expectSentBack(11, 10, false, 3, 4, 6)
	m.expectServed(12, 3, 4, 6)
}

func TestABareNumberGetsANoticeOfAVoidBranch(t *testing.T) {
	for _, dismissed := range []bool{false, true} {
		m, west := campsWithSpare(t)
		shared := m.status(0).Delivered
		m.acceptApart()
		m.revokeAt(0, 5)
		m.crash(5)
		west.publish(120)
		m.crash(2)
		m.partition()
		m.run(30 * time.Second)
		if dismissed {
			must(t, m.rule(0, 5, false))
			m.run(30 * time.Second)
		}
		m.crash(3)
		m.crash(4)
		m.powerLoss(1)
		m.start(1, 2)
		m.run(30 * time.Second)
		for _, number := range []uint64{shared + 1, shared + 100} {
			m.expectSentBack(number, shared, true, 0, 1, 2)
		}
		m.expectServed(shared, 0, 1, 2)
		m.expectServed(shared+101, 0, 1, 2)
	}
}

func TestAReaderThatPollsByNumberRestsAtTheEndOfABranchThatHasComeBack(t *testing.T) {
	m, _, east := strandEleven(t)
	m.partition()
	m.run(time.Minute)
	if got := m.status(4).Delivered; got != 11 {
		t.Fatalf("the stream has %d updates", got)
	}
	m.expectServed(11, 3, 4, 5)
	east.publish(1)
	m.run(5 * time.Second)
	m.expectServed(12, 3, 4, 5)
}

func TestABareNumberGetsANoticeThoughTheLastOfTheBranchIsOutOfReach(t *testing.T) {
	m := running(t, append(slices.Clone(twoCamps), [2]int{1, 6}, [2]int{3, 6}))
	m.makeSpare(5)
	west, east := m.publisher('a'), m.publisher('b')
	west.publish(10)
	m.run(5 * time.Second)
	m.partition(0, 1, 2)
	m.promote(5)
	east.post = 5
	east.publish(20)
	m.run(5 * time.Second)
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 6 {
			return nil
		}
		return raw
	}
	east.publish(1)
	m.run(time.Second)
	m.crash(3, 4, 5)
	m.tamper = nil
	m.revokeAt(0, 5)
	west.publish(40)
	m.partition()
	m.run(time.Minute)
	m.expectSentBack(30, 10, true, 0, 1, 2, 6)
}

func TestAMemberCannotStretchABranchOverNumbersThatItNeverUsed(t *testing.T) {
	m, _, east := strandEleven(t)
	east.publish(5)
	m.run(5 * time.Second)
	m.crash(5)
	m.partition()
	m.run(time.Minute)
	m.expectServed(12, 3, 4)
	m.nodes[3].ledger.state.Ends[0].Updates = 1000
	m.start(6)
	m.run(10 * time.Second)
	_, err := m.nodes[6].ledger.ReadPastNumber(new(Progress), 12, Cursor{Seq: 12}, 1)
	if notice, told := errors.AsType[*StrandedError](err); told {
		t.Fatalf("on a neighbour's word, a reader is sent back from 12 to %d", notice.Resume.Seq)
	}
	must(t, err)
}

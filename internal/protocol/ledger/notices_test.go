package ledger

import (
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
)

func TestReaderThatWasToldOfABranchIsNotGivenItAgainAfterAPowerCut(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(5 * time.Second)
	n := m.nodes[1]
	n.busyTill = m.now + time.Second // the news comes long before the disk can keep it
	m.partition()
	for end := m.now + time.Minute; n.reader.notices == 0; m.run(0) {
		if m.now = m.events[0].at; m.now > end {
			t.Fatalf("no notice\n%s", m)
		}
	}
	resume, term := n.reader.cursor, n.ledger.term.ID()
	m.powerLoss(1)
	m.partition(1)
	m.start(1)
	m.run(time.Second)
	for _, u := range n.reader.got[resume.Seq:] {
		if u.Cursor.Term != term {
			t.Fatalf("sent back to update %d, the reader got %d of the stranded branch again", resume.Seq, u.Cursor.Seq)
		}
	}
}

func TestReaderThatWasToldOfABranchIsNotGivenItAgainByAReadOnlyCard(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(5 * time.Second)
	n := m.nodes[1]
	n.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return nil
		}
		return syscall.EROFS
	})
	m.partition()
	m.await("a notice", time.Minute, func() bool { return n.reader.notices > 0 })
	m.crash(1)
	m.partition(1)
	m.start(1)
	m.run(2 * time.Second)
	m.partition()
	if m.run(time.Minute); n.reader.notices != 1 || n.reader.cursor.Seq != m.status(1).Delivered {
		t.Fatalf("the reader had %d notices\n%s", n.reader.notices, m)
	}
}

func TestReaderThatWasToldOfABranchIsNotGivenItAgainByAnOldDisk(t *testing.T) {
	s := strandCamp(t, 100)
	n := s.nodes[1]
	n.reader.paused = false
	s.await("the branch", time.Second, func() bool { return len(n.reader.got) == 100 })
	old := n.disk.Snapshot()
	s.crash(5) // so the new term has no updates
	s.partition()
	s.await("a notice", time.Minute, func() bool { return n.reader.notices > 0 })
	s.crash(1)
	n.disk.Restore(old)
	s.partition(1)
	s.start(1)
	if s.run(time.Minute); len(n.reader.got) > 0 {
		t.Fatalf("the reader got %d stranded updates again", len(n.reader.got))
	}
	s.end()
	if s.run(time.Second); n.reader.notices != 1 || len(n.reader.got) != 101 {
		t.Fatalf("the reader had %d notices\n%s", n.reader.notices, s.mesh)
	}
}

// A reader that has saved the notice's cursor may go on at any node, even at one that is still on the branch.
func TestANoticeNamesTheLastSharedUpdateUnderTheNewestTerm(t *testing.T) {
	m, _, _ := splitSite(t)
	m.run(time.Second)
	n, onBranch := m.nodes[1], m.nodes[2]
	n.reader.paused = true
	m.partition(2)
	var notice *StrandedError
	m.await("a notice", time.Second, func() (told bool) {
		_, err := n.ledger.Read(n.reader.cursor, 1, nil)
		notice, told = errors.AsType[*StrandedError](err)
		return told
	})
	if want := (Cursor{Site: n.identity.Site, Term: n.ledger.term.Term, Seq: n.ledger.term.Before}); notice.Resume != want || notice.Void {
		t.Fatalf("the notice is %+v, and the stream left the branch at %v", notice, want)
	}
	m.run(time.Minute)
	_, err := n.ledger.Read(n.reader.cursor, 1, nil)
	if notice, _ = errors.AsType[*StrandedError](err); onBranch.ledger.Delivered() <= notice.Resume.Seq {
		t.Fatalf("node 2 has no branch\n%s", m)
	}
	if got, err := onBranch.ledger.Read(notice.Resume, 1, nil); len(got) > 0 || err != nil {
		t.Fatalf("a node on the branch answers %v, %v", got, err)
	}
}

func TestANoticeTellsAThiefsTermFromAnHonestOneThatBuiltOnIt(t *testing.T) {
	s := newStory(t, append(slices.Clone(twoCamps), [2]int{5, 6}, [2]int{4, 6}, [2]int{3, 6}), 5, 6)
	s.publishAt(0, 10)
	s.run(time.Second)
	s.partition(0, 1, 2)
	for _, spare := range []int{5, 6} {
		s.takeOver(spare)
		s.publishAt(spare, 10)
		s.run(time.Second)
		s.crash(spare)
	}
	told := s.nodes[3].ledger
	thiefs, crews := told.cursorAt(20), told.cursorAt(30)
	if told.Delivered() != 30 || thiefs.Term == crews.Term {
		t.Fatalf("the crew's spare has not built on the thief's term\n%s", s.mesh)
	}
	s.revokeAt(0, 5)
	s.partition()
	s.run(time.Minute)
	for cursor, honest := range map[Cursor]bool{thiefs: false, crews: true} {
		_, err := told.Read(cursor, 1, nil)
		if notice, ok := errors.AsType[*StrandedError](err); !ok || !notice.Void || notice.Honest != honest {
			t.Errorf("at update %d the notice is %#v\n%s", cursor.Seq, err, s.mesh)
		}
	}
}

func TestANoticeSaysWhetherItsCursorsUpdateIsWithheld(t *testing.T) {
	longtest.Only(t)
	const all = 1010
	// An unsure revocation leaves in doubt, and not void, a term that the post has begun to recover.
	for _, recoveredTo := range []uint64{0, 11, all} {
		s := newStory(t, twoCamps, 5)
		s.publishAt(0, 10)
		s.run(time.Second)
		s.partition(0, 1, 2)
		s.restart(0)
		s.awaitState(0, StateAccepting)
		for range (all - 10) / 50 {
			s.publishAt(0, 50)
		}
		s.await("the branch", time.Minute, func() bool { return s.status(1).Delivered == all })
		last := s.nodes[1].ledger.cursorAt(all)
		s.crash(0)
		s.takeOver(5)
		post := s.nodes[5].ledger
		authority, _ := testSite(t, len(s.nodes))
		revocation := post.Revocation(s.nodes[0].identity.Member)
		revocation.Unsure = recoveredTo > 0
		for s.partition(); post.Delivered() < recoveredTo && s.now < time.Hour; {
			s.run(s.events[0].at - s.now)
		}
		if recoveredTo == all {
			s.run(time.Minute)
		}
		must(t, post.Revoke(s.now, authority.Sign(revocation)))
		s.nodes[5].step()
		expect := func(withheld bool) {
			t.Helper()
			s.run(time.Minute)
			for _, id := range []int{5, 1} {
				if listed := s.nodes[id].ledger.Withheld(); slices.ContainsFunc(listed, func(w Withheld) bool { return w.Open }) != withheld {
					t.Errorf("revoked at %d: node %d lists %+v", recoveredTo, id, listed)
				}
			}
			_, err := post.Read(last, 1, nil)
			if notice, ok := errors.AsType[*StrandedError](err); !ok || (notice.Void && !notice.Honest) != withheld || (post.Delivered() < all) != withheld {
				t.Errorf("revoked at %d: void is %v and honest %v, with %d delivered", recoveredTo, ok && notice.Void, ok && notice.Honest, post.Delivered())
			}
		}
		if recoveredTo < all {
			expect(true)
			must(t, s.rule(5, 0, true))
		}
		expect(false)
	}
}

func TestTheCursorOfANoticeLeadsIntoNoVoidBranch(t *testing.T) {
	for _, thiefRestarts := range []bool{false, true} {
		s := newStory(t, append(slices.Clone(twoCamps), [2]int{5, 6}, [2]int{4, 6}), 5)
		s.publishAt(0, 10)
		s.run(time.Second)
		s.partition(0, 1, 2)
		s.takeOver(5)
		s.publishAt(5, 10)
		s.run(time.Second)
		s.revokeAt(0, 5)
		s.publishAt(0, 5)
		told, unaware := s.nodes[3].ledger, s.nodes[4].ledger
		last := told.cursorAt(20)
		s.partition(0, 1, 2, 3)
		if thiefRestarts {
			s.crash(5)
			s.start(5)
		}
		s.run(time.Minute)
		_, err := told.Read(last, 1, nil)
		notice, ok := errors.AsType[*StrandedError](err)
		if !ok || !notice.Void || notice.Resume.Seq != 10 || unaware.Delivered() != 20 || (unaware.term.Term != last.Term) != thiefRestarts {
			t.Fatalf("the notice is %v\n%s", err, s.mesh)
		}
		if got, err := unaware.Read(notice.Resume, 10, nil); len(got) > 0 || err != nil {
			t.Errorf("a tablet that has not heard answers %d updates and %v", len(got), err)
		}
		s.partition()
		s.run(10 * time.Second)
		for _, id := range []int{0, 3, 4} {
			if got, err := s.nodes[id].ledger.Read(notice.Resume, 10, nil); len(got) != 5 || err != nil {
				t.Errorf("node %d, which has heard, answers %d updates and %v", id, len(got), err)
			}
		}
	}
}

package ledger

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
)

// failOpens makes the node's files whose names have that part unopenable. With no part, it mends the disk.
func (n *node) failOpens(part string) {
	n.disk.SetOpenFault(func(name string) error {
		if part != "" && strings.Contains(name, part) {
			return syscall.EIO
		}
		return nil
	})
}

// killDisk fails every call.
func (n *node) killDisk() {
	n.disk.SetOpenFault(func(string) error { return syscall.EIO })
	n.disk.SetFault(func(vfs.Op, string) error { return syscall.EIO })
}

func (m *mesh) restart(ids ...int) {
	m.crash(ids...)
	m.start(ids...)
}

// shedEverywhere returns a site whose first segments are at the post alone.
func shedEverywhere(t *testing.T) (*mesh, *publisher) {
	m, p := shortOfRoom(t, triangle, 2)
	p.publishSlowly(3)
	m.await("shedding", time.Minute, func() bool { return !m.nodes[1].ledger.log.Has(0) && !m.nodes[2].ledger.log.Has(0) })
	return m, p
}

func TestATabletWhoseCardDiesGoesOnDelivering(t *testing.T) {
	m := running(t, chain)
	p := m.publisher('a')
	p.publish(100)
	m.run(3 * time.Second)
	m.restart(4)
	m.run(time.Second)
	m.nodes[4].killDisk()
	p.publish(200)
	if gaps := p.readRange(4, 0, p.total); len(gaps) > 0 {
		t.Errorf("it has the gaps %v", gaps)
	}
}

func TestAnIdlePostSaysThatItsDiskHasDied(t *testing.T) {
	m := running(t, triangle)
	m.publisher('a').publish(10)
	m.run(5 * time.Second)
	m.nodes[0].killDisk()
	if m.run(15 * time.Second); m.status(0).State != StateRefusing || m.status(0).DiskTrouble == "" {
		t.Errorf("%+v", m.status(0))
	}
}

func TestANodeStartsWithoutAFileThatItCannotOpen(t *testing.T) {
	for _, name := range []string{"000000000000.seg", "ledger.state", "facts.state", "index-"} {
		m, p := shortOfRoom(t, triangle, 0)
		p.publishSlowly(1)
		victim := m.nodes[1]
		if name == "index-" {
			victim = m.nodes[0]
		}
		names, _ := victim.disk.List()
		m.crash(victim.id)
		victim.disk.SetOpenFault(func(found string) error {
			for _, old := range names {
				if found == old && strings.HasPrefix(found, name) {
					return syscall.EIO
				}
			}
			return nil
		})
		m.start(victim.id)
		if m.run(5 * time.Second); name != "index-" {
			victim.failOpens("")
		}
		if outcome := m.offerUntilAnswered(0, 'b'); outcome.Verdict != Accepted {
			t.Fatalf("without %s: %+v", name, outcome)
		}
	}
}

// offerUntilAnswered offers a publisher's first update for up to half a minute.
func (m *mesh) offerUntilAnswered(id int, publisher byte) (outcome Outcome) {
	for end := m.now + 30*time.Second; outcome.Verdict != Accepted && m.now < end; m.run(time.Second) {
		outcome = m.offer(id, publisher, 1, []byte{publisher})
	}
	return outcome
}

func TestPacketsOfTheNewestTermAreNotStrandedForBeingUnreadableAtAStart(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	p.publish(smallSegment + 10)
	m.restart(0)
	p.publish(100)
	m.run(3 * time.Second)
	m.crash(0, 1, 2)
	m.nodes[1].failOpens("1024.seg")
	m.start(1)
	if m.run(3 * time.Second); m.nodes[1].ledger.shelf.Held().Count() > 0 {
		t.Error("it has taken them for a branch")
	}
	m.nodes[1].failOpens("")
	if m.run(10 * time.Second); m.nodes[1].ledger.Count(0) != p.total || m.status(1).Stranded > 0 {
		t.Errorf("it holds %d of %d packets\n%s", m.nodes[1].ledger.Count(0), p.total, m)
	}
}

func TestAPassingReadErrorLeavesNoHoleAndNoDuplicate(t *testing.T) {
	m, p := shedEverywhere(t)
	first := m.offerUntilAnswered(0, 'b')
	p.publishSlowly(3)
	post := m.nodes[0]
	post.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead {
			return syscall.EIO
		}
		return nil
	})
	m.offerUntilAnswered(0, 'c')
	if again := m.offerUntilAnswered(0, 'b'); again.Verdict == Accepted && again.Cursor != first.Cursor {
		t.Fatalf("update %d was accepted again as %d", first.Cursor.Seq, again.Cursor.Seq)
	}
	post.disk.SetFault(nil)
	if again := m.offerUntilAnswered(0, 'b'); again.Cursor != first.Cursor {
		t.Fatalf("the retry of update %d was answered %+v", first.Cursor.Seq, again)
	}
	if gaps := p.readRange(0, 0, smallSegment); len(gaps) > 0 {
		t.Errorf("the post has the gaps %v", gaps)
	}
}

func TestOneFlippedBitInTheOnlyCopyOfHistoryCostsNothing(t *testing.T) {
	m, p := shedEverywhere(t)
	m.nodes[0].spoil(100, 1)
	for _, id := range []int{1, 0} {
		if gaps := p.readRange(id, 0, 200); len(gaps) > 0 {
			t.Errorf("node %d has the gaps %v", id, gaps)
		}
	}
}

func TestARevocationOutlivesDamageToItsFile(t *testing.T) {
	cut := func(n *node, by int64) {
		file, err := n.disk.Open("facts.state", false)
		must(t, err)
		size, err := file.Size()
		must(t, errors.Join(err, file.Truncate(size-by), file.Sync(), file.Close()))
	}
	for what, spoil := range map[string]func(m *mesh, n *node){
		"a cut": func(m *mesh, n *node) { cut(n, 1); m.restart(n.id) },
		"a deletion": func(m *mesh, n *node) {
			must(t, n.disk.Remove("facts.state"))
			m.run(15 * time.Second)
			m.restart(n.id)
		},
		"a passing error": func(m *mesh, n *node) {
			n.failOpens("facts.state")
			m.restart(n.id)
			m.run(time.Second)
			n.failOpens("")
			m.run(15 * time.Second)
		},
	} {
		m := running(t, chain)
		m.revokeAt(1, 4)
		m.run(time.Second)
		m.partition(3)
		if spoil(m, m.nodes[3]); !m.nodes[3].ledger.keys.Shuns(&m.nodes[4].identity.Member) {
			t.Errorf("it is forgotten after %s", what)
		}
	}
}

// A receipt counts as a copy of all that is not yet accepted, so it must stop at damage there.
func TestAWitnessVouchesForNothingUnacceptedThatItHasLost(t *testing.T) {
	m, p := shortOfRoom(t, triangle, 0)
	p.publish(100)
	m.run(time.Second)
	witness := m.nodes[1]
	m.tamper = func(_, to int, _ uint64, raw []byte) []byte {
		if to == 2 {
			return nil
		}
		return raw
	}
	p.total += 50
	m.await("the witness's sync", time.Minute, func() bool { return witness.ledger.synced() == 150 })
	m.restart(1)
	m.tamper = func(_, to int, n uint64, raw []byte) []byte {
		if to == 1 && n == 120 {
			return nil
		}
		return raw
	}
	must(t, store.Flip(witness.disk, 120))
	witness.ledger.log.Read(120, nil)
	if m.run(3 * time.Second); m.status(0).Accepted > 120 {
		t.Errorf("%d updates are accepted, and only two disks have the 121st", m.status(0).Accepted)
	}
}

func TestABranchOutlastsMinutesOfReadErrors(t *testing.T) {
	s := strandCamp(t, 1000)
	s.wipe(0, 2)
	s.restart(1)
	s.nodes[1].disk.SetFault(func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpRead: syscall.EIO}[op] })
	s.partition()
	s.run(90 * time.Second)
	s.nodes[1].disk.SetFault(nil)
	s.end()
	s.expectEmptyShelves()
}

func TestAFileThatABackupBringsBackFromABranchIsNotDelivered(t *testing.T) {
	m, p := shortOfRoom(t, twoCamps, 0)
	m.makeSpare(5)
	p.publish(64)
	m.run(time.Second)
	m.partition(3, 4, 5)
	m.offerUntilAnswered(0, 'w')
	m.run(3 * time.Second)
	backup := m.nodes[1].disk.Snapshot()
	m.promote(5)
	m.offerUntilAnswered(5, 'e')
	m.partition()
	p.post = 5
	p.publish(smallSegment)
	m.run(10 * time.Second)
	m.crash(1)
	old, err := backup.Open("000000000000.seg", false)
	must(t, err)
	data := make([]byte, 65*slotBytes)
	_, readErr := old.ReadAt(data, 0)
	file, err := m.nodes[1].disk.Open("000000000000.seg", false)
	must(t, errors.Join(readErr, err, file.Truncate(0)))
	_, err = file.WriteAt(data, 0)
	must(t, err)
	m.start(1)
	var got []Update
	m.await("the update after the fork", time.Minute, func() bool {
		got, _ = m.nodes[1].ledger.Read(Cursor{Seq: 64}, 1, nil)
		return len(got) > 0
	})
	if got[0].Cursor.Term != m.status(5).Term {
		t.Errorf("it delivers %+v", got[0])
	}
}

func TestABranchOutlastsADiskThatGivesNothingFromTheStart(t *testing.T) {
	for _, span := range []time.Duration{5 * time.Second, 2 * unreadPatience} {
		s := strandCamp(t, 1000)
		s.wipe(0, 2)
		s.crash(1)
		s.nodes[1].failOpens(".")
		s.start(1)
		s.partition()
		s.run(span)
		s.nodes[1].failOpens("")
		s.end()
		s.expectEmptyShelves()
	}
}

// failReads fails the reads of the node's segments for which fails says so, under whichever name. Those of its branches work.
func (n *node) failReads(fails func() bool) {
	n.disk.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && strings.HasSuffix(name, ".seg") && !strings.HasPrefix(name, "stranded-") && fails() {
			return syscall.EIO
		}
		return nil
	})
}

// lastHolder returns a split site in which node 1 has the only copy of a branch, and has none of it in memory.
func lastHolder(t *testing.T) *story {
	s := strandCamp(t, 500)
	s.publishAt(5, 250)
	s.publishAt(5, 250)
	s.wipe(0, 2)
	s.restart(1)
	s.run(3 * time.Second)
	return s
}

func TestABranchOutlastsARestartDuringReadErrors(t *testing.T) {
	for _, span := range []time.Duration{10 * time.Second, 2 * time.Minute} {
		s := lastHolder(t)
		s.nodes[1].failReads(func() bool { return true })
		s.partition()
		s.run(5 * time.Second)
		s.restart(1)
		s.run(span)
		s.restart(1)
		s.run(5 * time.Second)
		s.nodes[1].disk.SetFault(nil)
		s.end()
		s.expectEmptyShelves()
	}
}

func TestNoPatternOfFailedReadsErasesABranch(t *testing.T) {
	longtest.Only(t)
	for _, period := range []int{5, 3, 2} {
		s, reads := lastHolder(t), 0
		s.nodes[1].failReads(func() bool { return true })
		s.partition()
		s.run(65 * time.Second)
		s.nodes[1].failReads(func() bool { reads++; return reads%period != 0 })
		s.run(30 * time.Second)
		s.nodes[1].disk.SetFault(nil)
		s.run(5 * time.Second) // a batch may lie in two files until then
		s.end()
		s.expectEmptyShelves()
	}
}

func TestANodeStoresItsNewHistoryBesideABranchThatItCannotRead(t *testing.T) {
	s := lastHolder(t)
	holder := s.nodes[1]
	holder.failReads(func() bool { return true })
	s.partition()
	s.await("the new history on its disk", 3*time.Minute, func() bool {
		return holder.ledger.term.ID() == s.status(5).Term && holder.ledger.log.Unsynced(0) >= s.nodes[5].ledger.log.End()
	})
	holder.disk.SetFault(nil)
	s.end()
	s.expectEmptyShelves()
	if names, _ := holder.disk.List(); slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "unread-") }) {
		t.Errorf("it still has %v", names)
	}
}

// A failing card can take seconds over each read.
func TestANodeWaitsForNoReadOfAFileThatItHasSetAside(t *testing.T) {
	s := lastHolder(t)
	holder, inJob := s.nodes[1], map[bool]int{}
	holder.disk.SetFault(func(op vfs.Op, name string) error {
		if op != vfs.OpRead || !strings.HasSuffix(name, ".seg") || strings.HasPrefix(name, "stranded-") {
			return nil
		}
		if strings.HasPrefix(name, "unread-") {
			inJob[holder.inJob]++
		}
		return syscall.EIO
	})
	s.partition()
	s.await("a read of that file", 3*time.Minute, func() bool { return len(inJob) > 0 })
	s.run(5 * time.Second)
	s.restart(1)
	if s.run(5 * time.Second); inJob[false] > 0 {
		t.Errorf("it has waited for %d reads", inJob[false])
	}
	holder.disk.SetFault(nil)
	s.end()
	s.expectEmptyShelves()
}

func TestADiskThatStopsAnsweringIsReportedUntilItAnswers(t *testing.T) {
	for id := range 2 {
		m := running(t, triangle)
		m.publisher('a').publish(10)
		m.run(5 * time.Second)
		m.nodes[id].busyTill = m.now + time.Minute
		m.run(35 * time.Second)
		if s := m.status(id); s.DiskTrouble == "" || id == 0 && !strings.Contains(s.Reason, "the post's disk") {
			t.Errorf("%+v", s)
		}
		if m.run(30 * time.Second); m.status(id).DiskTrouble != "" || m.offerUntilAnswered(0, 'b').Verdict != Accepted {
			t.Errorf("%+v", m.status(id))
		}
	}
}

func TestAReaderHearsOfAHoleOnlyOnceThePostHasLongFailedToReadIt(t *testing.T) {
	m, _ := shedEverywhere(t)
	m.nodes[0].failReads(func() bool { return true })
	told := func() bool {
		_, err := m.nodes[1].ledger.Read(Cursor{}, 1, nil)
		return err != nil
	}
	for end := m.now + 50*time.Second; m.now < end; m.run(100 * time.Millisecond) {
		if told() {
			t.Fatalf("it is told at %v", m.now)
		}
	}
	m.await("word of the hole", 3*time.Minute, told)
}

// A disk may take long over each read that fails, and the node does nothing else meanwhile.
func TestAReaderAsksAFailingDiskForLittle(t *testing.T) {
	for failureTime, most := range map[time.Duration]int{0: 40, time.Second: 5} {
		m, p := shedEverywhere(t)
		post, reads := m.nodes[0], 0
		post.disk.SetFault(func(op vfs.Op, _ string) error {
			if op != vfs.OpRead {
				return nil
			}
			reads, post.stalled = reads+1, post.stalled+failureTime
			return syscall.EIO
		})
		if _, err := post.ledger.Read(Cursor{}, 1, nil); err != nil || reads > most {
			t.Errorf("one call made %d reads that failed after %v, and gave %v", reads, failureTime, err)
		}
		post.disk.SetFault(nil)
		if gaps := p.readRange(0, 0, p.total); len(gaps) > 0 {
			t.Errorf("the post has the gaps %v", gaps)
		}
	}
}

func TestAPostCallsNothingAHoleThatItHasNotTriedToRead(t *testing.T) {
	m, _ := shedEverywhere(t)
	post := m.nodes[0]
	post.disk.SetFault(func(op vfs.Op, _ string) error {
		if op != vfs.OpRead {
			return nil
		}
		return syscall.EIO
	})
	for n := range uint64(30) {
		post.ledger.log.Read(n, nil)
	}
	mayYetRead := func(now time.Duration, n uint64) bool {
		return historyHost{&post.ledger.replica}.MayYetRead(now, n, n+1)
	}
	if post.ledger.log.Has(60) || !mayYetRead(m.now, 0) || !mayYetRead(m.now, 60) {
		t.Fatal("the rest of the file was not left to the disk's jobs")
	}
	if late := m.now + 2*lackPatience; mayYetRead(late, 0) || !mayYetRead(late, 60) {
		t.Error("while the jobs are slow, it must give up only on what has failed")
	}
	if m.run(2 * lackPatience); mayYetRead(m.now, 60) {
		t.Error("it waits for good for a packet that a job has failed to read")
	}
}

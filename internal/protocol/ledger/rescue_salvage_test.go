package ledger

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/testkit/longtest"
)

func TestAFullDiskLosesNothingOfALongBranch(t *testing.T) {
	longtest.Only(t)
	m := running(t, twoCamps)
	m.makeSpare(5)
	m.pace = 64
	p := m.publisher('a')
	p.window = 1000
	p.publish(100)
	m.run(3 * time.Second)
	m.partition(0, 1, 2)
	p.publish(35000) // over twice what a log's memory holds
	m.run(3 * time.Second)
	m.promote(5)
	m.awaitState(5, StateAccepting)
	for _, n := range m.nodes[:3] {
		n.disk.SetCapacity(n.disk.Used())
	}
	m.partition()
	m.run(90 * time.Second)
	for _, n := range m.nodes[:3] {
		n.disk.SetCapacity(0)
	}
	m.settle(p)
}

func TestABranchOutlivesAFailedSyncOfItsCopyAndThenAPowerCut(t *testing.T) {
	for _, file := range []string{"stranded", "facts"} {
		m, old, moved := splitSite(t)
		m.run(3 * time.Second)
		m.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindClaim }
		for id := range 3 {
			m.failSyncs(id, file)
		}
		m.partition()
		m.run(time.Second)
		m.powerLoss(0, 1, 2)
		for id := range 3 {
			m.failSyncs(id, "")
		}
		m.unheard = nil
		m.startAll()
		m.settle(old, moved)
	}
}

func TestReadsThatFailForAMomentLeaveNoStrandedPacketInTheLog(t *testing.T) {
	m, old, moved := splitSite(t)
	moved.publish(1000)
	m.run(3 * time.Second)
	m.crash(1)
	m.start(1)
	m.nodes[1].disk.SetFault(func(op vfs.Op, name string) error {
		if op == vfs.OpRead && strings.HasSuffix(name, ".seg") {
			return syscall.EIO
		}
		return nil
	})
	m.pace = 0
	m.partition()
	m.run(5 * time.Second)
	m.nodes[1].disk.SetFault(nil)
	const live = 18 * packet.BlockSize // beyond the stranded packets
	for n := uint64(live); n < live+packet.BlockSize; n++ {
		m.nodes[1].ledger.Put(m.now, n, m.nodes[5].ledger.Packet(n, nil))
	}
	m.run(3 * time.Second)
	m.crash(1)
	m.start(1)
	m.pace = 4
	m.settle(old, moved)
}

func TestAFalseLastPieceOfABranchIsCalledForAgain(t *testing.T) {
	m, old, moved := splitSite(t)
	m.partition()
	post := m.nodes[5].ledger
	forged := 0
	m.rewrite = func(to int, raw []byte) []byte {
		parcel, tail, ok := message.Decode[message.Parcel](raw)
		if claimed := post.shelf.Claims.Claimed; !ok || to != 5 || len(claimed) == 0 || parcel.Number != claimed[0].To-1 || forged > 0 {
			return raw
		}
		forged++
		return message.Encode(parcel, append(tail[:parcel.Padding:parcel.Padding], "junk"...))
	}
	m.await("the last packet", time.Minute, func() bool { return forged > 0 })
	m.settle(old, moved)
}

func TestAnEmptiedNodeHearsEveryTermBeforeItSendsAReaderToTheStart(t *testing.T) {
	m := running(t, twoCamps)
	m.makeSpare(5)
	p := m.publisher('a')
	p.publish(100)
	m.run(time.Second)
	m.partition(0, 1, 2)
	m.crash(0)
	m.start(0)
	p.publish(20)
	m.run(time.Second)
	stranded := m.nodes[1].reader.cursor
	m.promote(5)
	m.awaitState(5, StateAccepting)
	m.partition()
	m.settle(p)
	for range 20 {
		m.loss = 0.3
		m.wipe(1)
		m.start(1)
		m.await("a notice", time.Minute, func() bool {
			_, err := m.nodes[1].ledger.Read(stranded, 1, nil)
			if notice, ok := errors.AsType[*StrandedError](err); ok && notice.Resume.Seq != 100 {
				t.Fatal(err)
			}
			return err != nil
		})
	}
}

func TestAReaderOfATermThatNobodyInReachKnowsIsNotKeptWaiting(t *testing.T) {
	m := running(t, triangle)
	m.publisher('a').publish(10)
	l := m.nodes[1].ledger
	m.run(facts.Quiet)
	_, err := l.Read(Cursor{Site: l.me.Site, Term: TermID{Count: 1, Nonce: 1}, Seq: 5}, 1, nil)
	if notice, ok := errors.AsType[*StrandedError](err); !ok || notice.Resume.Seq != 0 {
		t.Fatal(err)
	}
}

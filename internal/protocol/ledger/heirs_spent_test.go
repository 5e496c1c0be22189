package ledger

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/takeover"
)

func TestAPostTakesOverFromAStandInThatIsRevoked(t *testing.T) {
	for _, lost := range [][]int{{9}, {9, 7, 8}} {
		u := withOtherWitnesses(t, 9)
		u.powerLoss(0)
		u.work(takeover.StandbyLife + 10*time.Second)
		u.crash(lost...)
		u.start(0)
		u.run(20 * time.Second)
		u.expectWait(0, 9)
		for _, id := range lost {
			u.revokeAt(0, id)
		}
		u.awaitSureTerm(0)
	}
}

// spareReturnsToFailingPost leaves those tablets off.
func spareReturnsToFailingPost(t *testing.T, off ...int) *unattended {
	u := withOtherWitnesses(t, 9)
	u.crash(append(off, 9)...)
	u.work(takeover.StandbyLife + 5*time.Second)
	u.nodes[0].disk.SetFault(func(op vfs.Op, _ string) error { return map[vfs.Op]error{vfs.OpWrite: syscall.EIO}[op] })
	u.work(time.Second)
	u.start(9)
	u.work(30 * time.Second)
	return u
}

func TestASpareThatWasAwayRelievesAFailingPostOnceEveryMemberHasAnswered(t *testing.T) {
	u := spareReturnsToFailingPost(t, 5)
	u.expectWait(9, 5)
	u.start(5)
	u.awaitSureTerm(9)
	u.work(2 * time.Second)

	// The post's disk has no trace of that.
	u.powerLoss(0)
	u.nodes[0].disk.SetFault(nil)
	u.wipe(1, 2)
	u.partition(0, 1, 2)
	u.startAll()
	u.work(40 * time.Second)
	u.expectState(0, StateNeedsPromote)
	u.partition()
	u.work(20 * time.Second)
	u.expectOneOrder()
}

func TestABidAgainstAFailingPostGoesThroughOnceItsDiskWorks(t *testing.T) {
	u := spareReturnsToFailingPost(t, 5)
	u.nodes[0].disk.SetFault(nil)
	u.await("a post", 10*time.Second, func() bool { return u.nodes[0].ledger.Confirmed(u.now) || u.nodes[9].ledger.Confirmed(u.now) })
}

// cutBidShort has some nodes lose power between a bid and its answers.
func (u *unattended) cutBidShort(bidder int, lost ...int) {
	u.unheard = func(_ int, kind message.Kind) bool { return kind == message.KindAnswer }
	u.await("its bid", time.Minute, func() bool { return int(u.nodes[5].ledger.keys.Ballot.Holder) == bidder })
	u.powerLoss(lost...)
	u.unheard = nil
}

func TestATakeoverThatLosesThePanelGoesOnFromThePostsOwnLog(t *testing.T) {
	u := withOtherWitnesses(t, 9)
	u.powerLoss(0, 1)
	u.cutBidShort(9, 9, 2)
	u.start(0, 9)
	u.awaitSureTerm(9)
	u.startAll()
	u.work(20 * time.Second)
	u.expectOneOrder()
}

func TestAHandBackThatLosesThePanelWaitsOnlyForTheOtherSpares(t *testing.T) {
	for _, spares := range [][]int{{1}, {1, 9}} {
		u := withOtherWitnesses(t, spares...)
		u.pairs = append(u.pairs, [2]int{1, 3}, [2]int{1, 4})
		u.powerLoss(0)
		u.work(6 * time.Second)
		u.awaitPanel(1, 2, 3, 4, 5)
		u.start(0)
		if u.cutBidShort(0, 2, 3, 4, 5, 9); len(spares) > 1 {
			u.run(time.Minute)
			u.expectWait(0, 9)
			u.start(9)
		}
		u.await("the hand-back", 5*time.Second, func() bool { return u.nodes[0].ledger.Confirmed(u.now) })
		u.startAll()
		u.work(time.Second)
		u.expectOneOrder()
	}
}

// chmodded is a folder whose files have had their modes set so many times.
type chmodded struct {
	*vfs.Sim
	times int64
}

func (chmodded) Born(string) int64      { return 1 }
func (c chmodded) Changed(string) int64 { return c.times }

func TestAChmodCostsAPostWithNoSpareNothing(t *testing.T) {
	u := withOtherWitnesses(t)
	post := u.nodes[0]
	post.folder = chmodded{post.disk, 0}
	u.restart(0)
	u.work(3 * time.Second)
	post.folder = chmodded{post.disk, 1}
	u.crash(1, 2, 3, 4)
	u.restart(0)
	u.awaitSureTerm(0)
}

func TestAStandInKeepsTheRoleIfThePostDiesAsItTakesItBack(t *testing.T) {
	for _, opens := range []bool{false, true} {
		u := withOtherWitnesses(t, 8, 9)
		u.powerLoss(0, 8)
		u.work(6 * time.Second)
		u.start(0, 8)
		if u.run(time.Second); opens {
			u.awaitSureTerm(0)
			u.powerLoss(0)
		} else {
			u.cutBidShort(0, 0)
		}
		u.work(5 * time.Second)
		u.expectState(9, StateAccepting)
	}
}

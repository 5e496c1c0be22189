package ledger

import (
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/vfs"
)

func (u *unattended) makeFlaky(node int) {
	spare := u.nodes[node]
	for from := uint64(0); !spare.ledger.log.IsFlaky(); from += 50 {
		spare.disk.SetFault(func(op vfs.Op, _ string) error {
			if op == vfs.OpRead {
				return syscall.EIO
			}
			return nil
		})
		_, _ = spare.ledger.Read(Cursor{Seq: from}, 1, nil)
		spare.disk.SetFault(nil)
		if u.work(2 * time.Second); from > u.total {
			u.t.Fatal("its disk does not count as flaky")
		}
	}
}

func TestASpareWhoseReadsHaveLatelyFailedTakesOverFromADeadPost(t *testing.T) {
	u := newUnattended(t, 1, 2)
	u.work(100 * time.Second)
	u.makeFlaky(2)
	u.crash(0)
	u.await("the takeover", 15*time.Second, func() bool { return u.status(2).State == StateAccepting })
}

func TestAnIdleNodeStopsCallingItsDiskFailingOnceItsReadsHaveLongWorked(t *testing.T) {
	u := newUnattended(t, 1, 2)
	u.work(100 * time.Second)
	u.makeFlaky(2)
	u.run(40 * time.Second)
	if u.nodes[2].ledger.Failing() {
		t.Error("its disk still counts as failing")
	}
}

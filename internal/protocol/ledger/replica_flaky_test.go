package ledger

import (
	"math/rand/v2"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// failHalfOfReads leaves the writes working.
func (n *node) failHalfOfReads() {
	var mu sync.Mutex
	coin := rand.New(rand.NewPCG(1, 2))
	n.disk.SetFault(func(op vfs.Op, _ string) error {
		mu.Lock()
		defer mu.Unlock()
		if op == vfs.OpRead && coin.IntN(2) == 0 {
			return syscall.EIO
		}
		return nil
	})
}

func TestASpareStandsInWhileThePostsReadsKeepFailing(t *testing.T) {
	u := newUnattended(t, 1, 2)
	u.work(100 * time.Second)
	u.nodes[0].failHalfOfReads()
	u.await("the takeover", time.Minute, func() bool {
		_, _ = u.nodes[0].ledger.Read(Cursor{Seq: u.total / 2}, 256, nil) // a program at the post
		_, _ = u.nodes[0].ledger.Read(Cursor{}, 256, nil)
		u.work(time.Second)
		return u.post == 2
	})
	u.nodes[0].disk.SetFault(nil)
	u.work(90 * time.Second)
	u.expect(0, 2)
}

func TestATabletWhoseReadsKeepFailingStillGivesALargeUpdate(t *testing.T) {
	m := running(t, triangle)
	p := m.publisher('a')
	p.publish(10)
	p.size = func(counter uint64) int {
		return map[bool]int{false: m.capacity, true: packet.MaxUpdate}[counter == 11]
	}
	p.publish(2)
	m.run(5 * time.Second)
	m.nodes[2].failHalfOfReads()
	if gaps := p.readRange(2, 0, p.total); len(gaps) > 0 {
		t.Errorf("it has the gaps %v", gaps)
	}
}

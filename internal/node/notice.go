package node

import (
	"os"
	"time"

	"tidecast/internal/host/notice"
	"tidecast/internal/protocol/ledger"
)

func noticeOf(log *ledger.Ledger) notice.Notice {
	packets, _ := log.DeliveredPackets()
	return notice.New(log.Epoch(), packets)
}

// serveNotice tells `export` and `read` how far the node has delivered, so that they can see what its disk lacks.
// Where the system has no means for that, they go by the disk alone.
func (n *Node) serveNotice() {
	folder, err := os.Open(n.dir)
	if err != nil {
		return
	}
	defer func() { _ = folder.Close() }()    // nothing was written
	_ = notice.Leave(n.dir, notice.Notice{}) // an earlier run's: this one says for itself what it lacks
	for posted, left := (notice.Notice{}), (notice.Notice{}); ; {
		next, latest, unsaved := n.nextSecond(), posted, left
		_ = n.look(func(time.Duration) error { // a closed node has no news
			if latest, unsaved = noticeOf(n.core.Ledger()), (notice.Notice{}); n.core.Ledger().SaveFailure() != nil {
				unsaved = latest
			}
			return nil
		})
		if latest != posted && notice.Post(folder, latest) == nil {
			posted = latest
		}
		if unsaved != left && notice.Leave(n.dir, unsaved) == nil {
			left = unsaved
		}
		select {
		case <-next:
		case <-n.life.Done():
			return
		}
	}
}

package node

import (
	"os"
	"time"

	"tidecast/internal/host/notice"
)

// serveNotice tells `export` and `read` how far the node has delivered, so that they can see what its disk lacks.
// Where the system has no means for that, they go by the disk alone.
func (n *Node) serveNotice() {
	folder, err := os.Open(n.dir)
	if err != nil {
		return
	}
	defer func() { _ = folder.Close() }() // nothing was written
	for posted := (notice.Notice{}); ; {
		next, latest := n.nextSecond(), posted
		_ = n.look(func(time.Duration) error { // a closed node has no news
			packets, _ := n.core.Ledger().DeliveredPackets()
			latest = notice.New(n.core.Ledger().Epoch(), packets)
			return nil
		})
		if latest != posted && notice.Post(folder, latest) == nil {
			posted = latest
		}
		select {
		case <-next:
		case <-n.life.Done():
			return
		}
	}
}

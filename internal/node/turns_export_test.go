package node

import (
	"context"
	"time"
)

// HoldHistoryQueue stands for any number of readers of the history up to that update, until leave is called.
func (n *Node) HoldHistoryQueue(upTo uint64) (leave func()) {
	n.mu.Lock()
	n.secondAt = n.now() + time.Hour // so that the rest stays live, however slow the machine
	n.readers.delivered = nil
	n.readers.noteDelivered(upTo)
	n.mu.Unlock()
	n.readers.history.enter(context.Background())
	return n.readers.history.leave
}

package core

import "tidecast/internal/protocol/admit"

// bulk joins the post's queue for the parts of files to admission.
type bulk struct {
	admit.Bulk
	admitted int // packets since the last review
}

func (n *Node) reviewBulk() {
	queue, pulse := n.ledger.Bulk(), &n.gauge.Pulse
	queue.Paused = n.bulk.Follow(max(n.now-n.reviewedAt, admit.Period).Seconds(), float64(n.bulk.admitted)-queue.Packed, pulse)
	pulse.Bulk, queue.Packed, n.bulk.admitted = queue.Waits(), 0, 0
}

// holdsBack is what people are told. A file always waits, which is no trouble.
func (n *Node) holdsBack() bool {
	pulse := &n.gauge.Pulse
	return pulse.HoldingBack && (!pulse.Bulk || pulse.PostWait >= 0.5)
}

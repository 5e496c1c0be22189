package ledger

import (
	"time"

	"tidecast/internal/base/packet"
)

// mostLag is how many marked packets a node may lack and still bid by itself. Nothing is accepted while it fetches them.
const mostLag = 4 * packet.BlockSize

// Pulse takes the newest of the post's stamps that has come, by which the node knows whether the post is silent.
// The node calls it whenever it is awake.
func (l *Ledger) Pulse(now time.Duration, stamp uint64) { l.takeover.Pulse(now, stamp) }

func (h host) Bidding() bool         { return h.l.role() != follower }
func (h host) MayLead() bool         { return h.l.election.Disqualified() == nil }
func (h host) Bid(now time.Duration) { h.l.election.Succeed(now) }

// Fit wants a log with no hole. A term that opened over one would call it lost, though the old post may only be out of reach.
func (h host) Fit(now time.Duration) bool {
	l := h.l
	packets, whole := l.DeliveredPackets()
	return l.term != nil && whole && packets+mostLag >= l.mark.packets && h.CanWrite() && h.Index(now, packets) && !h.Unindexed(0, packets)
}

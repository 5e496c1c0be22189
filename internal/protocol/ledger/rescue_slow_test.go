package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/vfs"
)

// Both sides of a split write the same subjects, so the winner must compare the times of all that it recovers.
func TestRecoveringABranchNeverHoldsUpAPostWithASlowCard(t *testing.T) {
	const readTime, updates, subjects = 10 * time.Millisecond, 1200, 200
	s := newMesh(t, 1, twoCamps)
	s.wallClock = func() time.Time { return time.Unix(2e9, 0).Add(s.now) }
	s.startAll()
	s.makeSpare(5)
	s.awaitState(0, StateAccepting)
	s.publisher('a').publish(100)
	s.run(3 * time.Second)
	s.partition(3, 4, 5)
	s.promote(5)
	s.awaitState(5, StateAccepting)
	for _, id := range []int{5, 0} {
		open := 0
		for counter := range uint64(updates) {
			open++
			s.nodes[id].ledger.Offer(s.now, Offer{
				Publisher: PublisherID{'s', byte(id)}, Counter: counter + 1, Streamed: true, Body: fmt.Appendf(nil, "%d %040d", id, counter),
				Label: packet.Label{Subject: fmt.Sprint("things/", counter*37%subjects)}, Done: func(time.Duration, Outcome) { open-- },
			})
			if s.nodes[id].step(); open == 40 {
				s.await("acceptance", time.Minute, func() bool { return open == 0 })
			}
		}
	}
	s.run(3 * time.Second)
	for _, n := range s.nodes {
		n.reader.paused = true
	}

	post, stalls := s.nodes[5], map[time.Duration]time.Duration{}
	post.disk.SetFault(func(op vfs.Op, _ string) error {
		if op == vfs.OpRead && !post.inJob && post.ledger.post.rescuer.Stranded() > 0 {
			post.stalled, stalls[s.now] = post.stalled+readTime, stalls[s.now]+readTime
		}
		return nil
	})
	s.partition()
	s.await("the branch", 5*time.Minute, func() bool { return s.status(5).Accepted >= 100+2*updates })
	var longest time.Duration
	for _, stall := range stalls {
		longest = max(longest, stall)
	}
	if t.Log(longest, post.stalled); longest > 30*readTime || post.stalled > updates*readTime {
		t.Errorf("its longest turn took %v, and its reads %v in all", longest, post.stalled)
	}
}

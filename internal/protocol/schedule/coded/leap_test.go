package coded

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

// Each of the post's four links carries the block's first packets, which are more than its quota in the storm.
func TestTheBlockThatAStormStartsInIsNoLaterThanTheRest(t *testing.T) {
	const nodes, pps = 13, 250
	m := scheduletest.New(t, nodes, policy)
	for node := range nodes {
		m.Link(node, (node+1)%nodes, 66).Latency = 80 * time.Millisecond
		m.Link(node, (node+5)%nodes, 66).Latency = 80 * time.Millisecond
	}
	m.Run(8*time.Second, 3)
	if behind := m.Run(6*time.Second, pps); behind > 2*pps {
		t.Errorf("a node fell %d behind", behind)
	}
}

func TestASupplierIsSentOneReportForEachBlock(t *testing.T) {
	view := &schedule.View{Head: 10 * mix.Size, Pace: 500, Links: []schedule.LinkView{{Goodput: 600, GoodputIn: 600}}}
	s := New(0, schedule.Config{Store: &scheduletest.Store{T: t}, View: view, Random: rand.New(rand.NewPCG(1, 1)), MaxPacket: 32})
	s.Joined(0, 0)
	s.Report(0, 0, nil)
	var toldAt time.Duration
	for n := range view.Head {
		now := time.Duration(n+1) * 2 * time.Millisecond
		s.Received(now, 0, append(appendHeader(nil, n/mix.Size, byte(n%mix.Size)), scheduletest.Content(n)...))
		due := now-toldAt >= s.ReportGap(0)
		if due != (n%mix.Size == mix.Size-1) {
			t.Fatalf("a report is due after packet %d: %v", n, due)
		}
		if due {
			s.Report(now, 0, nil)
			toldAt = now
		}
	}
}

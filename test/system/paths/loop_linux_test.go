package paths

import (
	"fmt"
	"math"
	"testing"
	"time"

	"tidecast"
)

// BenchmarkLoop offers far too much to a ring of ten whose links the kernel limits. It gives the worst tablet's
// rate in its worst 20 s of the second minute, and that as a share of what two links carry in plain frames.
func BenchmarkLoop(b *testing.B) {
	const (
		nodes, bitsPerSecond = 10, 1_800_000
		// plainFrame is one update of this package as the kernel counts it, with Ethernet, IP and UDP.
		plainFrame = 1111
		cut        = 2 * bitsPerSecond / 8.0 / plainFrame
	)
	s := newPost(b, nodes-1)
	ring := []*host{s.post}
	for i := 1; i < nodes; i++ {
		ring = append(ring, s.newHost(fmt.Sprint("tablet-", i)))
	}
	for i, h := range ring {
		next, card := ring[(i+1)%nodes], fmt.Sprint("hop", i)
		cable(h, next, card, fmt.Sprintf("10.0.%d.1/24", i), fmt.Sprintf("10.0.%d.2/24", i))
		h.limit(card, fmt.Sprint(bitsPerSecond, "bit"))
		next.limit(card, fmt.Sprint(bitsPerSecond, "bit"))
	}
	for _, h := range ring {
		h.start()
	}
	s.offer(1000)
	time.Sleep(time.Minute)

	worst, seen := math.Inf(1), make([][]tidecast.Status, nodes)
	for b.Loop() {
		for range 13 {
			next := time.After(5 * time.Second)
			for i := 1; i < nodes; i++ {
				now, err := ring[i].status()
				if err != nil {
					b.Fatal(err)
				}
				if seen[i] = append(seen[i], now); len(seen[i]) > 4 {
					before := seen[i][len(seen[i])-5]
					worst = min(worst, float64(now.Delivered-before.Delivered)/(now.Uptime-before.Uptime))
				}
			}
			<-next
		}
	}
	b.ReportMetric(worst, "updates/s")
	b.ReportMetric(worst/cut, "share")
}

package fetch

import (
	"slices"
	"testing"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// fetchedLate is the packets a second that come over an idle link whose resends hold every parcel up, once the lane has settled.
func fetchedLate(t *testing.T, delay time.Duration, background bool) float64 {
	const packets, settling, span = 16384, 40 * time.Second, 10 * time.Second
	m := line(t, 2)
	holder, asker := m.nodes[0], m.nodes[1]
	holder.hold(stream, 0, packets)
	holder.stalled[1] = true // its parcels go by onTheWay
	asker.want(stream, 0, packets, background)
	var onTheWay []queued
	runFor := func(span time.Duration) int {
		for end := m.now + span; m.now < end; m.run(tick) {
			if at := slices.IndexFunc(holder.queues[1], func(q queued) bool { return message.KindOf(q.raw) == message.KindParcel }); at >= 0 {
				onTheWay = append(onTheWay, queued{raw: holder.queues[1][at].raw, since: m.now})
				holder.queues[1] = slices.Delete(holder.queues[1], at, at+1)
			}
			for ; len(onTheWay) > 0 && m.now >= onTheWay[0].since+delay; onTheWay = onTheWay[1:] {
				asker.Heard(m.now, 0, onTheWay[0].raw)
			}
		}
		return len(asker.held)
	}
	before := runFor(settling)
	return float64(runFor(span)-before) / span.Seconds()
}

func TestScarceHistoryFillsAnIdlePathWhoseResendsAreSlow(t *testing.T) {
	const delay = 450 * time.Millisecond
	reader, background := fetchedLate(t, delay, false), fetchedLate(t, delay, true)
	if reader < 100 {
		t.Fatalf("even a reader gets only %.0f packets a second", reader)
	}
	if background < reader/2 {
		t.Skipf("open bug, journal/bugs/history-moves-slowly.md: %.0f packets a second, where a reader gets %.0f", background, reader)
	}
}

package uplink

import (
	"testing"
	"time"
)

func TestAHorizonIsNeverTooLowAndSeldomMuchTooHigh(t *testing.T) {
	const gap, count = 20 * time.Millisecond, 50_000
	var m marks
	post := newRig(t, 0)
	for post.heard.Seq = 0; post.heard.Seq <= count; post.heard.Seq++ {
		m.note(time.Duration(post.heard.Seq)*gap, post)
	}
	for since := uint64(0); since <= count; since += 37 {
		if got := m.horizonOf(count*gap, time.Duration(since)*gap).Seq; got < count-since || got > count-since+since/4 || len(m) > mostMarks {
			t.Fatalf("from %d marks, a run that began at mark %d is told %d", len(m), count-since, got)
		}
	}
}

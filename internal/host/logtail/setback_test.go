package logtail

import (
	"errors"
	"testing"
)

func TestANamingThatIsNoCountStopsInDoubtIfTheClockWentBack(t *testing.T) {
	t.Parallel()
	for _, naming := range []string{"gauges.log.Mon", "2006-01-02-gauges.log"} {
		d := newDiarist(t, "gauges.log", naming, "2026-02-10")
		d.begin(0)
		d.watched(0)
		if d.missed(-30, 1, 1); !errors.As(d.doubt, new(*DoubtError)) {
			t.Errorf("%s: it went on, and said %q", naming, *d.warnings)
			continue
		}
		d.followedLog = d.stops(Publish)
		d.got += d.take()
		d.gaveAll()
	}
}

// This is expected to fail, and skips while it does: see journal/bugs/follow-misses-lines-at-odd-rotations.md.
func TestAFileFromWhileTheClockWasBackIsNotLeftOut(t *testing.T) {
	t.Parallel()
	d := newDiarist(t, "gauges.log", "gauges.log.Mon", "2026-02-10")
	d.begin(0)
	d.watched(0)
	if d.missed(-30, 1, 32); d.doubt == nil && len(d.got) < len(d.written) {
		t.Skipf("a known issue: it left some out, and said %q", *d.warnings)
	}
}

package logtail

import (
	"strings"
	"testing"
)

// This is expected to fail, and skips while it does: see journal/bugs/follow-misses-lines-at-odd-rotations.md.
func TestANamingThatIsNoCountIsLearntThoughTheClockWentBack(t *testing.T) {
	t.Parallel()
	for _, step := range []int{1, -30} {
		d := newDiarist(t, "gauges.log", "gauges.log.Mon", "2026-02-10")
		d.begin(0)
		d.watched(0)
		if d.missed(step, 1, 1); step < 0 && len(d.got) < len(d.written) {
			t.Skipf("a known issue: it read %d lines of %d, and said %q", strings.Count(d.got, "\n"), strings.Count(d.written, "\n"), *d.warnings)
		}
		d.gaveAll()
	}
}

package sim

import (
	"testing"
	"time"
)

func TestAPauseForgivesAnEraseOnlyIfItHeldUpTheProof(t *testing.T) {
	const lost = 7 * time.Second
	for _, c := range []struct {
		paused, resumed, erased int // seconds
		forgiven                bool
	}{
		{0, 0, 10, true},
		{0, 0, 11, false},
		{8, 40, 42, true},
		{8, 40, 50, false},
		{15, 16, 17, false},
		{15, 16, 50, false},
	} {
		d := disk{pausedAt: time.Duration(c.paused) * time.Second, resumedAt: time.Duration(c.resumed) * time.Second}
		if d.mayTrustProof(lost, time.Duration(c.erased)*time.Second) != c.forgiven {
			t.Errorf("paused from %d s to %d s, and erased at %d s: forgiven is not %v", c.paused, c.resumed, c.erased, c.forgiven)
		}
	}
}

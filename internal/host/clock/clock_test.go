package clock

import (
	"testing"
	"time"
)

func TestSleepCountsAndSettingTheTimeOfDayDoesNot(t *testing.T) {
	slept := time.Minute
	c := &Clock{asleep: func() time.Duration { return slept }, before: slept}
	for _, step := range []struct{ sleep, monotonic, wall, want time.Duration }{
		{0, time.Second, time.Second, time.Second},
		{time.Hour, 2 * time.Second, time.Hour + 2*time.Second, time.Hour + 2*time.Second},
		{0, 3 * time.Second, 48 * time.Hour, time.Hour + 3*time.Second},
		{0, 4 * time.Second, -48 * time.Hour, time.Hour + 4*time.Second},
	} {
		slept += step.sleep
		if got := c.at(step.monotonic, step.wall); got != step.want {
			t.Errorf("at %+v the time is %v", step, got)
		}
	}
}

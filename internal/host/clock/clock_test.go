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

func TestNoTimeOfDayMovesTheClock(t *testing.T) {
	c, before := Start(), time.Duration(0)
	for _, year := range []int{2165, 2027, 9999, 1800, 1970} {
		c.wall = func() time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
		now := c.Now()
		if now < before || now > 365*24*time.Hour {
			t.Errorf("in the year %d the time went from %v to %v", year, before, now)
		}
		before = now
	}
}

package node

import (
	"testing"
	"time"

	"tidecast/internal/base/radio"
)

// napping plays ten seconds of evenly spaced frames to a node whose alarm is always that late.
func napping(gap, late time.Duration, allowed bool) (wakes int, longestWait time.Duration) {
	var p naps
	var frames uint64
	alarm := radio.Never
	for now := time.Duration(0); now < 10*time.Second; wakes++ {
		oldest := time.Duration(frames+1) * gap
		if p.on {
			now = alarm + late
			p.rang(now)
		} else {
			now = max(now, oldest)
		}
		frames, longestWait = uint64(now/gap), max(longestWait, now-oldest)
		alarm = p.plan(now, radio.Never, frames, func() bool { return allowed })
	}
	return wakes, longestWait
}

func TestNapsSaveWakeUpsAndBoundTheWait(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		name        string
		gap, late   time.Duration
		allowed     bool
		mostWakes   int
		longestWait time.Duration
	}{
		{"a quiet machine", ms, punctual, true, 2700, shortNap + punctual},
		{"a busy machine", ms, 2 * ms, true, 1000, longNap + 2*ms},
		{"a starved machine", ms, 100 * ms, true, 400, longNap + 100*ms},
		{"few frames", 20 * ms, 0, true, 500, 0},
		{"a cable, or the post", ms, 0, false, 10_000, 0},
	} {
		if wakes, wait := napping(c.gap, c.late, c.allowed); wakes > c.mostWakes || wait > c.longestWait {
			t.Errorf("%s: %d wake-ups, and a frame waited %v", c.name, wakes, wait)
		}
	}
}

func TestANapGivesWayToTimersAndFloods(t *testing.T) {
	var p naps
	always := func() bool { return true }
	now := denseTime
	if wake := p.plan(now, now+time.Millisecond, denseFrames, always); !p.on || wake != now+time.Millisecond {
		t.Errorf("napping is %v, and a timer of 1 ms rings after %v", p.on, wake-now)
	}
	p.flooded = true
	if p.plan(now, radio.Never, 2*denseFrames, always); p.on {
		t.Error("it naps with frames left in the socket")
	}
}

// Package clock gives a node its time. Unlike the runtime's monotonic clock, it counts the time for
// which the device is suspended: a tablet that has slept for an hour must not think that it heard the
// post a second ago.
package clock

import (
	"sync/atomic"
	"time"
	_ "unsafe" // for nanotime
)

// nanotime is the runtime's monotonic clock. A time.Time will not do: it drops its monotonic reading
// while the time of day is past the year 2157.
//
//go:linkname nanotime runtime.nanotime
func nanotime() int64

// leastSleep is more than the wall clock is slewed by between two looks.
const leastSleep = 100 * time.Millisecond

// Clock never goes back, whatever is done to the time of day. It is safe for concurrent use.
type Clock struct {
	started int64 // by nanotime
	wall    func() time.Time
	asleep  func() time.Duration // in all, since the device started
	before  time.Duration        // asleep, at started
	// skew is how far the wall clock was ahead when slept was last worked out.
	skew, slept atomic.Int64
}

// Start returns a clock at zero.
func Start() *Clock {
	return &Clock{started: nanotime(), wall: time.Now, asleep: asleep, before: asleep()}
}

// Now is the time since Start.
func (c *Clock) Now() time.Duration {
	return c.at(time.Duration(nanotime()-c.started), time.Duration(c.wall().UnixNano()))
}

// at asks the kernel only when the wall clock has jumped, since that costs two system calls.
func (c *Clock) at(monotonic, wall time.Duration) time.Duration {
	if skew := wall - monotonic; (skew - time.Duration(c.skew.Load())).Abs() > leastSleep {
		c.slept.Store(max(c.slept.Load(), int64(c.asleep()-c.before)))
		c.skew.Store(int64(skew))
	}
	return monotonic + time.Duration(c.slept.Load())
}

// Slept is the part of Now for which the device was suspended.
func (c *Clock) Slept() time.Duration {
	c.Now()
	return time.Duration(c.slept.Load())
}

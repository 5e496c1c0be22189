package sim

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// longestSpin is how long a core stays awake for nothing. Sleepers wake one after another, which takes as long as a window's work.
	longestSpin = 5 * time.Millisecond
	// offerEvery is how often a spinning core is offered to other goroutines and programs.
	offerEvery = 50 * time.Microsecond
	// takenAfter is how long an offer lasts if somebody has taken it.
	takenAfter = 500 * time.Microsecond
	// mostNaps is how many waits in a row a worker sleeps through on a busy machine, before it tries spinning again.
	mostNaps = 255
)

// counter is a number that workers wait on.
type counter struct {
	atomic.Uint64
	mutex sync.Mutex
	risen sync.Cond
}

func newCounter() *counter {
	c := new(counter)
	c.risen.L = &c.mutex
	return c
}

// announce wakes those who sleep.
func (c *counter) announce() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.risen.Broadcast()
}

// waiter spins while nobody else wants its core, and otherwise sleeps.
type waiter struct{ naps, nextNaps int }

func (w *waiter) await(c *counter, least uint64) {
	if w.naps > 0 {
		w.naps--
	} else if spinsUndisturbed(c, least) {
		w.nextNaps -= (w.nextNaps + 7) / 8
	} else {
		w.naps, w.nextNaps = w.nextNaps, min(2*w.nextNaps+1, mostNaps)
	}
	if c.Load() >= least {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.Load() < least {
		c.risen.Wait()
	}
}

func spinsUndisturbed(c *counter, least uint64) bool {
	for began, offerAt := time.Now(), offerEvery; c.Load() < least && offerAt < longestSpin; {
		if spun := time.Since(began); spun >= offerAt {
			runtime.Gosched()
			if yieldCore(); time.Since(began) > spun+takenAfter {
				return false
			}
			offerAt = spun + offerEvery
		}
	}
	return true
}

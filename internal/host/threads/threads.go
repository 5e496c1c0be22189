// Package threads keeps a node's process from waking more than its work needs.
package threads

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"

	"tidecast/internal/host/sleep"
)

const (
	// busyWork within busyTime, in frames and kilobytes read, is more than four radio links can cause.
	busyWork, busyTime = 800, 200 * time.Millisecond
	busyThreads        = 4
	busyMemory         = 5 * time.Second
	// RequestWork is what a call to publish counts for. A thousand a second would keep a single thread from the disk and the links.
	RequestWork = 4
)

var (
	fitting atomic.Bool
	busy    = make(chan struct{}, 1)
)

// Fit keeps the process on one thread while that is enough. At radio rates more threads only add wake-ups;
// on a fast LAN, or while history is read, they let HTTP run beside the mesh. It goes by work done and not
// by CPU time, which a node on a crowded machine may never be given.
func Fit() {
	if os.Getenv("GOMAXPROCS") != "" || fitting.Swap(true) {
		return
	}
	most := min(runtime.GOMAXPROCS(1), busyThreads)
	go func() {
		for range busy {
			runtime.GOMAXPROCS(most)
			for stillBusy() {
			}
			runtime.GOMAXPROCS(1)
		}
	}()
}

func stillBusy() bool {
	select {
	case <-busy:
		return true
	case <-time.After(busyMemory):
		return false
	}
}

// Load tells Fit of one node's work, so that nothing need poll an idle node.
type Load struct {
	work uint64
	at   time.Duration
}

// Note takes in the work done so far.
func (l *Load) Note(now time.Duration, work uint64) {
	if now-l.at > busyTime {
		l.work, l.at = work, now
	} else if work-l.work > busyWork {
		l.work, l.at = work, now
		sleep.Wake(busy)
	}
}

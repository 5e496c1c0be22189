package overview

import (
	"testing"
	"time"

	"tidecast/internal/protocol/watch"
)

func TestAFileHasNotReachedATabletThatMayHaveSkippedIt(t *testing.T) {
	file := FileSource{Size: 100 << 10, Packets: 1050}
	for shed, reached := range map[uint64]bool{0: true, 900: true, 1024: false, 2048: false} {
		if file.hasReached(watch.Contact{Report: watch.Report{Made: time.Minute, Shed: shed}}) != reached {
			t.Errorf("with history shed before packet %d, it is reached: %t", shed, !reached)
		}
	}
}

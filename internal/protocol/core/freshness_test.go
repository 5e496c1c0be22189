package core

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

func TestANodeThatComesBackToATermKnowsOnlyWhatItKnewThere(t *testing.T) {
	var f freshness
	for i, epoch := range []uint64{1, 2, 3} {
		at := time.Duration(i+1) * time.Second
		f.enter(epoch, false)
		f.note(at, &wire.Pulse{Stamp: 1, Head: 100, Confirmed: true}, at)
		f.settle(100, true)
	}
	f.enter(1, true)
	f.note(4*time.Second, &wire.Pulse{Stamp: 200, Head: 400, Confirmed: true}, 4*time.Second)
	if f.settle(100, true); f.live.at != time.Second || f.whole.at != time.Second {
		t.Errorf("it says that it was current at %v, and had everything at %v", f.live.at, f.whole.at)
	}
}

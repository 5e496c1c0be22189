package campaign

import (
	"fmt"
	"testing"

	"tidecast/internal/lab/sim"
)

func TestReturnsThatOnceBrokeAPromise(t *testing.T) {
	for seed, cause := range map[uint64]string{
		300112: "links to tablets behind it were taken for supply",
		300080: "a quick restart elsewhere was not taken for a change",
		300113: "repairs of history were taken for a full cut",
		300119: "a slow tablet's prefix moved in lumps",
		300082: "the post took a follower's links for the cut",
	} {
		t.Run(fmt.Sprint(seed, " ", cause), func(t *testing.T) {
			t.Parallel()
			drawAbsence(seed).play(t, sim.Options{})
		})
	}
}

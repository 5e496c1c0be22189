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
		310301: "the post leapt past a slow tablet as it became current",
		320132: "the restraint took a guess for a cut",
		330169: "a slow ring wasted frames, so the post slowed too much",
		320378: "a burst from a neighbour that was cut off too was taken for the intake",
	} {
		t.Run(fmt.Sprint(seed, " ", cause), func(t *testing.T) {
			t.Parallel()
			drawAbsence(seed).play(t, sim.Options{})
		})
	}
}

func TestTrialsThatOnceBrokeAPromise(t *testing.T) {
	for seed, cause := range map[uint64]string{
		5008:    "the post cruised far above a cut that had fallen",
		702034:  "the capacity faded while the post had no links",
		2005520: "the post died, and left neighbours with equal ranks of different parts of a block",
		2013019: "witnesses vouched over a hole in the unmarked start of a term",
	} {
		t.Run(fmt.Sprint(seed, " ", cause), func(t *testing.T) {
			t.Parallel()
			err := Campaign{First: seed, Count: 1}.Run(t.Context(), func(failure *Failure) {
				if failure != nil {
					t.Error(failure)
				}
			})
			if err != nil {
				t.Error(err)
			}
		})
	}
}

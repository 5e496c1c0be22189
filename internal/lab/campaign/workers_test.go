package campaign

import (
	"flag"
	"fmt"
	"reflect"
	"testing"

	"tidecast/internal/lab/check"
	"tidecast/internal/lab/sim"
	"tidecast/internal/testkit/longtest"
)

var sharedSeeds = flag.Uint64("shared-seeds", 1, "how many drawn scenarios of each kind are run by several workers")

// Trials have one worker, so this is where the race detector sees the drawn events on several.
func TestDrawnScenariosAreJudgedTheSameWithAnyWorkers(t *testing.T) {
	longtest.Only(t)
	for i := range *sharedSeeds {
		for _, seed := range []uint64{i, i + crowded} {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				if alone, shared := judgeWith(t, seed, 1), judgeWith(t, seed, 3); !reflect.DeepEqual(alone, shared) {
					t.Errorf("with three workers:\n%s\nWith one:\n%s", shared.Summary(), alone.Summary())
				}
			})
		}
	}
}

func judgeWith(t *testing.T, seed uint64, workers int) *check.Result {
	trial := Draw(seed)
	run, err := sim.New(trial.Scenario, sim.Options{Workers: workers, StandIn: trial.StandIn, UrgentEvery: trial.UrgentEvery})
	if err != nil {
		t.Fatal(err)
	}
	result, err := run.Judge(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return result
}

package campaign

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestACrowdSharesAllThatItHoldsAfterAPoserAndThePostsDeath(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for _, seed := range []uint64{6, 12, 22} {
		trial, err := Read("testdata/long/2305843009308695690.yaml")
		if err != nil {
			t.Fatal(err)
		}
		trial.Scenario.Seed = seed
		result, err := trial.judge(t.Context(), "")
		if err != nil {
			t.Fatal(err)
		}
		if broken := result.Broken(); broken != nil {
			t.Errorf("with seed %d: %v", seed, broken)
		}
	}
}

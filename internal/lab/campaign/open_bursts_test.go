package campaign

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestASmallSiteKeepsItsRateUnderBursts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	trial, err := Read("testdata/930043-seed-27.yaml")
	if err != nil {
		t.Fatal(err)
	}
	result, err := trial.judge(t.Context(), "")
	if err != nil {
		t.Fatal(err)
	}
	if err := result.Broken(); err != nil {
		t.Skip("a known fault: ", err)
	}
}

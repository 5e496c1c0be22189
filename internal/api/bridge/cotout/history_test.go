package cotout

import (
	"testing"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/testkit/bridgetest"
)

func TestAMarkerIsServedFromTheStateBeforeItsHistoryComes(t *testing.T) {
	t.Parallel()
	n := &bridgetest.ScriptedNode{Fetching: 2 * backfill.StepUpdates}
	n.Keep(0, 1, append([]string{bridgetest.EventText("ford", "of the first day", time.Hour)}, make([]string, n.Fetching)...)...)
	n.Stream[0].Subject = "cot/ford"
	connect(t, n.Start(t))("of the first day")
}

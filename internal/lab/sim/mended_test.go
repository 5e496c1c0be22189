package sim

import (
	"testing"

	"tidecast/internal/testkit/longtest"
)

// Three rings in a row. With any of them broken the cut is half of what it is when all are whole.
const threeRings = `nodes: 10, radio: {latency: 80ms, jitter: 20ms, loss: 0.02}, load: [{pps: max}],
	links: [[0,1,143], [1,2,143], [2,3,143], [3,0,143], [3,4,139], [4,5,139], [5,6,139], [6,3,139], [6,7,141], [7,8,141], [8,9,141], [9,6,141]], `

func TestAMendedLoopCarriesItsCutAgain(t *testing.T) {
	longtest.Only(t)
	for name, story := range map[string]string{
		"a link returns":      "duration: 145s, events: [{at: 15s, do: link, a: 1, b: 2, pps: 0}, {at: 60s, do: link, a: 1, b: 2, pps: 143}]",
		"a tablet catches up": "duration: 115s, events: [{at: 15s, do: crash, nodes: [5]}, {at: 30s, do: restart, nodes: [5]}]",
		"under a new term": `duration: 115s, events: [{at: 15s, do: power_loss, nodes: [0, 5]}, {at: 17s, do: restart, nodes: [0]},
			{at: 30s, do: restart, nodes: [5]}]`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keepsPromises(t, start(t, threeRings+story, quick), 15_000)
		})
	}
}

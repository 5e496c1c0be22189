package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/lab/scenario"
)

func expectEveryPromiseKept(t *testing.T, text string) {
	t.Helper()
	s, err := scenario.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	run, err := New(s, Options{StandIn: true, Workers: 1})
	if err != nil {
		t.Fatal(err)
	}
	keepsPromises(t, run, 1)
}

// Three bridges of 100 packets/s join the old post's island to the spare's, and one of them is far round.
const threeBridges = `
nodes: 12
links: [[0,1,400],[0,2,400],[0,3,400],[1,2,400],[2,3,400],[1,4,100],[2,5,100],[3,6,100],
  [4,7,400],[5,8,400],[8,9,400],[9,10,400],[6,11,400],[11,7,400],[10,7,400]]
`

// Over one bridge it would take 212 s, and the deadline is 209 s.
func TestALongBranchReturnsOverTheWholeCut(t *testing.T) {
	t.Parallel()
	expectEveryPromiseKept(t, threeBridges+`
duration: 62s
load: [{at: 0s, pps: 380}]
events: [{at: 1s, do: partition, nodes: [0,1,2,3]}, {at: 56s, do: promote, spare: 7}, {at: 62s, do: heal}]`)
}

func TestABranchOfFortySecondsIsBackInAMinuteBesideAFlatOutLoad(t *testing.T) {
	t.Parallel()
	expectEveryPromiseKept(t, threeBridges+`
duration: 125s
load: [{at: 0s, pps: 380}, {at: 32s, pps: max}]
events: [{at: 1s, do: partition, nodes: [0,1,2,3]}, {at: 32s, do: promote, spare: 7}, {at: 38s, do: heal}]`)
}

// The post's ballot is cut off, and so comes after that of the spare which was promoted later.
func TestAPromotionThatWasHeldUpDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	for seed := range 4 {
		expectEveryPromiseKept(t, fmt.Sprintf(`
seed: %d
duration: 50s
nodes: 4
links: [[2,3,400],[1,2,400],[0,2,400],[1,3,400]]
load: [{at: 0s, pps: 2}]
events: [{at: 2s, do: partition, nodes: [0]}, {at: 2s, do: restart, nodes: [0]}, {at: 3s, do: promote},
  {at: 4s, do: promote, spare: 1}, {at: 5s, do: heal}]`, seed))
	}
}

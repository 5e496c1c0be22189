package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

func expectEveryPromiseKept(t *testing.T, text string) *Sim {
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
	return run
}

// expectBranchBack also needs spare 7 to have fetched a branch. One that is promoted while it lacks accepted packets
// waits for them instead, so the load must be light until the partition.
func expectBranchBack(t *testing.T, leastPackets uint64, text string) {
	t.Helper()
	if spare, _ := expectEveryPromiseKept(t, threeBridges+text).Node(7); spare.Ledger().Backlog().Fetched < leastPackets {
		t.Errorf("the spare fetched only %d packets", spare.Ledger().Backlog().Fetched)
	}
}

// Three bridges of 100 packets/s join the old post's island to the spare's, and one of them is far round.
const threeBridges = `
nodes: 12
links: [[0,1,400],[0,2,400],[0,3,400],[1,2,400],[2,3,400],[1,4,100],[2,5,100],[3,6,100],
  [4,7,400],[5,8,400],[8,9,400],[9,10,400],[6,11,400],[11,7,400],[10,7,400]]
`

// Over one bridge it would take 212 s, and the deadline is 209 s.
func TestALongBranchReturnsOverTheWholeCut(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	expectBranchBack(t, 20_000, `
duration: 64s
load: [{at: 0s, pps: 2}, {at: 3s, pps: 380}]
events: [{at: 3s, do: partition, nodes: [0,1,2,3]}, {at: 58s, do: promote, spare: 7}, {at: 64s, do: heal}]`)
}

func TestABranchOfFortySecondsIsBackInAMinuteBesideAFlatOutLoad(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	expectBranchBack(t, 11_000, `
duration: 127s
load: [{at: 0s, pps: 2}, {at: 3s, pps: 380}, {at: 34s, pps: max}]
events: [{at: 3s, do: partition, nodes: [0,1,2,3]}, {at: 34s, do: promote, spare: 7}, {at: 40s, do: heal}]`)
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

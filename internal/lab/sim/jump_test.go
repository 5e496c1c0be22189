package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestAReturningTabletsReaderWaitsOnlyForTheFramesThatItNeeds(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	for name, c := range map[string]struct {
		load, events string
		within       float64
	}{
		"short packets":           {"pps: 60, bytes: 100", "{at: 5s, do: partition, nodes: [3]}, {at: 150s, do: heal}", 30},
		"a cursor and empty disk": {"pps: 60", "{at: 148s, do: crash, nodes: [3]}, {at: 150s, do: restart, nodes: [3], disk: empty}", 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := start(t, fmt.Sprintf(`nodes: 4, links: [%s, [2,3,100]], radio: {loss: 0.02}, duration: 1h, load: [{%s}], events: [%s]`, fastCore, c.load, c.events), Options{})
			post, tablet := run.hosts[0], run.hosts[3]
			if runUntil(t, run, 150+c.within); tablet.reader.cursor.Seq+120 < post.reader.cursor.Seq {
				t.Errorf("it has %d of %d updates", tablet.reader.cursor.Seq, post.reader.cursor.Seq)
			}
			runUntil(t, run, 420)
			if lacking := tablet.node.Ledger().Status(tablet.clock()).Lacking; lacking > 0 {
				t.Errorf("its disk still lacks %d packets", lacking)
			}
		})
	}
}

func TestAnEmptiedDiskRefillsBehindLinksThatAreEachSlowerThanTheStream(t *testing.T) {
	t.Parallel()
	longtest.Only(t)
	run := start(t, fmt.Sprintf(`nodes: 5, links: [%s, [1,3,50], [2,4,50], [3,4,100]], radio: {loss: 0.02}, duration: 320s, load: [{pps: 60}],
		events: [{at: 58s, do: crash, nodes: [3, 4]}, {at: 60s, do: restart, nodes: [3, 4], disk: empty}]`, fastCore), Options{StandIn: true})
	runUntil(t, run, 310)
	if node, now := run.Node(3); node.Ledger().Status(now).Lacking > 0 {
		t.Errorf("its disk still lacks %d packets", node.Ledger().Status(now).Lacking)
	}
	keepsPromises(t, run, 19_000)
}

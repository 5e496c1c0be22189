package livemap

import (
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// The post loses its disk while the only other holders of the last updates are away.
func TestABridgeClosedAtTheNewPostStaysClosedAfterTheHeal(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	onBranch, onStream := newAtlas(), newAtlas()
	publish(t, mesh, unit("road", "DRY", 5, 51)+"\nradio check")
	for _, node := range mesh.Nodes[3:] {
		node.Await("the shared updates", func(s tidecast.Status) bool { return s.Delivered == 2 })
		node.Stop()
	}
	publish(t, mesh, unit("bridge", "OPEN", 5, 51)+"\n"+unit("road", "FLOODED", 5, 51)+"\n"+point("a call"))
	followUntil(t, mesh.Nodes[1].HTTP, onBranch, func(s state) bool { return s.Seq == 5 })
	mesh.Strand(3, 4)
	publish(t, mesh, unit("bridge", "CLOSED", 5, 51))
	mesh.StartNode(1)

	for node, a := range map[int]*atlas{1: onBranch, 3: onStream} {
		followUntil(t, mesh.Nodes[node].HTTP, a, func(s state) bool {
			return len(s.Gaps) == 0 && s.Seq > 5 && s.Features["id road"].Recovered && len(s.Features) == 3
		})
		if !strings.Contains(shown(a, "bridge"), "CLOSED") || !strings.Contains(shown(a, "road"), "FLOODED") {
			t.Errorf("the map at node %d has %s and %s", node, shown(a, "bridge"), shown(a, "road"))
		}
	}
}

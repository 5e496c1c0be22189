package node_test

import (
	"slices"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestATabletThatIsBackIsNoLongerUnanswered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	mesh.Strand(1, 2)
	mesh.StartNode(3)
	mesh.Nodes[0].Await("only the tablet that is still off", func(s tidecast.Status) bool { return slices.Equal(s.Unanswered, []string{"tablet-4"}) })
}

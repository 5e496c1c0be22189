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

func TestThePostCountsTheTabletsWhoseLagItDoesNotKnow(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	post := mesh.Nodes[0]
	post.Await("every report", func(s tidecast.Status) bool { return s.Accepting && s.LagUnknown == 0 })
	post.Stop()
	mesh.Nodes[3].Stop()
	mesh.StartNode(0)
	if s, err := post.Status(); s.LagUnknown == 0 {
		t.Errorf("a post that has just started knows every lag: %v", err)
	}
	post.Await("all reports but one", func(s tidecast.Status) bool { return s.Accepting && s.LagUnknown == 1 })
}

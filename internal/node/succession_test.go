package node_test

import (
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// withSpare has tablet-4 as a spare, once every node has the first update.
func withSpare(t *testing.T, size int) *meshtest.Mesh {
	mesh := meshtest.New(t, size)
	if _, err := mesh.Office.Spare("tablet-4"); err != nil {
		t.Fatal(err)
	}
	for i, node := range mesh.Nodes {
		node.Config.MaxLinks, node.Config.NoTakeover = size, true
		mesh.StartNode(i)
	}
	mesh.Nodes[0].Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	publishSeries(t, mesh.Nodes[0], 1, 1, 8)
	for _, node := range mesh.Nodes {
		node.Await("the first update", func(s tidecast.Status) bool { return s.Delivered == 1 })
	}
	return mesh
}

func promoteSpare(t *testing.T, mesh *meshtest.Mesh) {
	if err := mesh.Nodes[4].Promote(); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[4].Await("its term", func(s tidecast.Status) bool { return s.Accepting })
}

func TestOnlyANodeThatSawTheRoleMoveSaysWhenThatWas(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := withSpare(t, 5)
	mesh.Nodes[3].Stop()
	mesh.Nodes[0].Stop()
	promoteSpare(t, mesh)
	mesh.StartNode(3)
	for node, saw := range map[int]bool{4: true, 3: false} {
		s := mesh.Nodes[node].Await("the new post", func(s tidecast.Status) bool { return s.Post == "tablet-4" || s.Post == "#4" })
		if (s.PostChanged != nil) != saw || (s.PreviousPost != "") != saw {
			t.Errorf("node %d says that %q was the post until %v", node, s.PreviousPost, s.PostChanged)
		}
	}
}

func TestTheStateIsPartialWhileABranchWaitsForAPost(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := withSpare(t, 7)
	for _, node := range mesh.Nodes[3:] {
		node.Stop()
	}
	publishSeries(t, mesh.Nodes[0], 2, 2, 8)
	holder := mesh.Nodes[1]
	holder.Await("the branch", func(s tidecast.Status) bool { return s.Delivered == 2 })
	for _, node := range mesh.Nodes[:3] {
		node.Stop()
	}
	for i := 4; i < 7; i++ {
		mesh.StartNode(i)
	}
	promoteSpare(t, mesh)
	mesh.Nodes[5].Await("the new term", func(s tidecast.Status) bool { return s.Term > 1_000_000 })
	mesh.Nodes[4].Stop()
	mesh.StartNode(1)
	holder.Await("the new term", func(s tidecast.Status) bool { return s.Term > 1_000_000 })
	for ctx := meshtest.Context(t); ; time.Sleep(100 * time.Millisecond) {
		if state, err := holder.State(ctx, ""); err != nil {
			t.Fatal("the state is still called whole:", err)
		} else if state.Partial {
			return
		}
	}
}

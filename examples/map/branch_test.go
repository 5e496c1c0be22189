package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/meshtest"
)

// The post loses its disk while the only other holders of the last updates are away.
func TestABridgeClosedAtTheNewPostStaysClosedAfterTheHeal(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	post, onBranch, onStream := mesh.Nodes[0], newAtlas(), newAtlas()
	publish(t, mesh, unit("road", "DRY", 5, 51)+"\nradio check")
	for _, node := range mesh.Nodes[3:] {
		node.Await("the shared updates", func(s tidecast.Status) bool { return s.Delivered == 2 })
		node.Stop()
	}
	publish(t, mesh, unit("bridge", "OPEN", 5, 51)+"\n"+unit("road", "FLOODED", 5, 51)+"\n"+point("a call"))
	followUntil(t, mesh.Nodes[1].HTTP, onBranch, func(s state) bool { return s.Seq == 5 })
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	if err := os.RemoveAll(filepath.Join(post.Config.Dir, site.LogFolder)); err != nil {
		t.Fatal(err)
	}
	for _, i := range []int{0, 3, 4} {
		mesh.StartNode(i)
	}
	post.Await("two answers", func(s tidecast.Status) bool { return len(s.Unanswered) == 2 })
	if err := post.Promote(); err != nil {
		t.Fatal(err)
	}
	post.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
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

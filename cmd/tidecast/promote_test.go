package main

import (
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// The two halves of the site run in turn, so that neither hears of the other until both have a post.
func TestAPromotionAtAPostThatIsAcceptingStands(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 6)
	post, spare := mesh.Nodes[0], mesh.Nodes[5]
	mustRunSite(t, string(mesh.Office), "spare", filepath.Base(spare.Config.Dir))
	start := func(ids ...int) {
		for _, id := range ids {
			mesh.StartNode(id)
		}
	}
	start(3, 4, 5)
	noError(t, spare.Promote())
	spare.Await("its term", accepting)
	for _, node := range mesh.Nodes[3:] {
		node.Stop()
	}
	start(0, 1, 2)
	post.Await("its term", accepting)
	for range 2 { // the first only matches the spare's, whose restart then outranks it
		use(t, post, newPromoteCommand(), "", "already the post")
	}
	start(3, 4, 5)
	spare.Await("word of the higher term", func(s tidecast.Status) bool { return s.State == "fenced" })
	post.Await("its next term", accepting)
}

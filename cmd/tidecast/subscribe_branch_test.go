package main

import (
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestFromSaysThatABranchUsedItsNumbersToo(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	post := mesh.Nodes[0]
	mesh.Nodes[3].Stop()
	mesh.Nodes[4].Stop()
	use(t, post, newPublishCommand(), "", "1\n", "loser")
	mesh.Strand(3, 4)
	use(t, post, newPublishCommand(), "", "1\n", "winner")
	mesh.StartNode(1)
	mesh.StartNode(2)
	post.Await("the branch", func(s tidecast.Status) bool { return s.Delivered == 2 && s.Stranded == 0 })
	for from, wantsNotice := range map[string]bool{"1": false, "2": true} {
		_, notices, err := run(t, "subscribe", "--node", post.HTTP, "--from", from, "--count", "1")
		if noError(t, err); strings.Contains(notices, "run again with --from 1") != wantsNotice {
			t.Errorf("from %s it says %q", from, notices)
		}
	}
}

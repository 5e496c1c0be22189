package node_test

import (
	"os"
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// startWithPanel runs a post and three tablets, of which the last is a spare, until all know that those are the panel.
func startWithPanel(t *testing.T, noTakeover bool) *meshtest.Mesh {
	mesh := meshtest.New(t, 4)
	if _, err := mesh.Office.Spare("tablet-3"); err != nil {
		t.Fatal(err)
	}
	mesh.Nodes[3].Config.NoTakeover = noTakeover
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	for _, node := range mesh.Nodes {
		node.Await("its links", func(s tidecast.Status) bool { return len(s.Links) == 3 })
	}
	mesh.AwaitPanel()
	return mesh
}

func TestASpareStandsInWhileThePostIsOff(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := startWithPanel(t, false)
	post, spare := mesh.Nodes[0], mesh.Nodes[3]
	post.Stop()
	spare.Await("its term", func(s tidecast.Status) bool { return s.Accepting && s.Sure && s.StandIn })
	mesh.StartNode(0)
	post.Await("its role", func(s tidecast.Status) bool { return s.Accepting && s.Sure && !s.StandIn })
	spare.Await("its old part", func(s tidecast.Status) bool { return s.State == "following" && s.Takeover })
}

func TestATabletThatWasPutBackFromACopyHasNoVote(t *testing.T) {
	t.Parallel()
	mesh := startWithPanel(t, true)
	mesh.Nodes[3].Await("its setting", func(s tidecast.Status) bool { return !s.Takeover })
	for i, node := range mesh.Nodes {
		node.Stop()
		log, backup := filepath.Join(node.Config.Dir, site.LogFolder), filepath.Join(node.Config.Dir, "backup")
		err := os.Rename(log, backup)
		if err == nil && i > 0 {
			err = os.CopyFS(log, os.DirFS(backup))
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for i := range 3 {
		mesh.StartNode(i)
	}
	post := mesh.Nodes[0]
	answered := post.Await("two answers", func(s tidecast.Status) bool { return len(s.Unanswered) <= 1 && len(s.Panel) > 0 })
	if s := post.Await("a moment", func(s tidecast.Status) bool { return s.Uptime > answered.Uptime+1 }); s.State != "waiting for promote" {
		t.Errorf("a post with no log is %s", s.State)
	} else if s.Takeover {
		t.Error("it waits for promote, and says that it takes over by itself")
	}
}

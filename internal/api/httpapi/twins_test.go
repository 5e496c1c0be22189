package httpapi_test

import (
	"os"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// startCopy runs a copy of a node's folder, which lists one other node.
func startCopy(t *testing.T, of, beside *meshtest.Node) *tidecast.Node {
	copied := t.TempDir()
	of.Stop()
	if err := os.CopyFS(copied, os.DirFS(of.Config.Dir)); err != nil {
		t.Fatal(err)
	}
	twin, err := tidecast.Start(tidecast.Config{Dir: copied, Listen: "127.0.0.1:0", NoDiscovery: true, Peers: []string{beside.Config.Listen}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = twin.Close() })
	return twin
}

func TestThePageWarnsOfOneFolderOnTwoTabletsUntilOneStops(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	twin := startCopy(t, mesh.Nodes[2], mesh.Nodes[1])
	mesh.StartNode(2)
	tab := browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP)
	tab.Await("tablet-2 is running on two devices at once.")
	if err := twin.Close(); err != nil {
		t.Fatal(err)
	}
	tab.Until(`!document.body.innerText.includes("two devices")`)
}

func TestThePagesOfAReplacedPostAndOfACopiedOneSaySo(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 5)
	post, spare := mesh.Nodes[0], mesh.Nodes[1]
	if _, err := mesh.Office.Spare("tablet-1"); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	spare.Await("a term", func(s tidecast.Status) bool { return s.Term > 0 })
	post.Stop()
	if err := spare.Promote(); err != nil {
		t.Fatal(err)
	}
	spare.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	mesh.StartNode(0)
	tab := browsertest.Open(t, "http://"+post.HTTP)
	tab.Await("Not accepting: this node is no longer the post: tablet-1 has taken over. Point publishers at tablet-1")
	tab.Until(`document.querySelector("#verdict.slow")?.innerText.includes("This node is up to date.")`)
	tab.Picture("replaced")

	post.Stop()
	twin := startCopy(t, spare, mesh.Nodes[4])
	mesh.StartNode(1)
	tab.Visit("http://" + spare.HTTP)
	// Either may outlast the other, or neither. The advice must fit what this one is doing.
	tab.Until(`(document.querySelector("#verdict").innerText.startsWith("Not accepting")
		? /tablet-1 (has been started on a second device|is running on another device too.*Stop this one)/
		: /tablet-1 is running on two devices at once. This one is accepting updates, so stop the other/).test(document.body.innerText)`)
	tab.Picture("copied")
	spare.Await("one copy to have stopped", func(s tidecast.Status) bool {
		other, err := twin.Status()
		return !s.Accepting || err == nil && !other.Accepting
	})
}

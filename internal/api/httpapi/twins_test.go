package httpapi_test

import (
	"os"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/meshtest"
)

func TestThePageWarnsOfOneFolderOnTwoTablets(t *testing.T) {
	t.Parallel()
	mesh, copied := meshtest.New(t, 3), t.TempDir()
	if err := os.CopyFS(copied, os.DirFS(mesh.Nodes[2].Config.Dir)); err != nil {
		t.Fatal(err)
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	twin, err := tidecast.Start(tidecast.Config{Dir: copied, Listen: "127.0.0.1:0", NoDiscovery: true, Peers: mesh.Nodes[2].Config.Peers})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = twin.Close() })
	browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP).Await("tablet-2 is running on two devices at once.")
}

package node_test

import (
	"os"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/meshtest"
)

func TestAFolderInMemorySaysSoUnlessItIsAllowed(t *testing.T) {
	dir, err := os.MkdirTemp("/dev/shm", "tidecast-")
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	if err != nil || !vfs.InMemory(dir) {
		t.Skip("needs /dev/shm to be a file system in memory")
	}
	m := meshtest.New(t, 2)
	tablet := m.Nodes[1]
	if err := os.CopyFS(dir, os.DirFS(tablet.Config.Dir)); err != nil {
		t.Fatal(err)
	}
	tablet.Config.Dir = dir
	for setting, troubled := range map[string]bool{"": true, "1": false} {
		t.Setenv(vfs.InMemoryVariable, setting)
		m.StartNode(1)
		status := tablet.Await("its status", func(tidecast.Status) bool { return true })
		if tablet.Stop(); strings.Contains(status.DiskTrouble, "in memory") != troubled {
			t.Errorf("with the variable set to %q, the disk's trouble is %q", setting, status.DiskTrouble)
		}
	}
}

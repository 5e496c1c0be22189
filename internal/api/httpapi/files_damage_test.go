package httpapi_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// loseEverywhere publishes some blocks more, and restarts the site without the packet that has those bytes.
func loseEverywhere(t *testing.T, m *meshtest.Mesh, content []byte) {
	t.Helper()
	last, err := m.Nodes[0].Publish(meshtest.Context(t), "", meshtest.Noise(9, 200_000))
	if err != nil {
		t.Fatal(err)
	}
	for _, n := range m.Nodes {
		n.Await("every update", func(s tidecast.Status) bool { return s.Delivered >= last.Cursor.Seq })
	}
	for _, n := range m.Nodes {
		n.Stop()
		path := filepath.Join(n.Config.Dir, "log", "000000000000.seg")
		log, err := os.ReadFile(path)
		if err := errors.Join(err, os.WriteFile(path, bytes.Replace(log, content, make([]byte, len(content)), 1), 0o600)); err != nil || !bytes.Contains(log, content) {
			t.Fatalf("the log was not damaged: %v", err)
		}
	}
	for i := range m.Nodes {
		m.StartNode(i)
	}
	m.Nodes[0].Await("acceptance", func(s tidecast.Status) bool { return s.Accepting })
}

func TestAPartialStateDeniesNoFile(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	m, ctx := meshtest.StartUncompressed(t, 3), meshtest.Context(t)
	put(t, m.Nodes[0], "plan", []byte("go north"))
	loseEverywhere(t, m, []byte("files/plan"))
	tablet := client.New(m.Nodes[1].HTTP, "")
	_, listed := tablet.Files(ctx)
	if _, opened := tablet.OpenFile(ctx, "plan"); !errors.Is(listed, tidecast.ErrPartial) || !errors.Is(opened, tidecast.ErrPartial) {
		t.Errorf("the list gives %v, and the file %v", listed, opened)
	}
}

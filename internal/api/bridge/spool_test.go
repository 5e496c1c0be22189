package bridge

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestADamagedSpoolIsSetAsideAndAnUnusableFolderIsNamed(t *testing.T) {
	var told string
	b := &Bridge{StateDir: t.TempDir(), Notice: func(text string) { told = text }}
	path := filepath.Join(b.StateDir, "s.db")
	if err := os.WriteFile(path, bytes.Repeat([]byte("rot"), 20_000), 0o600); err != nil {
		t.Fatal(err)
	}
	s, err := b.openSpool("s")
	if err != nil || !strings.Contains(told, "s.db.damaged") || s.db.Close() != nil {
		t.Errorf("%v; it said %q", err, told)
	}
	b.StateDir = path
	if _, err := b.openSpool("s"); err == nil || !strings.Contains(err.Error(), "--state") {
		t.Error(err)
	}
}

// The spool is a copy from before the post took another update under the same name.
func TestAnOfferThatThePostRefusesForItsNameGoesUnderANewOne(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	b := &Bridge{Node: client.New(mesh.Nodes[0].HTTP, ""), StateDir: t.TempDir(), Notice: func(string) {}}
	for i, body := range []string{"first", "second"} {
		s, err := b.openSpool("s")
		if err != nil {
			t.Fatal(err)
		}
		s.found = []*message{{id: 1, Body: []byte(body), Offer: offer{Publisher: "reused", Counter: 1}}}
		o := b.newOutbox(s)
		stopSaving := inBackground(t.Context(), o.keepSaving)
		stopSending := inBackground(t.Context(), func(ctx context.Context) { o.sendLanes(ctx, b.Node) })
		awaitUpdate(mesh.Nodes[2], i+1)
		stopSending()
		stopSaving()
		if err := o.close(); err != nil {
			t.Fatal(err)
		}
	}
}

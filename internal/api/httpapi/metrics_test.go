package httpapi_test

import (
	"crypto/ed25519"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/meshtest"
)

func TestMetricsOutlastTwoRevokedMembersOfOneName(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	authority, err := mesh.Office.Authority()
	for id := site.ID(3); id <= 4 && err == nil; id++ {
		err = mesh.Nodes[0].Revoke(authority.Sign(site.Revocation{ID: id, Name: "Boat 33", Key: meshtest.Noise(byte(id), ed25519.PublicKeySize)}))
	}
	if err != nil {
		t.Fatal(err)
	}
	expect(t, mesh.Nodes[0], "GET /metrics", "", 200, `tidecast_tablet_info{state="revoked",tablet="Boat 33"} 1`)
}

func TestAPostThatWaitsOnlyForPromoteSaysSoAndRaisesTheAlert(t *testing.T) {
	t.Parallel()
	mesh, copied := meshtest.New(t, 4), filepath.Join(t.TempDir(), "copy")
	post := mesh.Nodes[0]
	if err := os.CopyFS(copied, os.DirFS(post.Config.Dir)); err != nil {
		t.Fatal(err)
	}
	post.Config.Dir = copied
	for i := range 3 {
		mesh.StartNode(i)
	}
	if s := post.Await("two answers", func(s tidecast.Status) bool { return len(s.Awaited) == 1 && s.State == "waiting for promote" }); strings.Contains(s.Reason, "by itself") {
		t.Errorf("it says %q", s.Reason)
	}
	mesh.StartNode(3)
	post.Await("every answer", func(s tidecast.Status) bool { return strings.Contains(s.Reason, "newest roster.key") })
	expect(t, post, "GET /metrics", "", 200, `tidecast_awaited_info{members=""} 1`)
}

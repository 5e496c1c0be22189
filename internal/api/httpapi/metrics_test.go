package httpapi_test

import (
	"crypto/ed25519"
	"testing"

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

package tidecast_test

import (
	"slices"
	"strings"
	"testing"

	"tidecast/internal/testkit/meshtest"
)

func TestARevokedTabletSaysSo(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	member, authority, err := mesh.Office.Revoke("tablet-3")
	if err == nil {
		err = mesh.Nodes[3].Revoke(authority.Revoke(member.ID))
	}
	if err != nil {
		t.Fatal(err)
	}
	status, err := mesh.Nodes[3].Status()
	if !slices.ContainsFunc(status.Warnings, func(w string) bool { return strings.HasPrefix(w, "tablet-3 has been revoked") }) {
		t.Errorf("its warnings are %q: %v", status.Warnings, err)
	}
}

package main

import (
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// runAt runs a command against a node, and gives what it printed.
func runAt(t *testing.T, node *meshtest.Node, args ...string) (string, error) {
	out, _, err := run(t, append(args, "--node", node.HTTP)...)
	return strings.TrimSpace(out), err
}

func mustRunAt(t *testing.T, node *meshtest.Node, args ...string) string {
	t.Helper()
	out, err := runAt(t, node, args...)
	noError(t, err)
	return out
}

func startAccepting(t *testing.T, size int) (_ *meshtest.Mesh, post *meshtest.Node) {
	mesh := meshtest.Start(t, size)
	mesh.Nodes[0].Await("acceptance", accepting)
	return mesh, mesh.Nodes[0]
}

func TestRevokingNeverGuessesWhichTabletANameMeans(t *testing.T) {
	t.Parallel()
	mesh, post := startAccepting(t, 6)
	mustRunAt(t, post, "crew", "tablet-4", "--off-duty")
	mustRunAt(t, post, "crew", "tablet-5", "--call-sign", "tablet-4")
	mustRunAt(t, post, "crew", "tablet-3", "--call-sign", "Heron")
	mesh.Nodes[1].Await("the changes", func(s tidecast.Status) bool { return s.Delivered >= 3 })
	revoke := func(node *meshtest.Node, name string) error {
		_, err := runAt(t, node, "site", "revoke", "--dir", string(mesh.Office), name)
		return err
	}
	for _, node := range mesh.Nodes[:2] {
		refusedWith(t, revoke(node, "Tablet 4"), `"tablet-4 (former) [tablet-4]" or "tablet-4 [tablet-5]"`)
		refusedWith(t, revoke(node, "Heron"), `"Heron [tablet-3]"`)
	}
	noError(t, revoke(post, "tablet-4 [tablet-5]"), revoke(post, "[tablet-5]"))
	refusedWith(t, revoke(post, "tablet-4"), "is a call sign")
	authority, err := mesh.Office.Authority()
	noError(t, err)
	if status, _ := post.Status(); !slices.Equal(status.Revoked, []string{"tablet-5"}) || len(authority.Roster()) != 5 {
		t.Errorf("the post has revoked %v, and the roster has %d members", status.Revoked, len(authority.Roster()))
	}
}

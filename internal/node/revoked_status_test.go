package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidecast"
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

func TestARevocationIsConfirmedOnlyOnceItIsSaved(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	mesh.StartNode(1)
	node := mesh.Nodes[1]
	blocked := filepath.Join(mesh.Office.Folder("tablet-1"), "log", "facts.state.new")
	member, authority, err := mesh.Office.Revoke("tablet-3")
	if err := errors.Join(err, os.MkdirAll(filepath.Join(blocked, "in the way"), 0o700)); err != nil {
		t.Fatal(err)
	}
	if err := node.Revoke(authority.Revoke(member.ID)); err == nil || !strings.Contains(err.Error(), "cannot save") {
		t.Errorf("a lone node that cannot save it answered %v", err)
	}
	if err := os.Rename(blocked, filepath.Join(t.TempDir(), "moved")); err != nil { // in one step, since the node keeps trying that name
		t.Fatal(err)
	}
	node.Await("a working disk", func(tidecast.Status) bool { return node.Revoke(authority.Revoke(member.ID)) == nil })
	if _, err := os.Stat(filepath.Join(mesh.Office.Folder("tablet-1"), "log", "facts.state")); err != nil {
		t.Error(err)
	}
}

func TestAPromotionIsConfirmedOnlyOnceItIsSaved(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	blocked := filepath.Join(mesh.Office.Folder("post"), "log", "ledger.state.new")
	if err := os.MkdirAll(filepath.Join(blocked, "in the way"), 0o700); err != nil {
		t.Fatal(err)
	}
	mesh.StartNode(0)
	node := mesh.Nodes[0]
	if err := node.Promote(); err == nil || !strings.Contains(err.Error(), "cannot save") {
		t.Errorf("a node that cannot save it answered %v", err)
	}
	if err := os.Rename(blocked, filepath.Join(t.TempDir(), "moved")); err != nil { // in one step, since the node keeps trying that name
		t.Fatal(err)
	}
	node.Await("a working disk", func(tidecast.Status) bool { return node.Promote() == nil })
}

func TestASpareThatWasRevokedWhileAwayIsToldWhenItCalls(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	_, spareErr := mesh.Office.Spare("tablet-3")
	member, authority, err := mesh.Office.Revoke("tablet-3")
	mesh.StartNode(0)
	if err := errors.Join(spareErr, err, mesh.Nodes[0].Revoke(authority.Revoke(member.ID))); err != nil {
		t.Fatal(err)
	}
	mesh.StartNode(3)
	mesh.Nodes[3].Await("the news", func(s tidecast.Status) bool {
		return slices.Contains(s.Revoked, "tablet-3") && strings.Contains(strings.Join(s.Warnings, ""), "revoked")
	})
}

func TestARevokedSpareIsToldToEnrolAndNotToMove(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	_, spareErr := mesh.Office.Spare("tablet-3")
	member, authority, err := mesh.Office.Revoke("tablet-3")
	mesh.StartNode(3)
	if err := errors.Join(spareErr, err, mesh.Nodes[3].Revoke(authority.Revoke(member.ID))); err != nil {
		t.Fatal(err)
	}
	if s, err := mesh.Nodes[3].Status(); s.PostContact != "revoked" || !strings.Contains(strings.Join(s.Warnings, ""), "enrol it anew") {
		t.Errorf("its contact is %q, and its warnings are %q: %v", s.PostContact, s.Warnings, err)
	}
}

package main

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/host/enrol"
	"tidecast/internal/testkit/meshtest"
)

// runSite runs `tidecast site ARGS` on the site in dir.
func runSite(t *testing.T, dir string, args ...string) (string, error) {
	var out strings.Builder
	cmd := newSiteCommand()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(&out)
	cmd.SetArgs(append(args, "--dir", dir))
	err := cmd.ExecuteContext(t.Context())
	return out.String(), err
}

func mustRunSite(t *testing.T, dir string, args ...string) string {
	t.Helper()
	out, err := runSite(t, dir, args...)
	if err != nil {
		t.Fatalf("site %v: %v", args, err)
	}
	return out
}

// fakeNode returns the address of an API that accepts anything, and the bodies that it was sent.
func fakeNode(t *testing.T) (string, <-chan []byte) {
	bodies := make(chan []byte, 8)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPost {
			bodies <- body
		}
		_, _ = io.WriteString(w, "null")
	}))
	t.Cleanup(node.Close)
	return node.Listener.Addr().String(), bodies
}

func TestSiteGrowsByRosterCountAndName(t *testing.T) {
	post, rosters := fakeNode(t)
	t.Setenv("TIDECAST_NODE", post)
	dir, roster := t.TempDir(), filepath.Join(t.TempDir(), "tablets.csv")
	for _, step := range [][2]string{
		{"init", "\ufeffNom;Crew\r\nÉquipe 3/B;north\r\n;\r\n"},
		{"add", "Nom\nTablet 1\nÉquipe 3/B\n"},
	} {
		if err := os.WriteFile(roster, []byte(step[1]), 0o600); err != nil {
			t.Fatal(err)
		}
		mustRunSite(t, dir, step[0], "--roster", roster, "--column", "nom")
	}
	mustRunSite(t, dir, "add", "--tablets", "1")
	mustRunSite(t, dir, "add", "../raft")
	mustRunSite(t, dir, "spare", "raft")

	const want = "0\tpost\tpost\tenrolled\n1\tÉquipe 3/B\téquipe-3-b\tenrolled\n2\tTablet 1\ttablet-1\tenrolled\n" +
		"3\ttablet-2\ttablet-2\tenrolled\n4\t../raft\traft\tenrolled\n"
	if list := mustRunSite(t, dir, "list"); list != want {
		t.Errorf("the list is\n%s", list)
	}
	spare, err := enrol.Load(filepath.Join(dir, "raft"))
	if err != nil || !spare.IsPost() || len(spare.Roster) != 5 || len(rosters) != 3 {
		t.Fatalf("raft is no spare for all five (%v), or the post got %d rosters", err, len(rosters))
	}
	for size := 3; size <= 5; size++ {
		roster, _ := spare.CutCensus(<-rosters, nil)
		if members, err := spare.CheckRoster(roster, nil); len(members) != size {
			t.Errorf("the post was told of %d members, not %d: %v", len(members), size, err)
		}
	}
}

func TestSiteAddPassesOverOnlyTheSameName(t *testing.T) {
	post, _ := fakeNode(t)
	t.Setenv("TIDECAST_NODE", post)
	dir := t.TempDir()
	mustRunSite(t, dir, "init", "Crew A+", "Boat 5")
	if _, err := runSite(t, dir, "add", "--roster", saveFile(t, "name\nCrew A-")); err == nil || !strings.Contains(err.Error(), "is taken") {
		t.Errorf("a new name with an old folder gave %v", err)
	}
	mustRunSite(t, dir, "revoke", "[Boat 5]")
	if out := mustRunSite(t, dir, "add", "--roster", saveFile(t, "name\nCREW A+\nBoat 5")); !strings.HasPrefix(out, "Boat 5 stays revoked") {
		t.Errorf("a roster with a revoked name gave %q", out)
	}
}

func TestSiteAddRefusesAnOldCopyOfTheSite(t *testing.T) {
	t.Parallel()
	mesh, backup, other := meshtest.Start(t, 3), t.TempDir(), t.TempDir()
	post := mesh.Nodes[0].HTTP
	saved, err := os.ReadFile(filepath.Join(string(mesh.Office), enrol.AuthorityFile))
	if err := errors.Join(err, os.WriteFile(filepath.Join(backup, enrol.AuthorityFile), saved, 0o600)); err != nil {
		t.Fatal(err)
	}
	mustRunSite(t, string(mesh.Office), "add", "Boat 31", "--node", post)
	if _, err := runSite(t, backup, "add", "Boat 32", "--node", post); err == nil || !strings.Contains(err.Error(), `old copy: it lacks "Boat 31"`) {
		t.Errorf("got %v", err)
	}
	mustRunSite(t, string(mesh.Office), "add", "Boat 32", "--node", post)
	mustRunSite(t, other, "init", "--tablets", "2")
	mustRunSite(t, other, "add", "Raft", "--node", post)
}

func TestSiteAddRefusesANumberThatTheNodeHasOnlyHeardToBeUsed(t *testing.T) {
	t.Parallel()
	mesh, backup := meshtest.New(t, 3), t.TempDir()
	mustRunSite(t, string(mesh.Office), "spare", "tablet-1")
	apart := t.TempDir() // in the site's folder, the spare would read the new roster within a second
	copyKeys(t, mesh.Nodes[1].Config.Dir, apart, enrol.IdentityFile, enrol.PostFile, enrol.RosterFile)
	mesh.Nodes[1].Config.Dir = apart
	for i := range mesh.Nodes {
		mesh.StartNode(i)
		defer mesh.Nodes[i].Stop() // before that folder is removed
	}
	copyKeys(t, string(mesh.Office), backup, enrol.AuthorityFile)
	mustRunSite(t, string(mesh.Office), "add", "Boat 31", "--node", mesh.Nodes[0].HTTP)
	mesh.Nodes[1].Await("the post's word", func(tidecast.Status) bool {
		known, _ := mesh.Nodes[1].Members()
		return slices.ContainsFunc(known, func(m tidecast.Member) bool { return m.Number == 3 })
	})
	_, err := runSite(t, backup, "add", "Boat 32", "--node", mesh.Nodes[1].HTTP)
	refusedWith(t, err, "old copy: it lacks member number 3")
}

func TestSiteInitWritesNothingOnABadRequest(t *testing.T) {
	for args, want := range map[string]string{
		"init":                     "say which tablets",
		"init --tablets 2 boat":    "say which tablets",
		"init --tablets -1":        "--tablets must be",
		"init --tablets 900000000": "--tablets must be",
		"init --roster absent.csv": "absent.csv",
		"init site_test.go":        "put --roster before it",
		"init boat Boat":           "is taken",
	} {
		dir := filepath.Join(t.TempDir(), "site")
		if _, err := runSite(t, dir, strings.Fields(args)...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("%s made the folder", args)
		}
	}
}

func TestSiteRevokeHandsOverASignedStatementAndCanBeRepeated(t *testing.T) {
	dir := t.TempDir()
	mustRunSite(t, dir, "init", "Boat 1", "Boat 2")
	tablet, err := enrol.Load(filepath.Join(dir, "boat-1"))
	if err != nil {
		t.Fatal(err)
	}
	node, revocations := fakeNode(t)
	broken := httptest.NewServer(http.NotFoundHandler())
	defer broken.Close()

	_, err = runSite(t, dir, "revoke", "boat 2", "--node", broken.Listener.Addr().String())
	if err == nil || !strings.Contains(err.Error(), "the mesh has not been told") {
		t.Errorf("with no node: %v", err)
	}
	mustRunSite(t, dir, "revoke", "[boat 2]", "--node", node)
	if r, err := tablet.CheckRevocation(<-revocations, nil); r.ID != 2 {
		t.Errorf("revoked member %d: %v", r.ID, err)
	}
	if list := mustRunSite(t, dir, "list"); !strings.HasSuffix(list, "boat-2\trevoked\n") {
		t.Errorf("the list is\n%s", list)
	}
}

// The post never got the newer roster, so it knows the new member only by its number.
func TestSiteAddRefusesANumberThatANodeHasSeen(t *testing.T) {
	t.Parallel()
	for _, seen := range []string{"running", "revoked"} {
		mesh, backup := meshtest.Start(t, 3), t.TempDir()
		rewrite(t, filepath.Join(backup, enrol.AuthorityFile), contentOf(t, filepath.Join(string(mesh.Office), enrol.AuthorityFile)))
		elsewhere, _ := fakeNode(t)
		mustRunSite(t, string(mesh.Office), "add", "Boat 31", "--node", elsewhere)
		if seen == "running" {
			mesh.Nodes = append(mesh.Nodes, meshtest.Open(t, mesh.Office).Nodes[3])
			mesh.StartNode(3)
		} else {
			mustRunSite(t, string(mesh.Office), "revoke", "Boat 31", "--node", mesh.Nodes[1].HTTP)
		}
		for _, node := range mesh.Nodes[:2] {
			node.Await("word of it", func(s tidecast.Status) bool { return s.HighestMember == 3 })
			if _, err := runSite(t, backup, "add", "Boat 32", "--node", node.HTTP); err == nil || !strings.Contains(err.Error(), "old copy") {
				t.Errorf("with Boat 31 %s, %s let it pass: %v", seen, node.Name(), err)
			}
		}
	}
}

func TestSiteAddDoesNotSkipItsCheckForWantOfAToken(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.Nodes[0].Token = "0123456789abcdef"
	mesh.StartNode(0)
	if _, err := runSite(t, string(mesh.Office), "add", "Boat 31", "--node", mesh.Nodes[0].HTTP); err == nil || !strings.Contains(err.Error(), "token") {
		t.Errorf("got %v", err)
	}
}

func TestSiteAddGoesOnOnceAStrayCopysTabletsAreRevoked(t *testing.T) {
	t.Parallel()
	mesh, stray := meshtest.Start(t, 3), t.TempDir()
	newest, post := string(mesh.Office), mesh.Nodes[0].HTTP
	copyKeys(t, newest, stray, enrol.AuthorityFile)
	nobody, _ := fakeNode(t)
	mustRunSite(t, newest, "add", "Boat A", "--node", post)
	mustRunSite(t, stray, "add", "Boat B", "Boat C", "--node", nobody)
	mustRunSite(t, stray, "revoke", "Boat B", "--node", post)
	mustRunSite(t, stray, "revoke", "Boat C", "--node", post)
	mustRunSite(t, newest, "add", "Boat B", "Boat C", "--node", post)
	if list := mustRunSite(t, newest, "list"); !strings.Contains(list, "boat-a\tenrolled\n5\tBoat B") {
		t.Errorf("the list is\n%s", list)
	}
	_, err := runSite(t, stray, "add", "Boat D", "--node", post)
	refusedWith(t, err, "old copy")
}

func TestSiteRevokeDoesNotTakeANumberForAName(t *testing.T) {
	dir := t.TempDir()
	mustRunSite(t, dir, "init", "Shelter", "1")
	nobody, _ := fakeNode(t)
	_, err := runSite(t, dir, "revoke", "#1", "--node", nobody)
	refusedWith(t, err, "looks like a number")
}

func TestARevokedTabletKeepsItsRowAtThePost(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	post := mesh.Nodes[0]
	mesh.Nodes[3].Stop()
	mustRunSite(t, string(mesh.Office), "revoke", "tablet-3", "--node", post.HTTP)
	post.Stop()
	mesh.StartNode(0)
	post.Await("its name", func(s tidecast.Status) bool { return s.Accepting && slices.Equal(s.Revoked, []string{"tablet-3"}) })
	if overview, err := post.Overview(); err != nil || len(overview.Tablets) != 3 || overview.Counts["revoked"] != 1 {
		t.Errorf("got %+v, %v", overview, err)
	}
}

func TestAPostWithAnOldRosterWarnsOfIt(t *testing.T) {
	t.Parallel()
	mesh, backup := meshtest.Start(t, 3), t.TempDir()
	post := mesh.Nodes[0]
	copyKeys(t, post.Config.Dir, backup, enrol.RosterFile)
	mustRunSite(t, string(mesh.Office), "add", "Boat", "--node", post.HTTP)
	outcome, err := post.Publish(meshtest.Context(t), "", []byte("which the news goes ahead of"))
	noError(t, err)
	mesh.Nodes[1].Await("the update", func(s tidecast.Status) bool { return s.Delivered >= outcome.Cursor.Seq })
	post.Stop()
	copyKeys(t, backup, post.Config.Dir, enrol.RosterFile)
	mesh.StartNode(0)
	post.Await("a warning", func(s tidecast.Status) bool {
		return strings.Contains(strings.Join(s.Warnings, ""), "old list of members")
	})
}

// The post stands in for a spare with an old roster: it has the count from before the roster was put back.
func TestRevokingThePostWithTheBackupForgetsNoLateTablet(t *testing.T) {
	for name, running := range map[string]bool{"enrolled at the running post": true, "enrolled while it was off": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mesh, backup := meshtest.Start(t, 3), t.TempDir()
			post := mesh.Nodes[0]
			copyKeys(t, post.Config.Dir, backup, enrol.RosterFile)
			old, err := mesh.Office.Authority()
			noError(t, err)
			if running {
				mustRunSite(t, string(mesh.Office), "add", "Boat", "--node", post.HTTP)
			} else {
				nobody, _ := fakeNode(t)
				post.Stop()
				mustRunSite(t, string(mesh.Office), "add", "Boat", "--node", nobody)
				mesh.StartNode(0)
			}
			// A decree returns once every fact is saved, the count included.
			noError(t, post.Appoint(old.Appoint(old.Members()[0])))
			post.Stop()
			copyKeys(t, backup, post.Config.Dir, enrol.RosterFile)
			mesh.StartNode(0)
			noError(t, post.Revoke(old.Revoke(0)))
			members, err := post.Members()
			if !slices.ContainsFunc(members, func(m tidecast.Member) bool { return m.Number == 3 }) {
				t.Errorf("it knows of %+v, %v", members, err)
			}
		})
	}
}

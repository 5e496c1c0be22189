package main

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/host/enrol"
	"tidecast/internal/testkit/longtest"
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

func TestANodeThatHasMissedEveryCallSignRevokesNoTabletByAPlainName(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, post := startAccepting(t, 6)
	mustRunAt(t, post, "publish", "first")
	stale := mesh.Nodes[3]
	stale.Await("the stream", func(s tidecast.Status) bool { return s.Delivered == 1 })
	stale.Stop()
	mustRunAt(t, post, "crew", "tablet-4", "--off-duty")
	mustRunAt(t, post, "crew", "tablet-5", "--call-sign", "tablet-4")
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	mesh.StartNode(3)
	_, err := runAt(t, stale, "site", "revoke", "--dir", string(mesh.Office), "tablet-4")
	refusedWith(t, err, `write "[tablet-4]"`)
	mustRunAt(t, stale, "site", "revoke", "--dir", string(mesh.Office), "[tablet-5]")
	if status, _ := stale.Status(); !slices.Equal(status.Revoked, []string{"tablet-5"}) {
		t.Errorf("it has revoked %v", status.Revoked)
	}
}

func TestACallSignPassesThroughAnyNumberOfShifts(t *testing.T) {
	t.Parallel()
	_, post := startAccepting(t, 4)
	for _, next := range []string{"tablet-2", "tablet-3", "[tablet-1]", "tablet-2", "[tablet-1]"} {
		mustRunAt(t, post, "crew", "tablet-1", "--off-duty")
		mustRunAt(t, post, "crew", next, "--call-sign", "tablet-1", "--on-duty")
		order, _ := tidecast.ParseCursor(mustRunAt(t, post, "publish", "--urgent", "--to", "tablet-1", "Go"))
		found := mustRunAt(t, post, "subscribe", "--json", "--from", fmt.Sprint(order.Seq), "--count", "1")
		if want := fmt.Sprintf(`"for":[%c]`, strings.Trim(next, "[]")[len("tablet-")]); !strings.Contains(found, want) {
			t.Fatalf("after %s has taken over, the order is %s", next, found)
		}
	}
	_, said, err := run(t, "publish", "--urgent", "--to", "tablet-2", "Go", "--node", post.HTTP)
	if err != nil || !strings.Contains(said, "is off duty") {
		t.Errorf("an order to a tablet that has gone home gives %q, %v", said, err)
	}
}

func TestARefusedChangeOfCrewChangesNothing(t *testing.T) {
	t.Parallel()
	_, post := startAccepting(t, 4)
	mustRunAt(t, post, "crew", "tablet-1", "--call-sign", "Heron")
	before := mustRunAt(t, post, "crew")
	for _, flags := range [][]string{
		{"--observer", "--call-sign", "Heron"}, {"--call-sign", "Egret", "--team", strings.Repeat("long", 20)},
		{"--observer", "--call-sign", "tablet-３"}, {"--observer", "--call-sign", "odd"}, {"--observer", "--team", "Heron"},
	} {
		_, err := runAt(t, post, append([]string{"crew", "tablet-2"}, flags...)...)
		if refusedWith(t, err, "nothing is changed"); mustRunAt(t, post, "crew") != before {
			t.Fatalf("%q has changed the crews", flags)
		}
	}
}

func TestWhatOutlastsAShiftTakesNoCallSign(t *testing.T) {
	t.Parallel()
	mesh, post := startAccepting(t, 4)
	mustRunAt(t, post, "crew", "tablet-3", "--call-sign", "Boat 9", "--off-duty")
	mustRunAt(t, post, "crew", "tablet-2", "--call-sign", "tablet-4")
	_, err := runAt(t, post, "site", "add", "--dir", string(mesh.Office), "boat 9")
	refusedWith(t, err, "call sign")
	if out := mustRunAt(t, post, "site", "add", "--dir", string(mesh.Office), "--tablets", "1"); !strings.Contains(out, "Enrolled tablet-5") {
		t.Errorf("it said %q", out)
	}
	_, err = runAt(t, post, "site", "spare", "--dir", string(mesh.Office), "Boat 9")
	refusedWith(t, err, `"Boat 9 [tablet-3]"`)
	_, err = runAt(t, post, "publish", "--subject", "devices/ANDROID-1", "Boat 9")
	refusedWith(t, err, `"Boat 9 [tablet-3]"`)
	mustRunAt(t, post, "publish", "--subject", "devices/ANDROID-1", "Boat 9 [tablet-3]")
}

func TestNoCallSignIsThePostsOrASparesName(t *testing.T) {
	t.Parallel()
	mesh, _ := startWithSpare(t, 5)
	post := mesh.Nodes[0]
	post.Await("the spare", func(tidecast.Status) bool {
		members, _ := post.Members()
		return slices.ContainsFunc(members, func(m tidecast.Member) bool { return m.Name == "tablet-4" && m.Appointed })
	})
	mustRunAt(t, post, "crew", "tablet-4", "--call-sign", "Shelter", "--off-duty")
	for _, name := range []string{"tablet-4", "Tablet-4", "post"} {
		_, err := runAt(t, post, "crew", "tablet-1", "--call-sign", name)
		refusedWith(t, err, "the name of a post or spare")
	}
	mustRunAt(t, post, "crew", "tablet-1", "--call-sign", "Shelter")
	mustRunAt(t, post, "crew", "tablet-2", "--off-duty")
	mustRunAt(t, post, "crew", "tablet-3", "--call-sign", "tablet-2")
	_, err := runAt(t, post, "site", "spare", "--dir", string(mesh.Office), "[tablet-2]")
	refusedWith(t, err, "another tablet's call sign")
	mustRunAt(t, post, "site", "spare", "--dir", string(mesh.Office), "[tablet-3]")
}

func TestAnObserverIsNotMadeASpareUnawares(t *testing.T) {
	t.Parallel()
	mesh, post := startAccepting(t, 4)
	mustRunAt(t, post, "crew", "tablet-3", "--observer")
	_, err := runAt(t, post, "site", "spare", "--dir", string(mesh.Office), "tablet-3")
	refusedWith(t, err, "is an observer")
	_, err = mesh.Office.Spare("tablet-3") // as with no node in reach
	noError(t, err)
	mesh.Nodes[3].Stop()
	mesh.StartNode(3)
	isWarned := func(s tidecast.Status) bool {
		return strings.Contains(strings.Join(s.Warnings, " "), "marked as an observer")
	}
	post.Await("a warning", isWarned)
	mustRunAt(t, post, "crew", "tablet-3", "--no-observer")
	post.Await("its end", func(s tidecast.Status) bool { return !isWarned(s) })
}

func TestAFoundTabletIsEnrolledAnewInItsOwnFolder(t *testing.T) {
	t.Parallel()
	mesh, found := startWithSpare(t, 5)
	post, dir, device := mesh.Nodes[0], string(mesh.Office), filepath.Join(t.TempDir(), "device")
	found.Stop()
	noError(t, os.Rename(found.Config.Dir, device))
	mustRunAt(t, post, "site", "add", "--dir", dir, "Boat 17")
	_, err := runSite(t, dir, "install", "Boat 17", device)
	refusedWith(t, err, "first revoke")
	_, _, err = mesh.Office.Revoke("tablet-4")
	noError(t, err)
	mustRunSite(t, dir, "install", "Boat 17", device)
	if identity, err := enrol.Load(device); err != nil || identity.IsPost() {
		t.Fatalf("the folder has a spare's keys, or gives %v", err)
	}
	found.Config.Dir = device
	mesh.StartNode(4)
	found.Await("the post", func(s tidecast.Status) bool { return s.Name == "Boat 17" && s.PostContact == tidecast.PostHeard })
}

func TestTheListOfMembersHasNoFormulas(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	mustRunSite(t, dir, "init", "--roster", saveFile(t, "name,team\n=1+1,=2+3\n@HQ,North\n"))
	if out := mustRunSite(t, dir, "list"); !strings.Contains(out, "\t'=1+1\t1-1\tenrolled\t'=2+3\n") || !strings.Contains(out, "\t'@HQ\t") {
		t.Errorf("it prints %q", out)
	}
}

func TestACallThatARestartedPostTakesAtOnceKeepsItsCallSign(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, post := startAccepting(t, 3)
	mustRunAt(t, post, "crew", "tablet-2", "--off-duty")
	mustRunAt(t, post, "crew", "tablet-1", "--call-sign", "tablet-2")
	subjects := 0
	noError(t, post.PublishStream(t.Context(), tidecast.Stream{Bodies: meshtest.Bodies(t.Context(), 1, 30000, 100), Label: func([]byte) (tidecast.Label, error) {
		subjects++
		return tidecast.Label{Subject: fmt.Sprint("gauges/", subjects)}, nil
	}}))
	post.Stop()
	mustRunAt(t, mesh.Nodes[1], "send", "SOS: taking water")
	mesh.StartNode(0)
	mustRunAt(t, post, "crew", "tablet-2", "--off-duty") // its table is still loading
	if out := mustRunAt(t, post, "crew", "[tablet-1]"); !strings.Contains(out, "off duty") {
		t.Errorf("another tablet was set off duty: %q", out)
	}
	post.Await("the call", func(s tidecast.Status) bool { return s.Delivered >= 30004 })
	if out := mustRunAt(t, mesh.Nodes[2], "subscribe", "--json", "--from", "1", "--count", "30004"); !strings.Contains(out, `"call_sign":"tablet-2"`) {
		t.Error("the stream has no call sign")
	}
	post.Stop()
	if out, _, _ := run(t, "read", "--sender", "tablet-2", post.Config.Dir); !strings.Contains(out, "taking water") {
		t.Errorf("the record has %q", out)
	}
}

package main

import (
	"archive/zip"
	"encoding/hex"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/base/vfs"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger/facts"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/store"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func noError(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

func refusedWith(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func copyKeys(t *testing.T, from, to string, names ...string) {
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(from, name))
		noError(t, err, os.WriteFile(filepath.Join(to, name), text, 0o600))
	}
}

func accepting(s tidecast.Status) bool { return s.Accepting }

// startWithSpare runs a site whose last node is a spare.
func startWithSpare(t *testing.T, size int) (*meshtest.Mesh, *meshtest.Node) {
	mesh := meshtest.New(t, size)
	spare := mesh.Nodes[size-1]
	mustRunSite(t, string(mesh.Office), "spare", filepath.Base(spare.Config.Dir))
	for i := range size {
		mesh.StartNode(i)
	}
	mesh.Nodes[0].Await("its term", accepting)
	for _, node := range mesh.Nodes { // the post accepts once any two have it
		node.Await("the first term", func(s tidecast.Status) bool { return s.Term > 0 })
	}
	return mesh, spare
}

func TestPromotingNeedsTheFolderOrTheToken(t *testing.T) {
	t.Parallel()
	mesh, spare := startWithSpare(t, 4)
	ask := func(method, path string, proof []byte, into any) int {
		request, err := http.NewRequestWithContext(t.Context(), method, "http://"+spare.HTTP+path, nil)
		noError(t, err)
		request.Header.Set(apiwire.ProofHeader, hex.EncodeToString(proof))
		response, err := http.DefaultClient.Do(request)
		noError(t, err)
		noError(t, json.NewDecoder(response.Body).Decode(into), response.Body.Close())
		return response.StatusCode
	}
	identity, err := enrol.Load(spare.Config.Dir)
	noError(t, err)
	for _, proof := range [][]byte{nil, identity.Proof("")} {
		if code := ask("POST", "/v1/promote", proof, new(any)); code != http.StatusForbidden {
			t.Errorf("proof %x got %d", proof, code)
		}
	}
	node := client.New(spare.HTTP, "")
	refusedWith(t, node.PromoteWithKeys(t.Context(), mesh.Nodes[1].Config.Dir), "proof")
	refusedWith(t, node.PromoteWithKeys(t.Context(), t.TempDir()), "can read its folder")
	if status, _ := spare.Status(); status.Role != "spare" {
		t.Fatalf("the spare is now a %s", status.Role)
	}

	var challenge apiwire.Challenge
	ask("GET", "/v1/challenge", nil, &challenge)
	for _, want := range []int{http.StatusOK, http.StatusForbidden} {
		if code := ask("POST", "/v1/promote", identity.Proof(challenge.Text), new(any)); code != want {
			t.Errorf("got %d, want %d", code, want)
		}
	}
	var callers errgroup.Group
	for range 8 {
		callers.Go(func() error { return node.Promote(t.Context()) })
	}
	noError(t, callers.Wait())
	spare.Await("its term", accepting)

	post := mesh.Nodes[0]
	post.Stop()
	post.Token = "a-token-of-some-length"
	mesh.StartNode(0)
	refusedWith(t, client.New(post.HTTP, "").Promote(t.Context()), "token")
	noError(t, client.New(post.HTTP, post.Token).PromoteWithKeys(t.Context(), "no such folder"))
}

func TestASparesPostKeyDoesNotWorkInAnotherFolder(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mustRunSite(t, string(mesh.Office), "spare", "tablet-2")
	copyKeys(t, mesh.Nodes[2].Config.Dir, mesh.Nodes[1].Config.Dir, enrol.PostFile, enrol.RosterFile)
	_, err := tidecast.Start(mesh.Nodes[1].Config)
	refusedWith(t, err, "made for another member")
}

func TestARevokedSparesPromotionDoesNotComeBackWithItsTablets(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, spare := startWithSpare(t, 6)
	post, ctx := mesh.Nodes[0], meshtest.Context(t)
	turn := func(stop, start []int) {
		for _, i := range stop {
			mesh.Nodes[i].Stop()
		}
		for _, i := range start {
			mesh.StartNode(i)
		}
	}
	turn([]int{3, 4, 5}, nil)
	mustRunSite(t, string(mesh.Office), "revoke", "tablet-5", "--node", mesh.Nodes[1].HTTP)
	turn([]int{0, 1, 2}, []int{3, 4, 5})
	noError(t, client.New(spare.HTTP, "").Promote(ctx))
	spare.Await("its term", accepting)
	_, err := spare.Publish(ctx, "", []byte("false"))
	noError(t, err)
	turn(nil, []int{1, 2, 0})
	post.Await("its term", accepting)
	outcome, err := post.Publish(ctx, "", []byte("true"))
	noError(t, err)
	for _, tablet := range mesh.Nodes[1:5] {
		tablet.Await("the post's term", func(s tidecast.Status) bool { return s.Term < 1_000_000 && s.Delivered == outcome.Cursor.Seq })
		if updates, err := tablet.Read(ctx, tidecast.Cursor{}); err != nil || len(updates) != 1 || string(updates[0].Body) != "true" {
			t.Errorf("%s has %+v, %v", tablet.Name(), updates, err)
		}
	}
}

func TestAPromotionThatTheRevokingNodeMissedIsWithheldUntilItIsRepublished(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, spare := startWithSpare(t, 5)
	stale, ctx := mesh.Nodes[1], meshtest.Context(t)
	stale.Stop()
	noError(t, spare.Promote())
	spare.Await("its term", accepting)
	_, err := spare.Publish(ctx, "", []byte("accepted"))
	noError(t, err)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	mesh.StartNode(1)
	out, err := program(t, "site", "revoke", "tablet-4", "--dir", string(mesh.Office), "--node", stale.HTTP).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "is withheld") {
		t.Errorf("%v: %s", err, out)
	}
	for _, i := range []int{0, 2, 3} {
		mesh.StartNode(i)
	}
	post := mesh.Nodes[0]
	post.Await("word of what is withheld", func(s tidecast.Status) bool { return len(s.Withheld) == 1 && s.Withheld[0].Known == 1 })
	noError(t, post.Promote())
	if status := post.Await("its term", accepting); status.Delivered != 0 {
		t.Error("it was published unasked")
	}
	response, err := http.Post("http://"+post.HTTP+"/v1/republish?post=tablet-4", "", nil) //nolint:noctx // it is answered at once
	if noError(t, err, response.Body.Close()); response.StatusCode != http.StatusForbidden {
		t.Errorf("a ruling with no proof got %s", response.Status)
	}
	noError(t, program(t, "republish", "Tablet 4", "--node", post.HTTP).Run())
	if updates, err := stale.Read(ctx, tidecast.Cursor{}); err != nil || string(updates[0].Body) != "accepted" {
		t.Errorf("got %+v, %v", updates, err)
	}
}

// revokeThroughAStaleTablet revokes the post through tablet 1, which has missed a term with an update in it, and starts the other tablets.
func revokeThroughAStaleTablet(t *testing.T, flags ...string) (_ *meshtest.Mesh, said string) {
	longtest.Only(t)
	t.Parallel()
	mesh, _ := startWithSpare(t, 5)
	post, stale, ctx := mesh.Nodes[0], mesh.Nodes[1], meshtest.Context(t)
	stale.Stop()
	post.Stop()
	noError(t, os.RemoveAll(filepath.Join(post.Config.Dir, "log")))
	mesh.StartNode(0)
	noError(t, post.Promote())
	post.Await("its term", accepting)
	_, err := post.Publish(ctx, "", []byte("accepted"))
	noError(t, err)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	mesh.StartNode(1)
	out, err := program(t, append([]string{"site", "revoke", "post", "--dir", string(mesh.Office), "--node", stale.HTTP}, flags...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for _, i := range []int{2, 3, 4} {
		mesh.StartNode(i)
	}
	return mesh, string(out)
}

// hasSavedAnInventory looks in a node's file of facts.
func hasSavedAnInventory(t *testing.T, node *meshtest.Node) bool {
	copies, _ := store.Remnants(vfs.ReadFolder(filepath.Join(node.Config.Dir, "log")), facts.FileName)
	return slices.ContainsFunc(copies, func(data []byte) bool {
		var saved struct{ Facts [][]byte }
		noError(t, json.Unmarshal(data, &saved))
		return slices.ContainsFunc(saved.Facts, func(fact []byte) bool { return message.KindOf(fact) == message.KindInventory })
	})
}

func TestANodeThatHearsNobodyEndsNoTermOfAFormerPost(t *testing.T) {
	mesh, said := revokeThroughAStaleTablet(t)
	if !strings.Contains(said, "Run this again") || !strings.Contains(said, "--sure") {
		t.Errorf("it said %s", said)
	}
	if updates, err := mesh.Nodes[1].Read(meshtest.Context(t), tidecast.Cursor{}); err != nil || string(updates[0].Body) != "accepted" {
		t.Errorf("got %+v, %v", updates, err)
	}
	if mesh.Nodes[1].Stop(); hasSavedAnInventory(t, mesh.Nodes[1]) {
		t.Error("it has left little room for the facts that it has missed")
	}
}

func TestAnOperatorWhoIsSureEndsAThiefsTermThroughANodeThatHearsNobody(t *testing.T) {
	mesh, _ := revokeThroughAStaleTablet(t, "--sure")
	mesh.Nodes[2].Await("the update to be withheld", func(s tidecast.Status) bool {
		return len(s.Withheld) == 1 && s.Withheld[0].Known == 1 && s.Delivered == 0
	})
	if mesh.Nodes[1].Stop(); !hasSavedAnInventory(t, mesh.Nodes[1]) {
		t.Error("no inventory has followed the revocation")
	}
}

func TestRevokingFailsIfTheNodeKnowsAnotherKeyByThatName(t *testing.T) {
	t.Parallel()
	mesh, second := meshtest.Start(t, 3), t.TempDir()
	post := mesh.Nodes[0]
	copyKeys(t, string(mesh.Office), second, enrol.AuthorityFile)
	nobody, _ := fakeNode(t)
	mustRunSite(t, string(mesh.Office), "add", "Boat", "--node", post.HTTP)
	mustRunSite(t, second, "add", "Boat", "--node", nobody)
	_, err := runSite(t, second, "revoke", "Boat", "--node", post.HTTP)
	refusedWith(t, err, "NOT revoked")
	if status, _ := post.Status(); slices.Contains(status.Revoked, "Boat") {
		t.Errorf("the post lists %q as revoked", status.Revoked)
	}
}

func TestRevokingThroughAPlainTabletFailsIfThePostKnowsAnotherKeyByThatName(t *testing.T) {
	t.Parallel()
	mesh, second := meshtest.Start(t, 3), t.TempDir()
	copyKeys(t, string(mesh.Office), second, enrol.AuthorityFile)
	nobody, _ := fakeNode(t)
	mustRunSite(t, string(mesh.Office), "add", "Boat", "--node", mesh.Nodes[0].HTTP)
	mustRunSite(t, second, "add", "Boat", "--node", nobody)
	tablet := mesh.Nodes[1]
	tablet.Await("the post's pulse", func(tidecast.Status) bool {
		tenure, _ := tablet.Tenure(nil)
		return tenure.Live
	})
	_, err := runSite(t, second, "revoke", "Boat", "--node", tablet.HTTP)
	refusedWith(t, err, "NOT revoked")
	mustRunSite(t, string(mesh.Office), "revoke", "Boat", "--node", tablet.HTTP)
}

func TestRevokingFromAnOldCopyOfTheSiteCutsOffOnlyItsOwnTablet(t *testing.T) {
	t.Parallel()
	office, old := meshtest.New(t, 2).Office, t.TempDir()
	copyKeys(t, string(office), old, enrol.AuthorityFile)
	nobody, _ := fakeNode(t)
	mustRunSite(t, string(office), "add", "Boat", "--node", nobody)
	mustRunSite(t, old, "add", "Raft", "--node", nobody)
	mesh := meshtest.Open(t, office)
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post := mesh.Nodes[0]
	post.Await("its term", accepting)
	mustRunSite(t, old, "revoke", "Raft", "--node", post.HTTP)
	if _, err := post.Publish(meshtest.Context(t), "", []byte("which needs Boat as a witness")); err != nil {
		t.Error(err)
	}
	if status, _ := post.Status(); !slices.Equal(status.Revoked, []string{"Raft"}) {
		t.Errorf("the post lists %q as revoked", status.Revoked)
	}
}

// releasedSite runs what the first release stored: test/formats says what that is. Tablet 3 is its spare.
func releasedSite(t *testing.T) *meshtest.Mesh {
	archive, err := zip.OpenReader("../../test/formats/testdata/format1.zip")
	noError(t, err)
	dir := t.TempDir()
	noError(t, os.CopyFS(dir, archive), archive.Close())
	mesh := meshtest.Open(t, enrol.Office(filepath.Join(dir, "site")))
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	if status := mesh.Nodes[0].PromoteIfCopied(); !strings.Contains(strings.Join(status.Warnings, ""), "site upgrade") {
		t.Errorf("the warnings are %q", status.Warnings)
	}
	return mesh
}

// stolenKeyFails moves a shared post.key into tablet 5's folder, and tries to promote that.
func stolenKeyFails(t *testing.T, mesh *meshtest.Mesh, loot string) {
	post, thief := mesh.Nodes[0], mesh.Nodes[5]
	status := post.Await("a term under its own key", func(s tidecast.Status) bool { return s.Accepting && len(s.Warnings) == 0 })
	thief.Await("that term", func(s tidecast.Status) bool { return s.Term == status.Term })
	thief.Stop()
	copyKeys(t, loot, thief.Config.Dir, enrol.PostFile, enrol.RosterFile)
	mesh.StartNode(5)
	refusedWith(t, thief.Promote(), "retired")
	thief.Await("a warning", func(s tidecast.Status) bool {
		return strings.Contains(strings.Join(s.Warnings, ""), "cannot be promoted")
	})
}

func TestRevokingASpareOfAnOlderSiteEndsTheSharedKey(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := releasedSite(t)
	mesh.Nodes[0].Await("the spare's branch, which would otherwise be withheld", func(s tidecast.Status) bool { return s.Delivered == 67 && s.Stranded == 0 })
	mustRunSite(t, string(mesh.Office), "revoke", "tablet-3", "--node", mesh.Nodes[1].HTTP)
	stolenKeyFails(t, mesh, mesh.Nodes[3].Config.Dir)
}

// Another copy of the site's folder may have made it a spare.
func TestRevokingAnyTabletOfAnOlderSiteEndsTheSharedKey(t *testing.T) {
	t.Parallel()
	mesh, loot := releasedSite(t), t.TempDir()
	copyKeys(t, mesh.Nodes[3].Config.Dir, loot, enrol.PostFile, enrol.RosterFile)
	if out := mustRunSite(t, string(mesh.Office), "revoke", "tablet-4", "--node", mesh.Nodes[0].HTTP); !strings.Contains(out, "is retired") {
		t.Fatalf("it said %s", out)
	}
	stolenKeyFails(t, mesh, loot)
}

func TestAnOlderSiteIsUpgradedWithNoFileCarried(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := releasedSite(t), meshtest.Context(t)
	office, spare := t.TempDir(), mesh.Nodes[3] // apart from the nodes, whose folders stay as they were
	copyKeys(t, string(mesh.Office), office, enrol.AuthorityFile)
	noError(t, os.Mkdir(filepath.Join(office, "tablet-3"), 0o700))
	copyKeys(t, spare.Config.Dir, filepath.Join(office, "tablet-3"), enrol.PostFile)
	for range 2 {
		if out := mustRunSite(t, office, "upgrade", "--node", mesh.Nodes[2].HTTP); !strings.Contains(out, "own: post, tablet-3.") {
			t.Errorf("it said %s", out)
		}
	}
	stolenKeyFails(t, mesh, spare.Config.Dir)

	mesh.Nodes[0].Stop()
	noError(t, spare.Promote())
	spare.Await("its term", accepting)
	outcome, err := spare.Publish(ctx, "", []byte("new"))
	noError(t, err)
	// A tablet that starts from nothing checks the whole history, under all three keys.
	tablet := mesh.Nodes[2]
	tablet.Stop()
	noError(t, os.RemoveAll(filepath.Join(tablet.Config.Dir, "log")))
	mesh.StartNode(2)
	tablet.Await("everything", func(s tidecast.Status) bool { return s.Delivered >= max(outcome.Cursor.Seq, 67) })
}

func TestATokenFilePastItsLimitIsRefused(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	noError(t, os.WriteFile(path, nil, 0o600), os.Truncate(path, 1<<36))
	_, err := runSite(t, t.TempDir(), "revoke", "boat", "--token-file", path)
	refusedWith(t, err, "limit of 4096 bytes")
}

// The crew cannot know that the post has restarted, and a tablet's loss is no reason to risk the post's own term.
func TestRevokingAPlainTabletOfAnOlderSiteWithNoPostInReachEndsNoTerm(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := releasedSite(t)
	crew, term := mesh.Nodes[1], mesh.Nodes[0].Await("its term", accepting).Term
	hears := func(live bool) func(tidecast.Status) bool {
		return func(s tidecast.Status) bool {
			tenure, err := crew.Tenure(nil)
			return err == nil && s.Term == term && tenure.Informed && tenure.Live == live
		}
	}
	crew.Await("the post", hears(true))
	mesh.Nodes[0].Stop()
	crew.Await("its silence", hears(false))
	out, err := program(t, "site", "revoke", "tablet-4", "--dir", string(mesh.Office), "--node", crew.HTTP).CombinedOutput()
	authority, authorityErr := mesh.Office.Authority()
	noError(t, err, authorityErr)
	if tenure, err := crew.Tenure(authority.SharedKey()); err != nil || tenure.Settled || !strings.Contains(string(out), "Run this again") {
		t.Errorf("the shared key has %+v, %v, and the command said %s", tenure, err, out)
	}
}

func TestRevokingThroughANodeThatCanTellNobodySaysSo(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	mesh.StartNode(1)
	revoke := func(name string) (string, error) {
		out, err := program(t, "site", "revoke", name, "--dir", string(mesh.Office), "--node", mesh.Nodes[1].HTTP).CombinedOutput()
		return string(out), err
	}
	if out, err := revoke("[tablet-2]"); err != nil || !strings.Contains(out, "nobody has been told") || strings.Contains(out, "is telling") {
		t.Errorf("with no link: %v: %s", err, out)
	}
	member, authority, err := mesh.Office.Revoke("tablet-1")
	noError(t, err, mesh.Nodes[1].Revoke(authority.Revoke(member.ID)))
	if out, err := revoke("[tablet-3]"); err == nil || !strings.Contains(out, "is itself revoked") {
		t.Errorf("through a revoked node: %v: %s", err, out)
	}
}

func TestRevokingThroughNodesThatHearNoPostSaysSo(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.StartNode(0)
	mesh.StartNode(1)
	mesh.Nodes[0].Await("a link", func(s tidecast.Status) bool { return len(s.Links) > 0 })
	out, err := program(t, "site", "revoke", "[tablet-2]", "--dir", string(mesh.Office), "--node", mesh.Nodes[0].HTTP).CombinedOutput()
	if err != nil || !strings.Contains(string(out), "through a node that is in the mesh") {
		t.Errorf("%v: %s", err, out)
	}
}

func TestARevocationGoesThroughOneNodeThatItDoesNotRevokeOrIsNotBegun(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 4)
	mesh.StartNode(0)
	mesh.StartNode(1)
	dir, post, stolen := string(mesh.Office), mesh.Nodes[0].HTTP, mesh.Nodes[1].HTTP
	for nodes, want := range map[string]string{post + "," + stolen: "one node", stolen: "itself", mesh.Nodes[2].HTTP: "NOT revoked"} {
		if _, err := runSite(t, dir, "revoke", "[Tablet 1]", "--node", nodes); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if list := mustRunSite(t, dir, "list"); strings.Contains(list, "\trevoked") {
		t.Errorf("the list is\n%s", list)
	}
	_, _, err := mesh.Office.Revoke("tablet-1") // as by a command that was killed
	noError(t, err)
	if _, err := runSite(t, dir, "add", "Boat 31", "--node", post); err == nil || !strings.Contains(err.Error(), `revoke "tablet-1"`) {
		t.Errorf("the post was given a roster that only strikes it off: %v", err)
	}
}

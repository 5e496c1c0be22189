package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// use runs a client command against a node, and checks that its output or error contains want.
func use(t *testing.T, node *meshtest.Node, cmd *cobra.Command, input, want string, args ...string) string {
	t.Helper()
	var out, notices bytes.Buffer
	cmd.SetArgs(append(args, "--node", node.HTTP))
	cmd.SetIn(strings.NewReader(input))
	cmd.SetOut(&out)
	cmd.SetErr(&notices)
	cmd.SilenceUsage = true
	if err := cmd.ExecuteContext(meshtest.Context(t)); err != nil {
		fmt.Fprint(&out, "error: ", err)
	}
	if got := out.String(); !strings.Contains(got, want) || strings.Contains(got, "error: ") != strings.Contains(want, "error: ") {
		t.Fatalf("%s %q printed %.300q and %q, want %q", cmd.Name(), args, got, notices.String(), want)
	}
	return out.String()
}

func saveFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestPublishAndSubscribe(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[2]
	use(t, post, newPublishCommand(), "", "1\n2\n", "one", "two")
	use(t, post, newPublishCommand(), "\ufeffthree\r\n\r\nfour", "3\n4\n", "--key", "k")
	use(t, post, newPublishCommand(), "three\nfour\nfive\n", "3\n4\n5\n", "--key", "k")
	use(t, post, newPublishCommand(), "", "error: refused: this key", "--key", "k", "other")
	use(t, post, newPublishCommand(), "", "6\n", "--file", saveFile(t, "two\nlines\xff"))
	use(t, post, newPublishCommand(), "", "error: ", "--file", saveFile(t, "x"), "--file", saveFile(t, strings.Repeat("x", tidecast.MaxUpdate+1)))
	use(t, post, newPublishCommand(), "c2V2ZW4=\n!", "7\nerror: line 2", "--base64")
	use(t, tablet, newPublishCommand(), "", "error: refused: this node is not the post", "x")

	cursor := filepath.Join(t.TempDir(), "cursor")
	read := use(t, tablet, newSubscribeCommand(), "", "", "--from=2", "--count=2", "--cursor", cursor) +
		use(t, post, newSubscribeCommand(), "", "", "--from=2", "--count=4", "--cursor", cursor)
	if read != "two\nthree\nfour\nfive\ntwo\nlines\xff\nseven\n" {
		t.Errorf("read %q", read)
	}
	use(t, tablet, newSubscribeCommand(), "", `"base64":"dHdvCmxpbmVz/w=="`, "--json", "--count=1", "--cursor", saveFile(t, "\ufeff5\r\n"))
	use(t, tablet, newSubscribeCommand(), "", "error: ", "--cursor", saveFile(t, "a shopping list"))

	use(t, post, newStatusCommand(), "", "7 updates")
	var status tidecast.Status
	if err := json.Unmarshal([]byte(use(t, post, newStatusCommand(), "", "", "--json")), &status); err != nil || len(status.Links) != 2 {
		t.Errorf("the status is %+v, %v", status, err)
	}
	post.Stop()
	if said := use(t, post, newPublishCommand(), "", "error: ", "--patience=1s", "x"); !strings.Contains(said, "no answer from a node at "+post.HTTP) {
		t.Errorf("with the post stopped, it said %q", said)
	}
}

func TestPublishRefusesSlips(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "", "error: an argument, which is an update, is empty", "a", "")
	use(t, post, newPublishCommand(), "", "error: -, which is an update, is empty", "--file", "-")
	use(t, post, newPublishCommand(), "a", "error: to read standard input", "-")
	use(t, post, newPublishCommand(), "", "error: unknown shorthand flag: '5' in -5 °C (put -- before", "-5 °C")
	use(t, post, newPublishCommand(), "", "error: --patience must be", "--patience=-1s", "a")
	use(t, post, newPublishCommand(), "", "1\n", "first")
}

func TestPublishSaysHowToGoOnAfterABadLine(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	_, key, _ := strings.Cut(use(t, post, newPublishCommand(), "YQ==\n!", "1\nerror: line 2", "--base64"), "--key ")
	use(t, post, newPublishCommand(), "YQ==\nYg==", "1\n2\n", "--base64", "--key", key)
}

func TestPublishWithPatienceWaitsForAPostThatIsDown(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	mesh.Nodes[0].Stop()
	publish := program(t, "publish", "--patience=0", "--node", mesh.Nodes[0].HTTP, "x")
	awaitLine(t, publish, publish.StderrPipe, "retrying")
	mesh.StartNode(0)
	if err := publish.Wait(); err != nil {
		t.Error(err)
	}
}

func TestPublishOutlivesTheReaderOfItsNumbers(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const count = 3 * tidecast.MaxWindow
	post := meshtest.Start(t, 3).Nodes[0]
	var notices strings.Builder
	publish := program(t, "publish", "--node", post.HTTP)
	publish.Stdin, publish.Stderr = strings.NewReader(strings.Repeat("x\n", count)), &notices
	_ = awaitLine(t, publish, publish.StdoutPipe, "1").Close()
	if err := publish.Wait(); err == nil || !strings.Contains(notices.String(), "every update is published") {
		t.Errorf("it ended with %v and %q", err, &notices)
	}
	post.Await("every update", func(s tidecast.Status) bool { return s.Delivered == count })
}

// fullPipe is the writing end of a pipe that nobody reads, with no room left.
func fullPipe(t *testing.T) *os.File {
	t.Helper()
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = r.Close(), w.Close() })
	for written := 0; written == 0; { // a busy machine may not begin to write before the deadline
		if err := w.SetWriteDeadline(time.Now().Add(200 * time.Millisecond)); err != nil {
			t.Fatal(err)
		}
		if written, err = w.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
			t.Fatalf("the pipe took %d bytes: %v", written, err)
		}
	}
	return w
}

func TestPublishInterruptedOnAFullPipeGivesItsKey(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var notices strings.Builder
	publish := program(t, "publish", "--node", post.HTTP)
	publish.Stdin, publish.Stderr = strings.NewReader(strings.Repeat("x\n", 1_000_000)), &notices
	publish.Stdout = fullPipe(t)
	if err := publish.Start(); err != nil {
		t.Fatal(err)
	}
	var delivered uint64
	var movedAt time.Time
	post.Await("a publisher stuck on its pipe", func(s tidecast.Status) bool {
		if s.Delivered != delivered {
			delivered, movedAt = s.Delivered, time.Now()
		}
		return delivered > 0 && time.Since(movedAt) > time.Second
	})
	_ = publish.Process.Signal(os.Interrupt)
	if err := publish.Wait(); err == nil || !strings.Contains(notices.String(), "interrupted") || !strings.Contains(notices.String(), "--key") {
		t.Errorf("it ended with %v and %q", err, &notices)
	}
}

func TestPromoteClaimsNothingOfAPostThatLacksTablets(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	mesh.Nodes[2].Stop()
	mesh.Nodes[0].Await("its refusal", func(s tidecast.Status) bool { return !s.Accepting })
	out, err := program(t, "promote", "--wait=0", "--node", mesh.Nodes[0].HTTP).CombinedOutput()
	if said := string(out); err == nil || !strings.Contains(said, "already the post") || strings.Contains(said, "Every tablet") {
		t.Errorf("it ended with %v and %q", err, said)
	}
}

func TestPublishGivesUpWithTheReason(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 2).Nodes[0]
	post.Await("its term to open", func(s tidecast.Status) bool { return strings.Contains(s.Reason, "up to date") })
	got := use(t, post, newPublishCommand(), "", "error: ", "--patience=100ms", "x")
	if !strings.Contains(got, "two") {
		t.Errorf("%q does not say that the post needs two other nodes", got)
	}
}

// The post loses its disk while the only other holders of an update are away.
func TestPromoteNamesTheSilentAndAReaderIsToldOfTheBranch(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	post, cursor := mesh.Nodes[0], filepath.Join(t.TempDir(), "cursor")
	use(t, post, newPromoteCommand(), "", "already the post")
	use(t, mesh.Nodes[1], newPromoteCommand(), "", "error: tablet-1: this node does not have the post's key")
	mesh.Nodes[3].Stop()
	mesh.Nodes[4].Stop()
	use(t, post, newPublishCommand(), "", "1\n", "stranded")
	use(t, mesh.Nodes[1], newSubscribeCommand(), "", "stranded\n", "--count=1", "--cursor", cursor)
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	if err := os.RemoveAll(filepath.Join(post.Config.Dir, site.LogFolder)); err != nil {
		t.Fatal(err)
	}
	for _, i := range []int{0, 3, 4} {
		mesh.StartNode(i)
	}
	post.Await("two answers", func(s tidecast.Status) bool { return len(s.Unanswered) == 2 })
	use(t, post, newStatusCommand(), "", "waiting for promote")
	use(t, post, newPromoteCommand(), "", "Not answered: 2: tablet-1, tablet-2\npost is the post in term")
	use(t, post, newPublishCommand(), "", "1\n", "fresh")

	mesh.StartNode(1)
	use(t, post, newSubscribeCommand(), "", `"text":"stranded","recovered":true`, "--json", "--from=2", "--count=1")
	use(t, post, newSubscribeCommand(), "", "error: the cursor is on a stranded branch", "--cursor", cursor)
	use(t, post, newSubscribeCommand(), "", "fresh\nstranded\n", "--cursor", cursor, "--cross-branch", "--count=2")
}

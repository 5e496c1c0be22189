package main

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestPlainSubscribeSaysThatAnUpdateIsRecovered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 5)
	post := mesh.Nodes[0]
	mesh.Nodes[3].Stop()
	mesh.Nodes[4].Stop()
	first, err := post.Publish(meshtest.Context(t), "", []byte("OPEN"))
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	if err := errors.Join(err, os.RemoveAll(filepath.Join(post.Config.Dir, site.LogFolder))); err != nil {
		t.Fatal(err)
	}
	for _, i := range []int{0, 3, 4} {
		mesh.StartNode(i)
	}
	post.Await("two answers", func(s tidecast.Status) bool { return len(s.Unanswered) == 2 })
	use(t, post, newPromoteCommand(), "", "is the post in term")
	use(t, post, newPublishCommand(), "", "1\n", "CLOSED")
	mesh.StartNode(1)

	use(t, post, newSubscribeCommand(), "", `"recovered":true,"origin":"`+first.Cursor.String(), "--json", "--count=2")
	var both bytes.Buffer
	cmd := newSubscribeCommand()
	cmd.SetArgs([]string{"--count=2", "--node", post.HTTP})
	cmd.SetOut(&both)
	cmd.SetErr(&both)
	err = cmd.ExecuteContext(meshtest.Context(t))
	lines := strings.Split(both.String(), "\n")
	if err != nil || len(lines) != 4 || lines[0] != "CLOSED" || lines[2] != "OPEN" ||
		!strings.Contains(lines[1], "update 2 is recovered") || !strings.Contains(lines[1], first.Cursor.String()) {
		t.Errorf("it printed %q, %v", lines, err)
	}

	// The pattern in docs/operating/api.md.
	var state string
	var held tidecast.Cursor
	for update, err := range post.Subscribe(meshtest.Context(t), tidecast.Cursor{}) {
		if update.Place().Compare(held) >= 0 {
			state, held = string(update.Body), update.Place()
		}
		if err != nil || update.Recovered {
			break
		}
	}
	if state != "CLOSED" {
		t.Errorf("the bridge is %q", state)
	}
}

// Every copy of one packet has a flipped bit.
func TestAReaderAtAHoleIsToldWhereToGoOn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const updates, slot = 400, 1156
	mesh, ctx := meshtest.StartUncompressed(t, 3), meshtest.Context(t)
	post, tablet := mesh.Nodes[0], mesh.Nodes[1]
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, updates, 1024)}); err != nil {
		t.Fatal(err)
	}
	for _, node := range mesh.Nodes {
		node.Await("all", func(s tidecast.Status) bool { return s.Delivered == updates })
	}
	// A running node may have the packet in memory, or mend it from one whose turn has yet to come.
	for _, node := range mesh.Nodes {
		node.Stop()
		file, err := os.OpenFile(filepath.Join(node.Config.Dir, site.LogFolder, "000000000000.seg"), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt([]byte("rot"), 10*slot+500)
		}
		noError(t, err, file.Close())
	}
	for i := range mesh.Nodes {
		mesh.StartNode(i)
	}
	post.Await("its next term", accepting)

	use(t, tablet, newSubscribeCommand(), "", "error: there is a hole in the stream that no node in reach can fill: "+
		"the next update that this node holds is 12; to go on from there, run again with --from 12 or --skip-gaps")
	use(t, tablet, newSubscribeCommand(), "", `"kind":"hole"`, "--json", "--skip-gaps", "--count=11")
	use(t, post, newPublishCommand(), "", "401\n", "after the hole")
	use(t, tablet, newSubscribeCommand(), "", "after the hole\n", "--skip-gaps", "--count=400")
	_, err := tablet.Read(ctx, tidecast.Cursor{Seq: 10})
	if hole, ok := errors.AsType[*tidecast.HoleError](err); !ok || hole.First != 12 || hole.Resume.Seq != 11 {
		t.Errorf("Read gave %v", err)
	}
}

func TestANoticeDoesNotWaitForTheNextUpdate(t *testing.T) {
	resume := tidecast.Cursor{Seq: 7}
	for kind, problem := range map[string]error{"branch": &tidecast.BranchError{Resume: resume}, "hole": &tidecast.HoleError{First: 8, Resume: resume}} {
		var printed bytes.Buffer
		path, cmd := saveFile(t, "3"), newSubscribeCommand()
		cmd.SetErr(io.Discard)
		s := subscription{subscribeOptions: &subscribeOptions{json: true, crossBranch: true, skipGaps: true}, cmd: cmd, out: newOutput(&printed)}
		place, err := openCursorFile(path, &s.after, s.out, nil)
		noError(t, err)
		s.place = place
		noError(t, s.goPast(problem))
		s.place.close()
		if saved := strings.Fields(contentOf(t, path))[0]; !strings.Contains(printed.String(), `"kind":"`+kind) || saved != "7" {
			t.Errorf("at a %s it printed %q, and saved %q", kind, &printed, saved)
		}
	}
}

// The notice may have been printed, so the next run must not go on from the old place, even if that is in the stream again.
func TestARunThatDiedAsItCrossedABranchIsFinishedByTheNext(t *testing.T) {
	path := saveFile(t, "6")
	ctx, interrupt := context.WithCancel(t.Context())
	var asked []string
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked = append(asked, r.URL.RawQuery); len(asked) > 1 {
			interrupt() // the old place may be in the stream again, so there is no notice
			return
		}
		w.WriteHeader(http.StatusConflict)
		_, _ = w.Write(jsonLine(apiwire.NewProblem(&tidecast.BranchError{Resume: tidecast.Cursor{Seq: 1}, Void: true})))
	}))
	run := func(to io.Writer) error {
		cmd := newSubscribeCommand()
		cmd.SetArgs([]string{"--json", "--cross-branch", "--cursor", path, "--node", node.Listener.Addr().String()})
		cmd.SetOut(to)
		cmd.SetErr(io.Discard)
		return cmd.ExecuteContext(ctx)
	}
	nobody, broken := io.Pipe()
	if noError(t, nobody.Close()); !errors.Is(run(broken), io.ErrClosedPipe) {
		t.Fatal("the write did not fail")
	}
	var printed bytes.Buffer
	noError(t, run(&printed))
	node.Close()
	if text := printed.String(); !strings.Contains(text, `"kind":"branch"`) || !strings.Contains(text, `"void":true`) || asked[1] == asked[0] {
		t.Errorf("it printed %q, and asked for %q", text, asked)
	}
	if saved := strings.TrimSpace(contentOf(t, path)); saved != "1" {
		t.Errorf("it saved %q", saved)
	}
}

func TestFromTakesANumberOrLatest(t *testing.T) {
	for typed, want := range map[string]tidecast.Cursor{"0": {}, "7": {Seq: 6}, "latest": tidecast.Latest, "Latest": tidecast.Latest} {
		var from start
		if err := from.Set(typed); err != nil || tidecast.Cursor(from) != want {
			t.Errorf("%q gave %v, %v", typed, from, err)
		}
	}
	if err := new(start).Set("newest"); err == nil || !strings.Contains(err.Error(), `"latest"`) {
		t.Error(err)
	}
}

package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestARerunRemovesNothingThatItDidNotWrite(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "", "2\n", "one", "two")
	for _, theirs := range []string{"raw \x00 reading\nmore\n", "\x00binary\n", "tw\x00 and on\n", "unfinished"} {
		out, cursor := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "cursor")
		appendTo(t, out, post, "--cursor", cursor, "--count=1")
		rewrite(t, out, "one\n"+theirs)
		appendTo(t, out, post, "--cursor", cursor, "--count=1")
		if want := "one\n" + strings.TrimSuffix(theirs, "\n") + "\ntwo\n"; contentOf(t, out) != want {
			t.Errorf("the file holds %q, want %q", contentOf(t, out), want)
		}
	}
}

func TestAnOutputIsKnownByItsBytesAndNotItsInode(t *testing.T) {
	t.Parallel()
	post, dir := meshtest.Start(t, 3).Nodes[0], t.TempDir()
	use(t, post, newPublishCommand(), "", "3\n", "one", "two", "three")
	out, remounted, cursor := filepath.Join(dir, "out"), filepath.Join(dir, "remounted"), filepath.Join(dir, "cursor")
	appendTo(t, out, post, "--cursor", cursor, "--count=1")
	rewrite(t, remounted, "one\ntwo\n")
	if appendTo(t, remounted, post, "--cursor", cursor, "--count=2"); contentOf(t, remounted) != "one\ntwo\nthree\n" {
		t.Errorf("the file holds %q", contentOf(t, remounted))
	}
}

func TestTheThirdReleasesCursorFileStillMarksItsOutput(t *testing.T) {
	archive, err := zip.OpenReader("../../test/formats/testdata/release3.zip")
	if err != nil {
		t.Fatal(err)
	}
	saved, savedErr := fs.ReadFile(archive, "middle.cursor")
	printed, printedErr := fs.ReadFile(archive, "middle.out")
	file, fileErr := os.OpenFile(saveFile(t, string(printed)+"gauge 151"), os.O_WRONLY|os.O_APPEND, 0)
	if err := errors.Join(savedErr, printedErr, fileErr, archive.Close()); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	var after tidecast.Cursor
	place, err := openCursorFile(saveFile(t, string(saved)), &after, newOutput(file), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer place.close()
	if rest, err := place.leftovers.unprinted([]byte("gauge 151 level 57\n")); after.Seq != 150 || string(rest) != " level 57\n" {
		t.Errorf("after %v it would print %q, %v", after, rest, err)
	}
}

// stoppingPipe takes some writes, and then fails as a run that is stopped would.
type stoppingPipe struct {
	strings.Builder
	writes int
	// losesReply has the last write taken all the same.
	losesReply bool
}

func (p *stoppingPipe) Write(text []byte) (int, error) {
	if p.writes--; p.writes >= 0 || p.losesReply {
		p.Builder.Write(text)
	}
	if p.writes < 0 {
		return 0, io.ErrClosedPipe
	}
	return len(text), nil
}

func subscribeInto(t *testing.T, out io.Writer, node *meshtest.Node, args ...string) error {
	cmd := newSubscribeCommand()
	cmd.SetArgs(append(args, "--node", node.HTTP))
	cmd.SetOut(out)
	cmd.SetErr(io.Discard)
	cmd.SilenceUsage = true
	return cmd.ExecuteContext(meshtest.Context(t))
}

func TestASubscriberStoppedAtAFullPipeRepeatsNothing(t *testing.T) {
	t.Parallel()
	post, cursor := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor")
	var lines strings.Builder
	for i := range 250 {
		fmt.Fprintf(&lines, "%099d\n", i)
	}
	use(t, post, newPublishCommand(), lines.String(), "250\n")
	pipe := &stoppingPipe{writes: 2}
	if err := subscribeInto(t, pipe, post, "--cursor", cursor); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	pipe.writes = 100
	if err := subscribeInto(t, pipe, post, "--cursor", cursor, fmt.Sprint("--count=", 250-pipe.Len()/100)); err != nil || pipe.String() != lines.String() {
		t.Errorf("the pipe ends with %.8q, %v", strings.TrimLeft(pipe.String()[pipe.Len()-100:], "0"), err)
	}
}

func TestABranchThatWasPrintedAndNotSavedIsNotCrossedUnknowingly(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, cursor := meshtest.Start(t, 5), filepath.Join(t.TempDir(), "cursor")
	post := mesh.Nodes[0]
	use(t, post, newPublishCommand(), "", "1\n", "shared")
	for _, node := range mesh.Nodes[3:] {
		node.Await("the first", func(s tidecast.Status) bool { return s.Delivered == 1 })
		node.Stop()
	}
	use(t, post, newSubscribeCommand(), "", "shared\n", "--cursor", cursor, "--count=1")
	use(t, post, newPublishCommand(), "", "2\n", "stranded")
	if err := subscribeInto(t, &stoppingPipe{losesReply: true}, post, "--cursor", cursor); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	mesh.Strand(3, 4)
	use(t, post, newPublishCommand(), "", "2\n", "winner")
	use(t, post, newSubscribeCommand(), "", "error: ", "--cursor", cursor, "--count=1")
	if got := use(t, post, newSubscribeCommand(), "", "winner", "--cursor", cursor, "--count=1", "--json", "--cross-branch"); strings.Count(got, `"kind":"branch"`) != 1 {
		t.Errorf("it printed %s", got)
	}
}

// scriptedNode answers each request with what the script has for its cursor, a problem or updates, in turn. The last answer stays.
func scriptedNode(t *testing.T, script map[tidecast.Cursor][]any) *meshtest.Node {
	var mu sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		after, _ := tidecast.ParseCursor(r.URL.Query().Get("after"))
		answers := script[after]
		if len(answers) == 0 {
			return
		} else if len(answers) > 1 {
			script[after] = answers[1:]
		}
		switch answer := answers[0].(type) {
		case error:
			w.WriteHeader(http.StatusConflict)
			_, _ = w.Write(jsonLine(apiwire.NewProblem(answer)))
		case tidecast.Update:
			_, _ = w.Write(apiwire.AppendDelivery(nil, answer))
		}
	}))
	t.Cleanup(server.Close)
	return &meshtest.Node{HTTP: server.Listener.Addr().String()}
}

func updateIn(term uint32, seq uint64, text string) tidecast.Update {
	u := tidecast.Update{Cursor: tidecast.Cursor{Site: [16]byte{1}, Seq: seq}, Body: []byte(text)}
	u.Cursor.Term.Count = term
	return u
}

func TestWhatWasOnlyAboutToBePrintedIsNotSkippedOnTheOtherSideOfASplit(t *testing.T) {
	t.Parallel()
	shared, order, stranded := updateIn(1, 1, "shared"), updateIn(2, 2, "order"), updateIn(1, 2, "stranded")
	node := scriptedNode(t, map[tidecast.Cursor][]any{
		shared.Cursor: {order, stranded, order},
		order.Cursor:  {updateIn(2, 3, "later")},
	})
	cursor, pipe := saveFile(t, shared.Cursor.String()), new(stoppingPipe)
	if err := subscribeInto(t, pipe, node, "--cursor", cursor); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	pipe.writes = 1
	if err := subscribeInto(t, pipe, node, "--cursor", cursor, "--count=1"); err != nil || pipe.String() != "order\n" {
		t.Errorf("it printed %q: %v", pipe, err)
	}
}

func TestAFilteredSubscriberStopsAtABranchThatItPrintedAndDidNotSave(t *testing.T) {
	t.Parallel()
	shared, stranded := updateIn(1, 1, "shared"), updateIn(1, 2, "stranded")
	node := scriptedNode(t, map[tidecast.Cursor][]any{
		shared.Cursor:   {stranded, updateIn(2, 6, "winner")},
		stranded.Cursor: {&tidecast.BranchError{Resume: shared.Cursor}},
	})
	cursor, pipe := saveFile(t, shared.Cursor.String()), &stoppingPipe{losesReply: true}
	if err := subscribeInto(t, pipe, node, "--urgent", "--cursor", cursor); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	pipe.writes = 1
	if err := subscribeInto(t, pipe, node, "--urgent", "--cursor", cursor, "--count=1"); !errors.As(err, new(*tidecast.BranchError)) {
		t.Errorf("it printed %q: %v", pipe, err)
	}
}

// powerCut is a cursor file that knows what a power cut would leave of it, and a pipe that would then have too much printed again.
type powerCut struct {
	placeFile
	written, synced string
	lines, repeats  uint64
}

func (p *powerCut) WriteAt(text []byte, _ int64) (int, error) {
	p.written = string(text)
	return len(text), nil
}

func (p *powerCut) Sync() error {
	p.synced = p.written
	return nil
}

func (p *powerCut) Write(text []byte) (int, error) {
	kept, _ := tidecast.ParseCursor(strings.Fields(p.synced + " 0")[0])
	p.lines++
	p.repeats = max(p.repeats, p.lines-kept.Seq)
	return len(text), nil
}

func TestAPowerCutRepeatsOneWriteToAPipeAtMost(t *testing.T) {
	cut := new(powerCut)
	out := newOutput(cut)
	place, err := openCursorFile(filepath.Join(t.TempDir(), "cursor"), new(tidecast.Cursor), out, nil)
	noError(t, err)
	defer place.close()
	cut.placeFile, place.file = place.file, cut
	for seq := range uint64(10) {
		out.addUpdate(make([]byte, atomicWrite), updateIn(1, seq+1, "").Cursor)
	}
	if noError(t, out.flush()); cut.lines != 10 || cut.repeats != 1 {
		t.Errorf("of %d writes, %d could come again", cut.lines, cut.repeats)
	}
}

func TestACursorFileKeepsNoPlaceThatWasOnlyPassedOver(t *testing.T) {
	after, start := tidecast.Latest, updateIn(1, 5, "").Cursor
	place, err := openCursorFile(filepath.Join(t.TempDir(), "cursor"), &after, newOutput(io.Discard), nil)
	noError(t, err)
	defer place.close()
	if noError(t, place.passTo(start), place.passTo(updateIn(1, 9, "").Cursor)); place.cursor != start {
		t.Errorf("it saved %v", place.cursor)
	}
}

func TestASubjectsReaderGoesOnFromWhatItHadPassedOver(t *testing.T) {
	t.Parallel()
	printed, passed := updateIn(1, 1, "").Cursor, updateIn(1, 90, "").Cursor
	for _, c := range []struct {
		name, subject, want string
		atPassed            any
	}{
		{"the same filter", "roads/", "after the passed\n", updateIn(1, 91, "after the passed")},
		{"another filter", "boats/", "after the printed\n", updateIn(1, 91, "after the passed")},
		{"a branch of which it printed nothing", "roads/", "after the printed\n", &tidecast.BranchError{Resume: printed}},
	} {
		cursor := saveFile(t, printed.String())
		place, err := openCursorFile(cursor, new(tidecast.Cursor), newOutput(io.Discard), nil)
		noError(t, err)
		place.setFilter("roads/", false)
		noError(t, place.passTo(passed))
		place.close()
		node := scriptedNode(t, map[tidecast.Cursor][]any{printed: {updateIn(1, 2, "after the printed")}, passed: {c.atPassed}})
		var out strings.Builder
		if err := subscribeInto(t, &out, node, "--subject", c.subject, "--cursor", cursor, "--count=1"); err != nil || out.String() != c.want {
			t.Errorf("with %s it printed %q: %v", c.name, &out, err)
		}
	}
}

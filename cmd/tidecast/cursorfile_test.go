package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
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

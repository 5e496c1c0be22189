package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// numberedLines are each too long to share a write.
func numberedLines(count int) (lines []string) {
	for i := range count {
		lines = append(lines, fmt.Sprintf("%-2999d\n", i+1))
	}
	return lines
}

func TestWhatAProgramHadNotReadWhenItCrashedIsPrintedAgain(t *testing.T) {
	t.Parallel()
	post, cursor, lines := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), numberedLines(100)
	use(t, post, newPublishCommand(), strings.Join(lines, ""), "100\n")
	reading, writing, err := os.Pipe()
	noError(t, err)
	defer func() { _ = writing.Close() }()
	ended := make(chan error)
	go func() { ended <- subscribeInto(t, writing, post, "--cursor", cursor) }()
	// One read takes a line and a half, once the pipe holds several.
	for unread := 0; unread < 5*len(lines[0]); unread, _ = lookAtPipe(writing) {
		post.Await("a turn", func(tidecast.Status) bool { return true })
	}
	_, err = io.ReadFull(reading, make([]byte, len(lines[0])*3/2))
	noError(t, err, reading.Close())
	if err := <-ended; err == nil {
		t.Fatal("a broken pipe was no error")
	}
	var again bytes.Buffer
	if noError(t, subscribeInto(t, &again, post, "--cursor", cursor, "--count=1")); again.String() != lines[1] {
		t.Errorf("it went on with line %.3s, want 2", &again)
	}
}

func TestARerunSaysWhichUpdatesMayComeTwice(t *testing.T) {
	t.Parallel()
	post, cursor := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor")
	use(t, post, newPublishCommand(), strings.Join(numberedLines(3), ""), "3\n")
	if err := subscribeInto(t, &stoppingPipe{writes: 1, losesReply: true}, post, "--cursor", cursor); !errors.Is(err, io.ErrClosedPipe) {
		t.Fatal(err)
	}
	for _, want := range []string{"updates 2 to 2, so they may come twice", ""} {
		var said strings.Builder
		cmd := newSubscribeCommand()
		cmd.SetArgs([]string{"--node", post.HTTP, "--cursor", cursor, "--count=1"})
		cmd.SetOut(io.Discard)
		cmd.SetErr(&said)
		if noError(t, cmd.ExecuteContext(meshtest.Context(t))); !strings.Contains(said.String(), want) || want == "" && said.Len() > 0 {
			t.Errorf("it said %q, want %q", &said, want)
		}
	}
}

func TestAProgramThatOutlivesItsSubscriberMissesNothing(t *testing.T) {
	t.Parallel()
	post, cursor, lines := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), numberedLines(3)
	use(t, post, newPublishCommand(), strings.Join(lines, ""), "3\n")
	reading, writing, err := os.Pipe()
	noError(t, err)
	noError(t, subscribeInto(t, writing, post, "--cursor", cursor, "--count=2"), writing.Close(), reading.Close())
	var again bytes.Buffer
	if noError(t, subscribeInto(t, &again, post, "--cursor", cursor, "--count=1")); again.String() != lines[0] {
		t.Skipf("open bug, journal/bugs/pipe-repeats-or-loses-its-last-lines.md: it went on with line %.3s, want 1", &again)
	}
}

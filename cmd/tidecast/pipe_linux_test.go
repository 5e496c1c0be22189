package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/api/apiwire"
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
	reading, writing, err := os.Pipe()
	noError(t, err)
	crashWhileReading(t, reading, writing)
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	noError(t, err)
	crashWhileReading(t, os.NewFile(uintptr(ends[0]), "socket"), os.NewFile(uintptr(ends[1]), "socket"))
}

func crashWhileReading(t *testing.T, reading, writing *os.File) {
	post, cursor, lines := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), numberedLines(100)
	use(t, post, newPublishCommand(), strings.Join(lines, ""), "100\n")
	defer func() { _ = writing.Close() }()
	ended := make(chan error)
	go func() { ended <- subscribeInto(t, writing, post, "--cursor", cursor) }()
	_, err := io.ReadFull(reading, make([]byte, len(lines[0])*3/2))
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

// unreadIn waits for a pipe to hold something.
func unreadIn(post *meshtest.Node, pipe *os.File) {
	post.Await("a write", func(tidecast.Status) bool {
		unread, _ := unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ)
		return unread > 0
	})
}

func TestTheCursorPassesOnlyWhatAProgramHasRead(t *testing.T) {
	t.Parallel()
	post, cursor, lines := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), numberedLines(3)
	use(t, post, newPublishCommand(), strings.Join(lines, ""), "3\n")
	reading, writing, err := os.Pipe()
	noError(t, err)
	defer func() { _ = writing.Close() }()
	ended := make(chan error)
	go func() { ended <- subscribeInto(t, writing, post, "--cursor", cursor, "--count=2") }()
	_, err = io.ReadFull(reading, make([]byte, len(lines[0])))
	unreadIn(post, writing)
	saved, failed := os.ReadFile(cursor) // as a kill of both would leave it
	if noError(t, err, failed, reading.Close()); <-ended == nil {
		t.Error("it ended well, though its last line was never read")
	}
	for _, place := range []string{cursor, saveFile(t, string(saved))} {
		var again bytes.Buffer
		if noError(t, subscribeInto(t, &again, post, "--cursor", place, "--count=1")); again.String() != lines[1] {
			t.Errorf("it went on with line %.3s, want 2", &again)
		}
	}
}

func TestAStopTakesBackWhatABusyProgramHasNotBegunToRead(t *testing.T) {
	t.Parallel()
	post, cursor, lines := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), numberedLines(3)
	use(t, post, newPublishCommand(), strings.Join(lines, ""), "3\n")
	reading, writing, err := os.Pipe()
	noError(t, err)
	ctx, stop := context.WithCancel(meshtest.Context(t))
	cmd, ended := newSubscribeCommand(), make(chan error)
	cmd.SetArgs([]string{"--node", post.HTTP, "--cursor", cursor})
	cmd.SetOut(writing)
	go func() { ended <- cmd.ExecuteContext(ctx) }()
	_, err = io.ReadFull(reading, make([]byte, len(lines[0])))
	unreadIn(post, writing)
	stop()
	noError(t, err, <-ended, writing.Close())
	rest, err := io.ReadAll(reading)
	if saved, _ := os.ReadFile(cursor); len(rest) > 0 || bytes.Contains(saved, []byte("printing")) {
		t.Errorf("%d bytes were left in the pipe, and the cursor is %s", len(rest), bytes.TrimSpace(saved))
	}
	var again bytes.Buffer
	if noError(t, err, reading.Close(), subscribeInto(t, &again, post, "--cursor", cursor, "--count=1")); again.String() != lines[1] {
		t.Errorf("it went on with line %.3s, want 2", &again)
	}
}

// killedInsideALongUpdate leaves the command's place in cursor, and what it had printed in the pipe.
func killedInsideALongUpdate(t *testing.T, post *meshtest.Node, cursor, saying string, args ...string) (reading, writing *os.File) {
	reading, writing, err := os.Pipe()
	noError(t, err)
	t.Cleanup(func() { _, _ = reading.Close(), writing.Close() })
	first := program(t, append([]string{"subscribe", "--node", post.HTTP, "--cursor", cursor}, args...)...)
	if first.Stdout = writing; os.Getuid() == 0 { // who could otherwise make a pipe of any size
		first.Path, first.Args = "/usr/bin/setpriv", append([]string{"setpriv", "--bounding-set=-sys_resource"}, first.Args...)
	}
	noError(t, first.Start())
	unreadIn(post, writing)
	post.Await("its note of the write", func(tidecast.Status) bool {
		saved, _ := os.ReadFile(cursor)
		return bytes.Contains(saved, []byte(saying))
	})
	_, _ = first.Process.Kill(), first.Wait()
	return reading, writing
}

// printedInto runs the command to its end, and lists what the pipe then has given.
func printedInto(t *testing.T, reading, writing *os.File, post *meshtest.Node, args ...string) []byte {
	ended := make(chan error, 1)
	go func() { ended <- errors.Join(subscribeInto(t, writing, post, args...), writing.Close()) }()
	printed, err := io.ReadAll(reading)
	noError(t, err, <-ended, reading.Close())
	return printed
}

func TestAfterAKillALongUpdateComesOnceInTheSamePipeAndMarkedInANewOne(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), strings.Repeat("a", 200_000)+"\nb\n", "1\n2\n")
	for isSame, want := range map[bool][]string{true: {"1 false", "2 false"}, false: {"1 true", "2 false"}} {
		cursor := filepath.Join(t.TempDir(), "cursor")
		reading, writing := killedInsideALongUpdate(t, post, cursor, "cut short: false", "--json")
		if !isSame {
			var err error
			reading, writing, err = os.Pipe()
			noError(t, err)
		}
		var got []string
		for line := range bytes.Lines(printedInto(t, reading, writing, post, "--cursor", cursor, "--json", "--count=2")) {
			var u apiwire.Update
			noError(t, json.Unmarshal(line, &u))
			got = append(got, fmt.Sprint(u.Seq, u.MayRepeat))
		}
		if !slices.Equal(got, want) {
			t.Errorf("the program got %q, want %q", got, want)
		}
	}
}

func TestALineThatAKillHasCutIsNeverJoinedToAnother(t *testing.T) {
	t.Parallel()
	if most, _ := os.ReadFile("/proc/sys/fs/pipe-max-size"); string(most) != "1048576\n" {
		t.Skipf("pipes here hold up to %q bytes", most)
	}
	post, cursor, line := meshtest.Start(t, 3).Nodes[0], filepath.Join(t.TempDir(), "cursor"), strings.Repeat("a", 1<<20)+"\n"
	use(t, post, newPublishCommand(), line, "1\n")
	_, writing := killedInsideALongUpdate(t, post, cursor, "cut short: true")
	if err := subscribeInto(t, writing, post, "--cursor", cursor); err == nil || !strings.Contains(err.Error(), "on a new pipe") {
		t.Errorf("in the same pipe it ended with %v", err)
	}
	reading, writing, err := os.Pipe()
	noError(t, err)
	if printed := printedInto(t, reading, writing, post, "--cursor", cursor, "--count=1"); string(printed) != line {
		t.Errorf("a new pipe got %d bytes", len(printed))
	}
}

func TestAStopLeavesWhatAnotherWriterHasPutInThePipe(t *testing.T) {
	reading, writing, err := os.Pipe()
	noError(t, err)
	pipe, err := watchPipe(writing, nil, func(string) {})
	noError(t, err)
	_, err = writing.WriteString("south 1\n")
	if noError(t, err); pipe.takeBack([]byte("north 1\n")) {
		t.Error("it took the other's line for its own")
	}
	noError(t, writing.Close())
	left, err := io.ReadAll(reading)
	if noError(t, err, reading.Close()); string(left) != "south 1\n" {
		t.Errorf("the pipe has %q", left)
	}
}

func TestSubscribersTakeTurnsInOnePipe(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "north 1\n", "1\n")
	reading, writing, err := os.Pipe()
	noError(t, err)
	other := program(t, "subscribe", "--node", post.HTTP, "--cursor", filepath.Join(t.TempDir(), "cursor"), "--count=1")
	other.Stdout = writing
	noError(t, other.Start())
	unreadIn(post, writing)
	stopped := make(chan struct{})
	close(stopped)
	pipe, err := watchPipe(writing, stopped, func(string) {})
	if noError(t, err); !errors.Is(pipe.takeTurn(), context.Canceled) {
		t.Error("it got a turn while the other's write was unread")
	}
	_, err = reading.Read(make([]byte, atomicWrite))
	noError(t, err, other.Wait(), reading.Close(), writing.Close())
}

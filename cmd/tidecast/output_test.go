package main

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// appendTo runs subscribe as the shell's >> would.
func appendTo(t *testing.T, path string, node *meshtest.Node, args ...string) {
	t.Helper()
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	cmd := newSubscribeCommand()
	cmd.SetArgs(append(args, "--node", node.HTTP))
	cmd.SetOut(file)
	if err := cmd.ExecuteContext(meshtest.Context(t)); err != nil {
		t.Fatal(err)
	}
}

func contentOf(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return string(content)
}

func rewrite(t *testing.T, path, content string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
}

// whilePrinting is a cursor file as it is during a write, given how it is before and after.
func whilePrinting(before string, from, to int, after string) string {
	place, _ := tidecast.ParseCursor(strings.Fields(before)[0])
	return strings.TrimSpace(before) + "\n" + fmt.Sprintf(printingFormat, place.Seq, from, to, strings.Fields(after)[0])
}

func TestARerunMendsWhateverAKillOrAPowerCutLeftInItsFile(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "", "4\n", "one", "two", "three\nand\x00more", "four")
	for _, format := range []string{"--json=false", "--json"} {
		out, cursor := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "cursor")
		appendTo(t, out, post, format, "--cursor", cursor, "--count=1")
		first, saved := contentOf(t, out), contentOf(t, cursor)
		appendTo(t, out, post, format, "--cursor", cursor, "--count=3")
		whole := contentOf(t, out)
		saved = whilePrinting(saved, len(first), len(whole), contentOf(t, cursor))
		for cut := len(first); cut <= len(whole); cut += 1 + len(whole)/40 {
			for _, junk := range []string{"", "\x00\x00\x00ur\n"} {
				junk = junk[:min(len(junk), len(whole)-cut)] // no file is left longer than was written
				rewrite(t, out, whole[:cut]+junk)
				rewrite(t, cursor, saved)
				if appendTo(t, out, post, format, "--cursor", cursor, "--count=3"); contentOf(t, out) != whole {
					t.Fatalf("%q became %q", whole[:cut]+junk, contentOf(t, out))
				}
			}
		}
	}
}

func TestARerunKeepsWhatOthersWrote(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "", "3\n", "one", "two", "three")
	out, cursor := filepath.Join(t.TempDir(), "out"), filepath.Join(t.TempDir(), "cursor")
	appendTo(t, out, post, "--cursor", cursor, "--count=1")
	rewrite(t, out, "one\na note\n")
	if appendTo(t, out, post, "--cursor", cursor, "--count=1"); contentOf(t, out) != "one\na note\ntwo\n" {
		t.Errorf("the file holds %q", contentOf(t, out))
	}
	rewrite(t, out, "another file, longer and unfinished")
	if appendTo(t, out, post, "--cursor", cursor, "--count=1"); contentOf(t, out) != "another file, longer and unfinished\nthree\n" {
		t.Errorf("the file holds %q", contentOf(t, out))
	}
}

func TestAFullDiskLeavesNoHalfLine(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 2000, 100)}); err != nil {
		t.Fatal(err)
	}
	out := filepath.Join(t.TempDir(), "out")
	limited := exec.CommandContext(ctx, "sh", "-c", `ulimit -f 100; "$0" subscribe --node "$1" >> "$2"`, os.Args[0], post.HTTP, out)
	limited.Env = []string{asProgram + "=1"}
	if said, err := limited.CombinedOutput(); err == nil || !bytes.Contains(said, []byte("too large")) {
		t.Fatalf("it ended with %v and %q", err, said)
	}
	if size := len(contentOf(t, out)); size%101 != 0 {
		t.Errorf("the file has %d bytes, in lines of 101", size)
	}
}

func TestAKillLeavesNoHalfLineInAPipe(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 1000, 1000)}); err != nil {
		t.Fatal(err)
	}
	subscribe := program(t, "subscribe", "--node", post.HTTP)
	pipe, err := subscribe.StdoutPipe()
	if err != nil || subscribe.Start() != nil {
		t.Fatal("it did not start:", err)
	}
	_, _ = pipe.Read(make([]byte, 1))
	_ = subscribe.Process.Kill()
	rest, _ := io.ReadAll(pipe)
	if _ = subscribe.Wait(); (1+len(rest))%1001 != 0 {
		t.Errorf("the pipe had %d bytes, in lines of 1001", 1+len(rest))
	}
}

func TestASubscriberStoppedBeforeItsFirstUpdateKeepsItsPlace(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for published := range 2 {
		cursor := filepath.Join(t.TempDir(), "cursor")
		subscribe := program(t, "subscribe", "--from=latest", "--cursor", cursor, "--node", post.HTTP)
		if err := subscribe.Start(); err != nil {
			t.Fatal(err)
		}
		post.Await("a saved cursor", func(tidecast.Status) bool {
			saved, _ := os.ReadFile(cursor)
			return strings.HasPrefix(string(saved), fmt.Sprint(published))
		})
		_, _ = subscribe.Process.Kill(), subscribe.Wait()
		missed := fmt.Sprintln("while it was stopped", published)
		use(t, post, newPublishCommand(), missed, "")
		use(t, post, newSubscribeCommand(), "", missed, "--from=latest", "--cursor", cursor, "--count=1")
	}
}

package main

import (
	"bufio"
	"context"
	"errors"
	"io"
	"os"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

func TestARerunIsKnownByItsMeaning(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	order := []string{"--key=order", "--urgent", "--subject=s", "--expires=10m"}
	use(t, post, newPublishCommand(), "Go\n", "1\n", append(order, "--to=tablet-1", "--to=tablet-2")...)
	use(t, post, newPublishCommand(), "Go\n", "1\n", append(order, "--to=Tablet 2", "--to=TABLET-1")...)
	for _, change := range []string{"--expires=9m", "--subject=t", "--to=post"} {
		use(t, post, newPublishCommand(), "Go\n", "error: refused", append(order, "--to=tablet-1", "--to=tablet-2", change)...)
	}
	use(t, post, newPublishCommand(), "Evacuate\n", "2\n", "--key=slip")
	use(t, post, newPublishCommand(), "Evacuate\n", "error: refused", "--key=slip", "--urgent")
	use(t, post, newPublishCommand(), "the end\n", "3\n")
}

func TestCountPassesOverAFilesParts(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newFileCommand(), "", "", "put", saveFile(t, strings.Repeat("a map ", 50_000)))
	if got := use(t, post, newSubscribeCommand(), "", "\n", "--from=1", "--count=1"); strings.Count(got, "\n") != 1 {
		t.Errorf("it printed %q", got)
	}
}

func TestPublishWaitsForAPostThatIsRestarting(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	post.Stop()
	ctx, stop := context.WithCancel(meshtest.Context(t))
	defer stop()
	cmd := newPublishCommand()
	notices, told := io.Pipe()
	cmd.SetArgs([]string{"--node", post.HTTP, "--urgent", "Evacuate"})
	cmd.SetOut(io.Discard)
	cmd.SetErr(told)
	go func() { told.CloseWithError(cmd.ExecuteContext(ctx)) }()
	if said, _ := bufio.NewReader(notices).ReadString('\n'); !strings.Contains(said, post.HTTP) || !strings.Contains(said, "retrying") {
		t.Errorf("it said %q", said)
	}
	noError(t, notices.Close())
}

func TestAPipesLastLineWithNoEndIsPublishedOnlyIfItCannotBeHalfOfOne(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]error{
		"level 12.75\nlevel 1": errLeftOpen, "12.75\n1": errLeftOpen, "{}\n{\"level\":1": errLeftOpen,
		"level 12.75\r\n ": nil, "{}\n{\"level\":1}": nil, "the only line": nil,
	} {
		pipe, feeder, err := os.Pipe()
		noError(t, err)
		_, err = feeder.WriteString(text)
		noError(t, err, feeder.Close())
		if _, err = io.ReadAll(&wholeLines{ctx: t.Context(), source: pipe}); !errors.Is(err, want) {
			t.Errorf("%q ended with %v", text, err)
		}
		noError(t, pipe.Close())
	}
}

func TestASearchFindsWordsThatJSONHasEscaped(t *testing.T) {
	order := tidecast.Update{Urgent: true, Body: []byte(`{"type":"Feature","properties":{"name":"Go to the Rose \u0026 Crown\nnow"},"geometry":{"type":"Point","coordinates":[-0.12,51.5]}}`)}
	if got := plainOf(order); got.text != "Go to the Rose & Crown\nnow" || got.at.Lat != 51.5 {
		t.Errorf("the order is %+v", got)
	}
	for words, u := range map[string]tidecast.Update{"crown now": order, "zürich": {Body: []byte(`{"gauges":[{"at":"Z\u00fcrich"}]}`)}, `"at":`: {Body: []byte(`{"at":1}`)}} {
		if !hasWords(u, words) || hasWords(u, "absent") {
			t.Errorf("%q is not found in %s", words, u.Body)
		}
	}
}

package main

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"tidecast/internal/testkit/meshtest"
)

func TestHalfALineIsNoLineIfItsWriterWasStoppedOrIsStillThere(t *testing.T) {
	const text = "level 4\nlevel 1"
	pipe, feeder, err := os.Pipe()
	path := saveFile(t, text)
	file, fileErr := os.Open(path)
	logger, loggerErr := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	if err := errors.Join(err, fileErr, loggerErr); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _, _ = pipe.Close(), file.Close(), logger.Close() }()
	_, _ = feeder.WriteString(text)
	_ = feeder.Close()
	signalled, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := io.ReadAll(&wholeLines{ctx: signalled, source: pipe}); !errors.Is(err, context.Canceled) {
		t.Errorf("the pipe ended with %v", err)
	}
	if _, err := io.ReadAll(&wholeLines{ctx: t.Context(), source: file}); !errors.Is(err, errUnfinished) {
		t.Errorf("the open file ended with %v", err)
	}
}

func TestARerunGoesOnPastALineThatWasCutShort(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	use(t, post, newPublishCommand(), "a\nlevel 1", "1\n2\n", "--key=k")
	use(t, post, newPublishCommand(), "a\nlevel 12.75\nlevel", "1\n3\n4\n", "--key=k")
	for range 2 {
		use(t, post, newPublishCommand(), "a\nlevel 12.75\nlevel 9\nb\n", "1\n3\n5\n6\n", "--key=k")
	}
	// Only a last line can have been cut, and only to its start.
	use(t, post, newPublishCommand(), "ab\n", "error: refused", "--key=k")
	use(t, post, newPublishCommand(), "a\nlevel 2\n", "1\nerror: refused", "--key=k")
	use(t, post, newSubscribeCommand(), "", "a\nlevel 1\nlevel 12.75\nlevel\nlevel 9\nb\n", "--count=6")
}

func TestAHangUpGivesTheKey(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var said strings.Builder
	publish := program(t, "publish", "--node", post.HTTP)
	// A test that runs under nohup would pass that on.
	publish.Path, publish.Args, publish.Stderr = "/usr/bin/env", append([]string{"env", "--default-signal=HUP"}, publish.Args...), &said
	input, err := publish.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	_, _ = io.WriteString(input, "one\n")
	awaitLine(t, publish, publish.StdoutPipe, "1")
	if _, _ = publish.Process.Signal(syscall.SIGHUP), publish.Wait(); !strings.Contains(said.String(), "--key") {
		t.Errorf("it said %q", said.String())
	}
}

func TestCommandsOutlastABusyNodeAndAProxysErrors(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var reads atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: post.HTTP})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch _ = http.NewResponseController(w).EnableFullDuplex(); {
		case r.URL.Path == "/v1/status":
			http.Error(w, `{"reason":"the node is busy"}`, http.StatusServiceUnavailable)
		case r.Method == http.MethodGet && reads.Add(1) <= 3:
			w.WriteHeader(http.StatusNotImplemented + int(reads.Load()))
		default:
			forward.ServeHTTP(w, r)
		}
	}))
	defer proxy.Close()
	defer proxy.CloseClientConnections()
	behind := &meshtest.Node{HTTP: proxy.Listener.Addr().String()}
	use(t, behind, newPublishCommand(), "", "1\n", "--urgent", "evacuate")
	use(t, behind, newSubscribeCommand(), "", "evacuate\n", "--count=1")
}

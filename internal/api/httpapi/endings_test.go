package httpapi_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/meshtest"
)

// serveAgain gives a node a second server, which the test can stop.
func serveAgain(t *testing.T, node *meshtest.Node, patience time.Duration) (_ *meshtest.Node, stop func()) {
	server, err := httpapi.Listen(node.Node, "127.0.0.1:0", "")
	if err != nil {
		t.Fatal(err)
	}
	server.SetKeylessPatience(patience)
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(ctx) })
	t.Cleanup(serving.Wait)
	return &meshtest.Node{HTTP: server.Addr()}, cancel
}

// A proxy answers a silence or a cut with a 5xx of its own, and the client then sends the whole request again.
func TestAKeylessRequestThatIsTakenIsAnsweredInTimeAndAtAStop(t *testing.T) {
	t.Parallel()
	for want, patience := range map[string]time.Duration{"as long as it does": time.Second, "is stopping": time.Hour} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			post, stall := stalledPost(t)
			defer stall.Unlock()
			server, stop := serveAgain(t, post, patience)
			var asking sync.WaitGroup
			asking.Go(func() { expect(t, server, "POST /v1/updates/batch", "one\ntwo", 424, want) })
			if patience == time.Hour {
				post.Await("the batch", func(s tidecast.Status) bool { return s.PacketsMade > 0 })
				stop()
			}
			asking.Wait()
		})
	}
}

func TestEmptyRepeatedAndUnknownParametersAreRefusedEverywhere(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for _, line := range []string{
		"GET /v1/updates?count=0&after=", "POST /v1/updates/stream?publisher=", "POST /v1/updates/stream?publisher=a&sent=0&sent=x",
		"GET /v1/status?verbose=1", "GET /v1/overview?x=1", "GET /v1/members?x=1", "GET /v1/challenge?x=1", "POST /v1/promote?dry_run=true",
	} {
		expect(t, post, line, "", 400, "reason")
	}
}

func TestARefusalReachesAClientThatIsStillSending(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	const chunked = "Transfer-Encoding: chunked\r\n\r\n2\r\na\n\r\n"
	for _, c := range []struct {
		path, host, rest string
		code             int
	}{
		{"/v1/updates/stream?publsher=a", "localhost", chunked, 400},
		{"/v1/updates/stream", "elsewhere", chunked, 403},
		{"/v1/updates", "localhost", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", 24<<20, make([]byte, 24<<20)), 413},
		{"/v1/updates/batch", "localhost", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", 12<<20, strings.Repeat("x\n", 6<<20)), 413},
	} {
		connection, err := net.Dial("tcp", post.HTTP)
		if err != nil {
			t.Fatal(err)
		}
		defer context.AfterFunc(meshtest.Context(t), func() { _ = connection.Close() })()
		if _, err := io.WriteString(connection, "POST "+c.path+" HTTP/1.1\r\nHost: "+c.host+"\r\n"+c.rest); err != nil {
			t.Fatalf("%s: %v", c.path, err)
		}
		answer, err := http.ReadResponse(bufio.NewReader(connection), nil)
		if err != nil {
			t.Fatalf("%s: %v", c.path, err)
		}
		if text, err := io.ReadAll(answer.Body); answer.StatusCode != c.code || err != nil || !strings.Contains(string(text), "reason") {
			t.Errorf("%s got %s %s, %v", c.path, answer.Status, text, err)
		}
		_, _ = answer.Body.Close(), connection.Close()
	}
}

func TestPartOfAUTF16FileIsRefused(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	for _, text := range []string{"\x00g\x00a\x00\r\x00\n\x00", "\x00g\x00a\x00\n", "\x00\x30\x04\x31\x04\n\x00\x32\x04"} {
		expect(t, post, "POST /v1/updates/batch", text, 400, "UTF-16")
	}
	expect(t, post, "POST /v1/updates/batch", "raw \x00\n\x00\x00\x00\x00after a power cut\n", 200, `"seq":2`)
}

func TestAConditionOrAMissingPublisherIsNotIgnored(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	expect(t, post, "GET /v1/published", "", 400, "publisher is missing")
	expect(t, post, "PUT /v1/files/plan", "x", 400, "on a condition", "If-Unmodified-Since", "Thu, 31 Jan 2030 09:00:00 GMT")
}

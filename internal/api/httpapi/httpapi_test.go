package httpapi_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/meshtest"
)

type reply struct {
	StatusCode int
	Status     string
	Header     http.Header
}

// ask sends "METHOD path" with headers given as name, value.
func ask(t *testing.T, node *meshtest.Node, line, body string, headers ...string) (reply, string) {
	t.Helper()
	method, path, _ := strings.Cut(line, " ")
	request, err := http.NewRequestWithContext(meshtest.Context(t), method, "http://"+node.HTTP+path, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	request.Host, request.Close = request.Header.Get("Host"), true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return reply{response.StatusCode, response.Status, response.Header}, string(answer)
}

func expect(t *testing.T, node *meshtest.Node, line, body string, code int, want string, headers ...string) (reply, string) {
	t.Helper()
	response, answer := ask(t, node, line, body, headers...)
	if response.StatusCode != code || !strings.Contains(answer, want) {
		t.Errorf("%s %q: got %s %.300q, want %d with %q", line, headers, response.Status, answer, code, want)
	}
	return response, answer
}

func TestPublishEveryWayAndReadEvents(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[1]
	const hostile = "a\r\n\nid: 99\ndata: <b>"
	response, _ := expect(t, post, "POST /v1/updates", hostile, 200, `"verdict":"accepted","seq":1,`)
	expect(t, post, "POST /v1/updates", hostile, 200, `"seq":1,`, "Idempotency-Key", response.Header.Get("Idempotency-Key"))
	for range 2 {
		expect(t, post, "POST /v1/updates/batch?format=base64", "/wA=\nYw==\n", 200, `"seq":3,`, "Idempotency-Key", "k")
		expect(t, post, "POST /v1/updates/stream?publisher=p", "d\r\ne", 200, `"seq":5,`)
	}
	expect(t, post, "POST /v1/updates/stream?publisher=p&sent=1", "e\nf", 200, `"seq":6,`)

	read := func(query string, headers ...string) (bodies string, lastID string) {
		response, events := ask(t, tablet, "GET /v1/updates?"+query, "", headers...)
		if kind := response.Header.Get("Content-Type"); kind != "text/event-stream" {
			t.Fatalf("%s: %s %s", query, kind, events)
		}
		for event := range strings.SplitSeq(strings.TrimSuffix(events, "\n\n"), "\n\n") {
			data, id, _ := strings.Cut(strings.TrimPrefix(event, "data: "), "\nid: ")
			var u apiwire.Update
			if err := json.Unmarshal([]byte(data), &u); err != nil || id != u.Cursor.String() {
				t.Fatalf("event %q: %v", event, err)
			}
			if u.Text != nil {
				bodies += *u.Text
			}
			bodies, lastID = bodies+string(u.Base64)+"|", id
		}
		return bodies, lastID
	}
	first, id := read("count=2")
	rest, _ := read("from=1&count=4", "Last-Event-ID", id)
	late, _ := read("from=6&count=1")
	if got := first + rest + late; got != hostile+"|\xff\x00|c|d|e|f|f|" {
		t.Errorf("read %q", got)
	}
	expect(t, tablet, "GET /v1/updates?after=1@"+strings.Repeat("ab", 16)+".1.1", "", 409, apiwire.OtherSite)
	expect(t, tablet, "GET /metrics", "", 200, "\ntidecast_delivered_updates 6\n")
	expect(t, tablet, "GET /v1/status", "", 200, `"delivered":6`)
}

func TestRefusals(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 2)
	post, tablet := mesh.Nodes[0], mesh.Nodes[1]
	if response, answer := ask(t, post, "POST /v1/updates", "x"); response.StatusCode < 503 || response.Header.Get("Retry-After") == "" {
		t.Errorf("a post with one tablet answered %s %v %s", response.Status, response.Header, answer)
	}
	expect(t, tablet, "POST /v1/updates", "x", 409, `"refused"`)
	expect(t, tablet, "POST /v1/updates/stream", "x", 409, `"refused"`)
	expect(t, tablet, "POST /v1/promote", "", 403, "proof")
	expect(t, tablet, "POST /v1/promote?forget-keys=true", "", 400, "takes forget_keys")
	expect(t, tablet, "POST /v1/promote?forget_keys=yes", "", 400, "want forget_keys=true")
	expect(t, tablet, "POST /v1/revoke", "forged", 400, "reason")
	expect(t, post, "POST /v1/roster", "forged", 400, "reason")
	expect(t, post, "POST /v1/updates", "", 400, "empty")
	expect(t, post, "POST /v1/updates/batch", "\n", 400, "no updates")
	expect(t, post, "POST /v1/updates/batch", strings.Repeat("x\n", tidecast.MaxWindow+1), 413, "16384 updates")
	expect(t, post, "POST /v1/updates/stream?format=base64", "!", 400, "line 1")
	expect(t, post, "POST /v1/updates/stream?sent=3", "x", 400, "publisher")
	expect(t, post, "GET /v1/updates?from=-1", "", 400, "whole number")
	expect(t, post, "GET /v1/updates", "", 400, "not a cursor", "Last-Event-ID", "yesterday")
}

func TestWhatWouldBeMisreadIsRefused(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 1).Nodes[0]
	expect(t, post, "POST /v1/updates/stream?publisher=50%&sent=0", "x", 400, "percent-encode")
	expect(t, post, "POST /v1/updates?format=base64", "eA==", 400, "takes urgent")
	expect(t, post, "POST /v1/updates/batch", "x", 400, "compress", "Content-Encoding", "gzip")
	expect(t, post, "POST /v1/updates", "x", 400, "form", "Content-Type", "multipart/form-data; boundary=b")
	expect(t, post, "GET /v1/updates?cursor=7", "", 400, "from, after")
	expect(t, post, "GET /v1/updates?from=3;count=1", "", 400, "percent-encode")
}

func TestAStreamCanBeRetriedByItsIdempotencyKey(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	response, _ := expect(t, post, "POST /v1/updates/stream", "a\nb", 200, `"seq":2,`)
	expect(t, post, "POST /v1/updates/stream?sent=1", "b\nc", 200, `"seq":2,`, "Idempotency-Key", response.Header.Get("Idempotency-Key"))
	expect(t, post, "POST /v1/updates", "d", 200, `"seq":4,`)
}

func TestOversizeOfUnstatedLengthIsRefused(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 1).Nodes[0]
	body := io.MultiReader(strings.NewReader(strings.Repeat("x", tidecast.MaxUpdate+1))) // hides its length
	response, err := http.Post("http://"+post.HTTP+"/v1/updates", "text/plain", body)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = response.Body.Close() }()
	if answer, _ := io.ReadAll(response.Body); response.StatusCode != 413 || !strings.Contains(string(answer), "limit of 1048576 bytes") {
		t.Errorf("got %s %s", response.Status, answer)
	}
}

func TestOversizeIsRefusedBeforeItsBodyIsSent(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 1).Nodes[0]
	for _, path := range []string{"/v1/updates", "/v1/updates/batch", "/v1/roster"} {
		connection, err := net.Dial("tcp", post.HTTP)
		if err != nil {
			t.Fatal(err)
		}
		_, _ = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1000000000\r\n\r\n", path)
		if line, err := bufio.NewReader(connection).ReadString('\n'); !strings.Contains(line, "413") {
			t.Errorf("%s answered %q, %v", path, line, err)
		}
		_ = connection.Close()
	}
}

func TestAWebPageCannotDriveIt(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	expect(t, post, "POST /v1/updates", "x", 403, "origin", "Origin", "http://evil.example")
	expect(t, post, "POST /v1/updates", "x", 403, "origin", "Origin", "null")
	expect(t, post, "POST /v1/promote", "", 403, "origin", "Sec-Fetch-Site", "same-site")
	for _, line := range []string{"POST /v1/updates", "GET /v1/updates", "GET /metrics"} {
		expect(t, post, line, "x", 403, "loopback", "Host", "localhost.evil.example:7380", "Sec-Fetch-Site", "same-origin")
	}
	if response, _ := ask(t, post, "GET /v1/status", "", "Origin", "http://evil.example"); response.Header.Get("Access-Control-Allow-Origin") != "" {
		t.Error("another origin may read the status")
	}
	expect(t, post, "POST /v1/updates", "x", 200, `"seq":1,`, "Host", "localhost:7380", "Origin", "http://localhost:7380")
}

func TestToken(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 1)
	post := mesh.Nodes[0]
	post.Token = "0123456789abcdef"
	mesh.StartNode(0)
	expect(t, post, "GET /metrics", "", 401, "token")
	expect(t, post, "GET /v1/status", "", 401, "token", "Authorization", "Bearer 0123456789abcdeX")
	expect(t, post, "GET /v1/status", "", 200, "post", "Authorization", "Bearer "+post.Token, "Host", "post.example")
	for address, token := range map[string]string{":0": "", "0.0.0.0:0": "", "127.0.0.1:0": "short", "localhost:0": post.Token + "\nmore"} {
		if _, err := httpapi.Listen(post.Node, address, token); err == nil || !strings.Contains(err.Error(), "token") {
			t.Errorf("listening on %q with token %q gave %v", address, token, err)
		}
	}
}

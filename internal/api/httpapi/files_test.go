package httpapi_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func put(t *testing.T, post *meshtest.Node, name string, content []byte) tidecast.File {
	t.Helper()
	file, err := post.PutFile(meshtest.Context(t), tidecast.Upload{Name: name, Content: bytes.NewReader(content)})
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestFilesOverHTTP(t *testing.T) {
	t.Parallel()
	mesh, content := meshtest.Start(t, 3), string(meshtest.Noise(1, 100_000))
	post := mesh.Nodes[0]
	answers := func(node *meshtest.Node, line, body string, code int, want string, headers ...string) http.Header {
		t.Helper()
		got, answer := ask(t, node, line, body, headers...)
		if got.StatusCode != code || !strings.Contains(answer, want) {
			t.Errorf("%s %q: %s, %.200q", line, headers, got.Status, answer)
		}
		return got.Header
	}
	const path = "/v1/files/Ahr%20%C3%BC%3F.html"
	answers(post, "GET /v1/files", "", 200, `{"files":[]}`)
	answers(post, "PUT "+path, content, 200, `"name":"Ahr ü?.html","size":100000`)
	header := answers(post, "GET "+path, "", 200, content)
	if header.Get("Content-Type") != "application/octet-stream" {
		t.Errorf("a file could run as a page: %v", header)
	}
	old := header.Get("ETag")
	answers(post, "GET "+path, "", 206, content[32760:32780], "Range", "bytes=32760-32779", "If-Range", old)
	answers(post, "GET "+path, "", 206, content[99_990:], "Range", "bytes=0-9,-10")
	answers(post, "GET "+path, "", 416, "", "Range", "bytes=100000-")

	answers(post, "PUT "+path+"?sha256="+strings.Trim(old, `"`), "newer", 400, "may have changed")
	answers(post, "GET "+path, "", 304, "", "If-None-Match", old)
	if answers(post, "PUT "+path+"?progress=true", "newer", 200, `{"accepted_bytes":5,"file":`).Get("X-Accel-Buffering") != "no" {
		t.Error("nginx would hold a put's progress back")
	}
	answers(post, "GET "+path, "", 200, "newer", "Range", "bytes=2-", "If-Range", old)
	answers(post, "GET "+path, "", 412, "", "Range", "bytes=2-", "If-Match", old)
	answers(post, "PUT "+path, content, 200, "")
	answers(post, "GET "+path, "", 200, content)

	answers(post, "PUT /v1/files/empty", "", 200, `"size":0`)
	answers(post, "GET /v1/files/empty", "", 200, "")
	answers(post, "GET /v1/files/empty", "", 200, "", "Range", "bytes=-100")
	answers(post, "GET "+path, "", 416, "", "Range", "bytes=-0")
	answers(post, "GET "+path, "", 206, content[99_995:], "Range", "bytes=-05")
	answers(post, "GET /v1/files/emp", "", 404, "no_file")
	answers(post, "PUT /v1/files/a/b", "x", 400, "slash")
	answers(post, "PUT /v1/files/a%0Ab", "x", 400, "control")
	answers(post, "PUT /v1/files/rest", "x", 400, "whole file", "Content-Range", "bytes 5-5/6")
	answers(post, "PUT "+path, "x", 400, "on a condition", "If-None-Match", "*")
	answers(mesh.Nodes[1], "PUT /v1/files/a", "x", 409, "not the post")
	answers(post, "DELETE "+path, "", 200, "accepted")
	answers(post, "DELETE "+path, "", 404, "no_file")
	answers(mesh.Nodes[2], "GET /v1/updates?count=1", "", 200, `"text":"","time"`)
}

func TestAReplacedFileIsNeverReadMixed(t *testing.T) {
	t.Parallel()
	post, ctx, old := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t), meshtest.Noise(1, 200_000)
	put(t, post, "map", old)
	embedded, embeddedErr := post.OpenFile(ctx, "map")
	remote, err := client.New(post.HTTP, "").OpenFile(ctx, "map")
	if err != nil || embeddedErr != nil {
		t.Fatal(err, embeddedErr)
	}
	put(t, post, "map", meshtest.Noise(2, 200_000))
	if got, err := io.ReadAll(embedded); !bytes.Equal(got, old) {
		t.Errorf("the node's own reader gets %d bytes, %v", len(got), err)
	}
	if got, err := io.ReadAll(remote); !errors.Is(err, tidecast.ErrFileChanged) {
		t.Errorf("a client gets %d bytes, %v", len(got), err)
	}
}

func TestAPutAndAGetGoOnAfterTheirNodesRestart(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const parts = 400 // more than a put's window, or a socket, holds
	mesh, content := meshtest.Start(t, 3), meshtest.Noise(1, parts*32<<10)
	// Raced, it computes for 6 s or more, so on a busy machine only a standstill shows a hang.
	ctx, giveUp := context.WithCancel(t.Context())
	standstill, furthest := time.AfterFunc(time.Minute, giveUp), int64(0)
	defer standstill.Stop()
	restart := func(i int) {
		mesh.Nodes[i].Stop()
		mesh.StartNode(i)
	}
	restarted := false
	file, err := client.Nodes{client.New(mesh.Nodes[0].HTTP, "")}.PutFile(ctx, client.Upload{
		Name: "map", Content: bytes.NewReader(content), Size: int64(len(content)),
		Progress: func(accepted int64) {
			if accepted > furthest {
				furthest = accepted
				standstill.Reset(time.Minute)
			}
			if accepted > 0 && !restarted {
				restarted = true
				restart(0)
			}
		},
	})
	if err != nil || file.Cursor.Seq > parts+2 { // the index and the manifest
		t.Fatalf("%+v, %v", file, err)
	}
	mesh.Nodes[1].Await("the file", func(s tidecast.Status) bool { return s.Delivered >= file.Cursor.Seq })
	reader, err := client.New(mesh.Nodes[1].HTTP, "").OpenFile(meshtest.Context(t), "map")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = reader.Close() }()
	start, _ := io.ReadAll(io.LimitReader(reader, 50_000))
	restart(1)
	if rest, err := io.ReadAll(reader); !bytes.Equal(append(start, rest...), content) {
		t.Errorf("it gets %d and %d bytes, %v", len(start), len(rest), err)
	}
}

func TestAPutWhoseAnswerIsLostDoesNotReplaceALaterVersion(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	var lost atomic.Bool
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: post.HTTP})
	relay.ModifyResponse = func(answer *http.Response) error {
		lines, err := io.ReadAll(answer.Body)
		if answer.Request.Method == http.MethodPut && bytes.Contains(lines, []byte(`"sha256"`)) && !lost.Swap(true) {
			lines = nil
		}
		_, answer.Body = answer.Body.Close(), io.NopCloser(bytes.NewReader(lines))
		return err
	}
	proxy := httptest.NewServer(relay)
	defer proxy.Close()
	var later tidecast.File
	earlier, err := client.Nodes{client.New(proxy.Listener.Addr().String(), "")}.PutFile(ctx, client.Upload{
		Name: "plan", Content: strings.NewReader("old"), Size: 3,
		Trouble: func(error) {
			if lost.Load() {
				later = put(t, post, "plan", []byte("new"))
			}
		},
	})
	if err != nil || earlier.Cursor.Seq >= later.Cursor.Seq {
		t.Fatalf("the put ends with %+v, %v, and the later one with %+v", earlier, err, later)
	}
	post.Await("the later version", func(s tidecast.Status) bool { return s.Delivered >= later.Cursor.Seq })
	if all, err := post.Files(ctx); err != nil || len(all) != 1 || all[0].SHA256 != later.SHA256 {
		t.Errorf("the post lists %+v, %v", all, err)
	}
}

func TestAPutsKeyCoversItsNameAndContent(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var last uint64
	for _, each := range []struct{ key, name, content string }{{"k", "a", "1"}, {"k", "a", "2"}, {"k", "b", "2"}, {"l", "a", "1"}, {"", "a", "1"}, {"", "a", "1"}} {
		file, err := post.PutFile(meshtest.Context(t), tidecast.Upload{Key: each.key, Name: each.name, Content: strings.NewReader(each.content)})
		if err != nil || file.Cursor.Seq <= last {
			t.Fatalf("after number %d, %v is put as %+v, %v", last, each, file, err)
		}
		last = file.Cursor.Seq
	}
}

func TestThePageShowsHowFarAFileHasSpread(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	mesh.Nodes[3].Stop()
	put(t, mesh.Nodes[0], "<b>map", meshtest.Noise(1, 100_000))
	tab := browsertest.Open(t, "http://"+mesh.Nodes[0].HTTP)
	tab.Await("<b>map, 100 kB: has reached 2 of 3 tablets. Not yet: tablet-3.")
	tab.Picture("files")
}

func TestAFileIsNotPutInPart(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	_, grown := client.Nodes{client.New(post.HTTP, "")}.PutFile(ctx, client.Upload{Name: "log", Content: strings.NewReader("it grows"), Size: 2})
	_, broken := post.PutFile(ctx, tidecast.Upload{Name: "log", Content: io.MultiReader(strings.NewReader("it"), iotest.ErrReader(io.ErrUnexpectedEOF))})
	if all, err := post.Files(ctx); grown == nil || broken == nil || len(all) > 0 || err != nil {
		t.Error(grown, broken, all, err)
	}
}

func TestARepeatedRemovalSparesALaterVersion(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	for version, left := range []error{tidecast.ErrNoFile, nil} {
		put(t, post, "plan", []byte{byte(version)})
		request, _ := http.NewRequestWithContext(ctx, http.MethodDelete, "http://"+post.HTTP+"/v1/files/plan", nil)
		request.Header.Set("Idempotency-Key", "once")
		if answer, err := http.DefaultClient.Do(request); err != nil || answer.Body.Close() != nil || answer.StatusCode != http.StatusOK {
			t.Fatal(answer, err)
		}
		if _, err := post.OpenFile(ctx, "plan"); !errors.Is(err, left) {
			t.Errorf("version %d opens with %v", version, err)
		}
	}
}

func TestOnlyThePostSaysThatThereIsNoFileToRemove(t *testing.T) {
	t.Parallel()
	if _, err := meshtest.Start(t, 3).Nodes[1].RemoveFile(meshtest.Context(t), "plan"); !errors.As(err, new(*tidecast.PublishError)) {
		t.Errorf("a tablet, which may be behind, answers %v", err)
	}
}

func TestAPostThatMayHaveBeenReplacedDoesNotSayThatThereIsNoFileToRemove(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	mesh.Nodes[1].Stop()
	mesh.Nodes[0].Await("the loss of its witnesses", func(s tidecast.Status) bool { return !s.Accepting })
	outcome, err := mesh.Nodes[0].RemoveFile(meshtest.Context(t), "plan")
	if !errors.As(err, new(*tidecast.PublishError)) || !outcome.Untaken || !strings.Contains(outcome.Reason, "has no such file, but") {
		t.Errorf("it answers %v", err)
	}
}

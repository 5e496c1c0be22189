package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAFileThatGrowsDuringItsPutIsNotPut(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	file, err := os.Create(filepath.Join(t.TempDir(), "map"))
	if _, writeErr := file.Write(meshtest.Noise(1, 100_000)); errors.Join(err, writeErr) != nil {
		t.Fatal(err, writeErr)
	}
	grow := sync.OnceValues(func() (int, error) { return file.WriteString("more") })
	_, err = client.Nodes{client.New(post.HTTP, "")}.PutFile(ctx, client.Upload{Name: "map", Content: file, Size: 100_000, Progress: func(accepted int64) {
		if accepted > 0 {
			_, _ = grow()
		}
	}})
	if listed, listErr := post.Files(ctx); err == nil || !strings.Contains(err.Error(), "still being written") || len(listed) > 0 || errors.Join(listErr, file.Close()) != nil {
		t.Errorf("it gave %v, and the post lists %v: %v", err, listed, listErr)
	}
}

func postThat(t *testing.T, status string, put http.HandlerFunc) client.Nodes {
	routes := http.NewServeMux()
	routes.HandleFunc("/v1/status", func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, status) })
	routes.HandleFunc("/v1/files/", func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		w.Header().Set("Content-Type", apiwire.OutcomeLines)
		put(w, r)
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return client.Nodes{client.New(server.Listener.Addr().String(), "")}
}

func TestAPutsPatienceIsForTimeWithNoWorkingPost(t *testing.T) {
	t.Parallel()
	upload := client.Upload{Name: "plan", Content: bytes.NewReader([]byte("x")), Size: 1, Patience: 50 * time.Millisecond}
	cutOff := postThat(t, `{"role":"post","reason":"fewer than two"}`, func(w http.ResponseWriter, r *http.Request) {
		for ; r.Context().Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, _ = io.WriteString(w, "{}\n")
			_ = http.NewResponseController(w).Flush()
		}
	})
	if _, err := cutOff.PutFile(meshtest.Context(t), upload); err == nil || !strings.Contains(err.Error(), "fewer than two") {
		t.Errorf("at a post that is cut off: %v", err)
	}
	var attempts atomic.Int64
	busy := postThat(t, `{"role":"post","accepting":true}`, func(w http.ResponseWriter, _ *http.Request) {
		answer := `{"failure":{"verdict":"refused","reason":"at most 8 files","retry_after_s":1}}`
		if attempts.Add(1) > 2 {
			answer = `{"file":{"name":"plan"}}`
		}
		_, _ = io.WriteString(w, answer)
	})
	if _, err := busy.PutFile(meshtest.Context(t), upload); err != nil {
		t.Errorf("at a post that has other files to put: %v", err)
	}
}

// slowLine gives a byte a second.
type slowLine struct {
	*bytes.Reader
	isOpen *atomic.Bool
}

func (l slowLine) ReadAt(into []byte, offset int64) (int, error) {
	if l.isOpen.Load() {
		into = into[:1]
		time.Sleep(time.Second)
	}
	return l.Reader.ReadAt(into, offset)
}

func TestAPutGoesOnWhileAProxyGathersItsBytes(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	line := slowLine{bytes.NewReader(make([]byte, 12)), new(atomic.Bool)}
	var attempts atomic.Int64
	proxy := postThat(t, `{"role":"post","accepting":true}`, func(w http.ResponseWriter, r *http.Request) {
		if attempts.Add(1) > 1 {
			line.isOpen.Store(false)
		}
		_, _ = io.Copy(io.Discard, r.Body)
		_, _ = io.WriteString(w, `{"file":{"name":"plan"}}`)
	})
	line.isOpen.Store(true)
	if _, err := proxy.PutFile(t.Context(), client.Upload{Name: "plan", Content: line, Size: line.Size()}); err != nil || attempts.Load() != 1 {
		t.Errorf("it took %d attempts: %v", attempts.Load(), err)
	}
}

// nginx passes on no more of a request once its answer has begun.
func TestAPutEndsBehindAProxyThatDropsTheRestOfAnAnsweredRequest(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		onward, err := net.Dial("tcp", post.HTTP)
		if err != nil {
			return
		}
		context.AfterFunc(r.Context(), func() { _ = onward.Close() })
		var request bytes.Buffer
		r.Body, r.Host = io.NopCloser(bytes.NewReader(body)), post.HTTP
		_ = r.Write(&request)
		if !r.URL.Query().Has("answer_last") {
			request.Truncate(request.Len() - len(body)/2)
		}
		_, _ = request.WriteTo(onward)
		if answer, err := http.ReadResponse(bufio.NewReader(onward), r); err == nil {
			maps.Copy(w.Header(), answer.Header)
			_, _ = io.Copy(w, answer.Body)
			_ = answer.Body.Close()
		}
	}))
	defer proxy.Close()
	content := meshtest.Noise(1, 100_000)
	file, err := client.Nodes{client.New(proxy.Listener.Addr().String(), "")}.PutFile(ctx, client.Upload{Name: "map", Content: bytes.NewReader(content), Size: 100_000})
	if err != nil || file.Size != 100_000 {
		t.Errorf("it gave %v: %v", file, err)
	}
}

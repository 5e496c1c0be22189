package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

// gatheringProxy passes on only whole requests, of up to 200 KB, as nginx does with its own limit.
func gatheringProxy(t *testing.T, node string) *client.Client {
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Server", "proxy")
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, 200_000))
		if errors.As(err, new(*http.MaxBytesError)) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else if err == nil {
			r.Body, r.Host = io.NopCloser(bytes.NewReader(body)), node
			onward.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	return client.New(proxy.Listener.Addr().String(), "")
}

func TestAStreamGetsThroughAProxyThatPassesOnOnlyWholeRequests(t *testing.T) {
	t.Parallel()
	post, last := meshtest.Start(t, 3).Nodes[0], uint64(0)
	for _, count := range []int{1, 400} {
		bodies, want := make(chan []byte, count), last+uint64(count)
		for range count {
			bodies <- make([]byte, 1000)
		}
		close(bodies)
		err := gatheringProxy(t, post.HTTP).Publish(meshtest.Context(t), client.Stream{Bodies: bodies, Report: func(a client.Attempt) {
			if a.Verdict == tidecast.Accepted && a.Cursor.Seq == last+1 {
				last++
			}
		}})
		if err != nil || last != want {
			t.Fatalf("updates were accepted in turn up to %d, want %d: %v", last, want, err)
		}
	}
}

func TestAStreamGetsPastAProxyThatPassesOnNoMoreOnceItHasAnswered(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	post, first := meshtest.Start(t, 3).Nodes[0], apiwire.AppendFrame(nil, []byte("one"))
	onward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: post.HTTP})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).EnableFullDuplex()
		w.Header().Set("Server", "proxy")
		if r.Host = post.HTTP; r.ContentLength < 0 {
			held, holder := io.Pipe()
			context.AfterFunc(t.Context(), func() { _ = holder.Close() })
			r.Body = io.NopCloser(io.MultiReader(io.LimitReader(r.Body, int64(len(first))), held))
		}
		onward.ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	bodies := make(chan []byte, 2)
	bodies <- []byte("one")
	bodies <- []byte("two")
	close(bodies)
	if err := client.New(proxy.Listener.Addr().String(), "").Publish(meshtest.Context(t), client.Stream{Bodies: bodies, Patience: 40 * time.Second}); err != nil {
		t.Error(err)
	}
}

// A bridge holds its positions back for as long as the post only seems to be out of reach.
func TestCursorsThatAProxyHoldsUpCountAsRefused(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	asks, ask := io.Pipe()
	defer func() { _ = ask.Close() }()
	err := gatheringProxy(t, meshtest.Start(t, 3).Nodes[0].HTTP).AskCursors(meshtest.Context(t), asks, nil)
	if err == nil || errors.Is(err, client.ErrUnreachable) {
		t.Errorf("it gave %v", err)
	}
}

package main

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"tidecast"
	"tidecast/internal/testkit/meshtest"
)

// busyAtFirst stands before a node, and turns away the first requests for a path.
func busyAtFirst(t *testing.T, node *meshtest.Node, path string, code int, body string) *meshtest.Node {
	var asked atomic.Int64
	forward := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: node.HTTP})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _ = http.NewResponseController(w).EnableFullDuplex(); r.URL.Path == path && asked.Add(1) <= 2 {
			http.Error(w, body, code)
			return
		}
		forward.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { proxy.CloseClientConnections(); proxy.Close() })
	return &meshtest.Node{HTTP: proxy.Listener.Addr().String()}
}

func TestNoCommandTakesABusyNodeForARefusalOrForNoNode(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post := mesh.Nodes[0]
	use(t, busyAtFirst(t, post, "/v1/status", http.StatusTooManyRequests, "slow down"), newPublishCommand(), "", "1\n", "a")
	for _, body := range []string{`{"reason":"too many readers"}`, "slow down"} {
		use(t, busyAtFirst(t, post, "/v1/updates", http.StatusTooManyRequests, body), newSubscribeCommand(), "", "a\n", "--count=1")
	}
	busy := busyAtFirst(t, post, "/v1/status", http.StatusServiceUnavailable, `{"reason":"too many connections"}`)
	if _, err := runSite(t, string(mesh.Office), "add", "Boat 31", "--node", busy.HTTP); err == nil || !strings.Contains(err.Error(), "too many connections") {
		t.Errorf("site add went on without its check: %v", err)
	}
}

func TestAReaderTurnsFromAProxyWhoseNodeIsDown(t *testing.T) {
	t.Parallel()
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }))
	defer proxy.Close()
	spare := scriptedNode(t, map[tidecast.Cursor][]any{{}: {updateIn(1, 1, "order")}})
	use(t, &meshtest.Node{HTTP: proxy.Listener.Addr().String() + "," + spare.HTTP}, newSubscribeCommand(), "", "order\n", "--count=1")
}

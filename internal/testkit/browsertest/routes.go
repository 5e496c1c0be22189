package browsertest

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
)

// OpenWith shows the page of a host:port, with other handlers for some of its paths.
func OpenWith(t testing.TB, address string, handlers map[string]http.HandlerFunc) Tab {
	t.Helper()
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address}))
	for path, handler := range handlers {
		routes.HandleFunc(path, handler)
	}
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return Open(t, server.URL)
}

// Package livemap follows a node's stream onto a map, and serves that to a browser on the same tablet.
//
// It saves its cursor in the same file as its features, and orders changes by where they were first accepted,
// so that a recovered update never replaces a newer one. It uses only the node's HTTP API.
package livemap

import (
	"context"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/api/names"
)

//go:embed page
var page embed.FS

// Config mirrors the flags of tidecast-map.
type Config struct {
	// Node is the host:port of the node's HTTP API, and Token may be empty.
	Node, Token string
	// State is the file that keeps the map. The names of its other files begin with this one.
	State string
	// Lock keeps out whoever has neither the token nor the page's key.
	Lock bool
}

// Run follows the node and serves the page until ctx ends. It closes the listener.
func Run(ctx context.Context, config Config, listener net.Listener) error {
	pageToken, err := tokenForPage(config.Lock, config.Token)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	log.Printf("the map is at %s", pageLink(listener.Addr().String(), pageToken))
	return run(ctx, node{config.Node, config.Token}, config.State, listener, pageToken)
}

// run follows the node and serves the page until ctx ends.
func run(ctx context.Context, source node, name string, listener net.Listener, pageToken string) error {
	if _, _, bad := net.SplitHostPort(source.address); bad != nil || strings.Contains(source.address, "/") {
		return errors.Join(fmt.Errorf("--node %q is not a host:port", source.address), listener.Close())
	}
	file, err := openState(name)
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	defer file.close()
	f := follower{source, file.atlas, &health{}}
	saveAlerts := func() { f.health.saved(alertsSuffix, file.saveAlerts()) }
	dismissed := make(chan struct{}, 1)
	afterDismissal := func() {
		saveAlerts()
		select {
		case dismissed <- struct{}{}:
		default:
		}
	}
	server := &http.Server{Handler: locked(pageToken, routes(f.atlas, f.health, afterDismissal)), ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 16 << 10}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		f.health.watch(ctx, f.node, f.atlas)
		return server.Close()
	})
	group.Go(func() error { return f.follow(ctx) })
	group.Go(func() error { f.acknowledge(ctx, dismissed); return nil })
	group.Go(func() error {
		for pause(ctx, alertsGap) {
			saveAlerts()
		}
		return nil
	})
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	// A disk that is full is no reason to stop showing the map.
	for wait := time.Duration(0); pause(ctx, wait); f.health.saved(name, err) {
		wait, err = file.save()
	}
	if err = group.Wait(); errors.Is(err, errOtherSite) {
		return fmt.Errorf("%s: %w", name, err)
	}
	_, unsaved := file.save()
	return errors.Join(err, unsaved)
}

func routes(atlas *atlas, health *health, afterDismissal func()) http.Handler {
	files, _ := fs.Sub(page, "page") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.Handle("GET /names.js", names.Script)
	mux.HandleFunc("GET /changes", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // 0 asks for everything
		c := atlas.changes(r.FormValue("edition"), after).forPage()
		w.Header().Set("Content-Type", "application/json")
		_ = encode(w, struct { // fails only if the page has gone
			changes
			condition
		}{c, health.condition(c.Seq)})
	})
	mux.HandleFunc("POST /dismiss", func(w http.ResponseWriter, r *http.Request) {
		var seen map[string]string
		if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, longestEvent)).Decode(&seen); err != nil {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		atlas.dismiss(seen)
		afterDismissal()
	})
	guarded := http.NewCrossOriginProtection().Handler(mux) // or any web page could dismiss an order
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A web page that has pointed its own name at 127.0.0.1 still sends that name.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "127.0.0.1" && host != "localhost" {
			http.Error(w, "the host must be localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store") // or Back could show an old picture as live
		guarded.ServeHTTP(w, r)
	})
}

// pause reports false if ctx ended first.
func pause(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}

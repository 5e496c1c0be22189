// Command map follows a node's stream onto a live GeoJSON map, which needs no tile server.
//
// It shows how an application sees each update exactly once: it saves its cursor in the same file as
// its state, and asks for what follows that cursor. It uses only the node's HTTP API.
package main

import (
	"cmp"
	"context"
	"embed"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

//go:embed page
var page embed.FS

func main() {
	node := flag.String("node", cmp.Or(os.Getenv("TIDECAST_NODE"), "127.0.0.1:7380"), "the node's HTTP `host:port`")
	file := flag.String("state", "map.json", "the `file` that keeps the map and its cursor")
	port := flag.Int("port", 7390, "the loopback `port` of the page")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(*port))
	if err == nil {
		log.Printf("the map is at http://%s/", listener.Addr())
		err = run(ctx, *node, *file, listener)
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

// run follows the node and serves the page until ctx ends.
func run(ctx context.Context, node, file string, listener net.Listener) error {
	atlas, err := openAtlas(file)
	if _, _, bad := net.SplitHostPort(node); bad != nil || strings.Contains(node, "/") {
		err = fmt.Errorf("--node %q is not a host:port", node)
	}
	if err != nil {
		return errors.Join(err, listener.Close())
	}
	server := &http.Server{Handler: routes(atlas), ReadHeaderTimeout: 10 * time.Second}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return follow(ctx, node, atlas) })
	group.Go(func() error {
		if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
			return err
		}
		return nil
	})
	group.Go(func() (err error) {
		for err == nil && pause(ctx, 2*time.Second) {
			err = atlas.save()
		}
		return errors.Join(err, server.Close())
	})
	err = group.Wait()
	return errors.Join(err, atlas.save())
}

func routes(atlas *atlas) http.Handler {
	files, _ := fs.Sub(page, "page") // the name is valid
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(files))
	mux.HandleFunc("GET /changes", func(w http.ResponseWriter, r *http.Request) {
		after, _ := strconv.ParseUint(r.FormValue("after"), 10, 64) // 0 asks for everything
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(atlas.changes(r.FormValue("edition"), after)) // fails only if the page has gone
	})
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// A web page that has pointed its own name at 127.0.0.1 still sends that name.
		if host := (&url.URL{Host: r.Host}).Hostname(); host != "127.0.0.1" && host != "localhost" {
			http.Error(w, "the host must be localhost", http.StatusForbidden)
			return
		}
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:")
		mux.ServeHTTP(w, r)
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

package tidecast_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"

	"tidecast"
	"tidecast/internal/host/enrol"
)

// A post and two tablets in one process. In the field each runs on its own machine, with only Dir set.
func Example() {
	dir, remove := newSite("post", "boat", "shelter")
	defer remove()

	var nodes []*tidecast.Node
	var peers []string
	for _, name := range []string{"post", "boat", "shelter"} {
		node, err := tidecast.Start(tidecast.Config{
			Dir: filepath.Join(dir, name), Listen: "127.0.0.1:0", Peers: peers, NoDiscovery: true,
		})
		if err != nil {
			log.Panic(err)
		}
		defer func() { _ = node.Close() }()
		nodes, peers = append(nodes, node), append(peers, node.Addr().String())
	}
	post, boat := nodes[0], nodes[1]

	// A stream retries by itself, here until the post has found its two tablets.
	ctx, updates := context.Background(), make(chan []byte, 2)
	updates <- []byte("bridge 4 is out")
	updates <- []byte("use the levee road")
	close(updates)
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: updates}); err != nil {
		log.Panic(err)
	}

	var saved tidecast.Cursor // keep it with your own state, and each update is applied exactly once
	for update, err := range boat.Subscribe(ctx, saved) {
		if err != nil {
			log.Panic(err)
		}
		fmt.Printf("%d: %s\n", update.Cursor.Seq, update.Body)
		if saved = update.Cursor; saved.Seq == 2 {
			break
		}
	}
	// Output:
	// 1: bridge 4 is out
	// 2: use the levee road
}

// newSite stands in for `tidecast site init boat shelter`.
func newSite(names ...string) (dir string, remove func()) {
	dir, err := os.MkdirTemp("", "site")
	if err == nil {
		_, err = enrol.Office(dir).Init(names)
	}
	if err != nil {
		log.Panic(err)
	}
	return dir, func() { _ = os.RemoveAll(dir) }
}

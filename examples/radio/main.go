// Command radio shows how a program gives its nodes a radio of its own.
//
// It runs a site's post and tablets in one process, joined by pipes and with no network, and passes an
// update from the first to the last:
//
//	tidecast site init --tablets 2
//	go run ./examples/radio site/post site/tablet-1 site/tablet-2
package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"time"

	"tidecast"
)

func main() {
	if len(os.Args) < 4 {
		log.Fatal("give the folders of the post and of two tablets or more")
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	err := run(ctx, os.Args[1:], os.Stdout)
	if cancel(); err != nil {
		log.Fatal(err)
	}
}

// joined returns radios that each have a line to every other.
func joined(count int) []tidecast.AttachRadio {
	streams, radios := make([][]io.ReadWriteCloser, count), make([]tidecast.AttachRadio, count)
	for a := range count {
		for b := a + 1; b < count; b++ {
			here, there := net.Pipe()
			streams[a], streams[b] = append(streams[a], here), append(streams[b], there)
		}
		radios[a] = overLines(streams[a]...)
	}
	return radios
}

func run(ctx context.Context, folders []string, out io.Writer) (err error) {
	var nodes []*tidecast.Node
	for i, radio := range joined(len(folders)) {
		node, startErr := tidecast.Start(tidecast.Config{Dir: folders[i], Radio: radio})
		if startErr != nil {
			return startErr
		}
		defer func() { err = errors.Join(err, node.Close()) }()
		nodes = append(nodes, node)
	}
	post, last := nodes[0], nodes[len(nodes)-1]

	updates := make(chan []byte, 1)
	updates <- []byte("bridge 4 is out")
	close(updates)
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: updates}); err != nil {
		return err
	}
	read, err := last.Read(ctx, tidecast.Cursor{})
	if err == nil {
		_, err = fmt.Fprintf(out, "%s read: %s\n", last.Name(), read[0].Body)
	}
	return err
}

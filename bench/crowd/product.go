//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// listedPeers is how many nodes a deaf tablet is told of, since it hears no greetings.
	listedPeers = 8
	startTime   = 2 * time.Minute
)

// product is tidecast, run by the commands that an operator would type.
type product struct{ program string }

func build(words ...string) error {
	if output, err := exec.Command(words[0], words[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", words, err, output)
	}
	return nil
}

func (p *product) start(ctx context.Context, t *trial) (publisher io.Writer, err error) {
	if t.program != "" {
		p.program, err = filepath.Abs(t.program)
	} else {
		p.program = filepath.Join(t.dir, "tidecast")
		err = build("sh", "-ec", `go -C "$(go list -m -f '{{.Dir}}' tidecast)" build -o "$0" ./cmd/tidecast`, p.program)
	}
	if err != nil {
		return nil, err
	}
	post := t.hosts[0]
	if _, err := post.run(p.program, "site", "init", "--tablets", strconv.Itoa(len(t.hosts)-1)); err != nil {
		return nil, err
	}
	var nodes errgroup.Group
	for _, h := range t.hosts {
		nodes.Go(func() error { return p.startNode(ctx, t, h) })
	}
	if err := nodes.Wait(); err != nil {
		return nil, err
	}
	publisher, numbers, err := post.start(p.program, "publish", "--patience", "0")
	if err == nil {
		go func() { _, _ = io.Copy(io.Discard, numbers) }()
	}
	return publisher, err
}

func (p *product) startNode(ctx context.Context, t *trial, h *host) error {
	words := []string{p.program, "node", filepath.Join("site", h.name)}
	if own := h.ports[0]; own.deaf {
		for i, peer := 0, own.address.Prev(); i < listedPeers && peer.As4()[3] > 0; i, peer = i+1, peer.Prev() {
			words = append(words, "--peer", peer.String())
		}
	}
	if _, _, err := h.start(words...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTime)
	defer cancel()
	for _, err := p.status(h); err != nil; _, err = p.status(h) {
		if !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
	_, stream, err := h.start(p.program, "subscribe", "--from", "1")
	if err == nil {
		t.follow(h, stream)
	}
	return err
}

func (p *product) status(h *host) ([]byte, error) { return h.run(p.program, "status", "--json") }

// radioKinds names the first bytes of the datagrams that carry no frame. See internal/host/udp/message.go.
var radioKinds = map[byte]string{0x11: "greetings", 0x12: "greetings", 0x13: "dials", 0x14: "dials", 0x15: "dials", 0x18: "probes", 0x19: "probes"}

func (*product) kindOf(datagram []byte) string {
	if len(datagram) > 0 && radioKinds[datagram[0]] != "" {
		return radioKinds[datagram[0]]
	}
	return kindBySize(datagram)
}

//go:build linux

package main

import (
	"context"
	_ "embed"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"
)

//go:embed norm/stream.cpp
var normSource []byte

type normTuning struct {
	share         float64
	block, parity int
	grtt          time.Duration
}

// norm is RFC 5740, as Debian's libnorm has it. Each channel of the site's tree has a session of its own, so that
// losses are repaired where they happen. A host on two of them relays with no limit on what it holds.
type norm struct{}

func (norm) start(ctx context.Context, t *trial) (publisher io.Writer, _ error) {
	program := filepath.Join(t.dir, "stream")
	if err := os.WriteFile(program+".cpp", normSource, 0o600); err != nil {
		return nil, err
	}
	if err := build("g++", "-O2", "-o", program, program+".cpp", "-lnorm"); err != nil {
		return nil, fmt.Errorf("NORM needs Debian's g++ and libnorm-dev: %w", err)
	}
	for _, c := range t.tree {
		for i, p := range c.ports[1:] {
			_, stream, err := p.host.start(program, c.name, fmt.Sprint(6000+int(c.subnet)), fmt.Sprint(i+2))
			if err != nil {
				return nil, err
			}
			t.follow(p.host, stream)
		}
		sender, parity := c.ports[0].host, t.norm.parity
		if c.groupLoss == 0 {
			parity = 0
		}
		input, taken, err := sender.start(program, c.name, fmt.Sprint(6000+int(c.subnet)), "1", fmt.Sprint(t.norm.share*c.mbit*1e6/c.groupCost),
			fmt.Sprint(t.norm.block), fmt.Sprint(parity), fmt.Sprint(len(c.ports)), fmt.Sprint(t.norm.grtt.Seconds()))
		if err != nil {
			return nil, err
		}
		if sender == t.hosts[0] {
			publisher = input
			t.follow(sender, taken)
			continue
		}
		go func() { _, _ = io.Copy(io.Discard, taken) }()
		go func() {
			t.fail(write(ctx, input, func(index int) {
				for ctx.Err() == nil && len(sender.got.all()) <= index {
					time.Sleep(2 * time.Millisecond)
				}
			}))
		}()
	}
	return publisher, nil
}

func (norm) kindOf(datagram []byte) string { return kindBySize(datagram) }

func (norm) status(*host) ([]byte, error) { return nil, nil }

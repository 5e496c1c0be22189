//go:build linux

package main

import (
	"context"
	"io"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"
)

const (
	destinationAt = 14 + 16     // in an Ethernet frame of IPv4
	headers       = 14 + 20 + 8 // with UDP's
	// tardy is how late the rig may hand a frame over before that is held against the run.
	tardy = 20 * time.Millisecond
	// backlog is how many frames may wait for a rig that is short of processor time.
	backlog = 4096
)

// air is how a channel treats frames.
type air struct {
	mbit                 float64
	queue, deaf          int
	groupLoss, groupCost float64
	groupHold            time.Duration
}

// port is a host's card on a channel.
type port struct {
	host    *host
	address netip.Addr
	deaf    bool
	wire    io.ReadWriteCloser
	heard   chan frame
}

type frame struct {
	from, to *port // to is nil in a group frame
	bytes    []byte
	off      time.Time // when it is off the air
}

// use is what one kind of frame took of a channel.
type use struct {
	frames, dropped int
	air             time.Duration
}

// channel is one queue for all that its ports send.
type channel struct {
	air
	name   string // of its cards too
	subnet byte
	ports  []*port // the one nearest the post is first
	kindOf func(datagram []byte) string
	onAir  chan frame

	handed, handedLate atomic.Int64

	mu     sync.Mutex
	held   []frame
	leaves []time.Time // of the frames in the queue
	uses   map[string]use
}

func (c *channel) join(h *host) (err error) {
	p := &port{host: h, address: netip.AddrFrom4([4]byte{10, 0, c.subnet, byte(len(c.ports) + 1)}), heard: make(chan frame, backlog)}
	if p.wire, err = h.addCard(c.name, p.address); err == nil {
		c.ports, h.ports = append(c.ports, p), append(h.ports, p)
	}
	return err
}

// carry moves frames until ctx has ended and the wires are closed.
func (c *channel) carry(ctx context.Context) {
	c.onAir, c.uses = make(chan frame, backlog+c.queue), map[string]use{}
	for i, p := range c.ports {
		p.deaf = i >= len(c.ports)-c.deaf
		go c.listen(p)
		go c.deliver(p)
	}
	go c.transmit(ctx)
	if c.groupHold > 0 {
		go c.release(ctx)
	}
}

func (c *channel) listen(from *port) {
	for {
		buffer := make([]byte, 1514)
		size, err := from.wire.Read(buffer)
		if err != nil {
			return
		}
		if size >= headers {
			c.offer(frame{from: from, bytes: buffer[:size]})
		}
	}
}

func (c *channel) offer(f frame) {
	c.mu.Lock()
	defer c.mu.Unlock()
	to := [4]byte(f.bytes[destinationAt:])
	switch group := netip.AddrFrom4(to).IsMulticast() || to[3] == 255; {
	case group && c.groupHold > 0:
		c.held = append(c.held, f)
	case group:
		c.enqueue(f)
	case int(to[3]-1) < len(c.ports):
		f.to = c.ports[to[3]-1]
		c.enqueue(f)
	}
}

// release lets the held group frames join the queue together, as after an access point's beacon.
func (c *channel) release(ctx context.Context) {
	for sleep(ctx, time.Until(time.Now().Truncate(c.groupHold).Add(c.groupHold))) {
		c.mu.Lock()
		for _, f := range c.held {
			c.enqueue(f)
		}
		c.held = nil
		c.mu.Unlock()
	}
}

func (c *channel) enqueue(f frame) {
	start := time.Now()
	for len(c.leaves) > 0 && !c.leaves[0].After(start) {
		c.leaves = c.leaves[1:]
	}
	if len(c.leaves) > 0 {
		start = c.leaves[len(c.leaves)-1]
	}
	kind, cost := "unicast ", 1.0
	if f.to == nil {
		kind, cost = "group ", c.groupCost
	}
	kind += c.kindOf(f.bytes[headers:])
	u := c.uses[kind]
	if len(c.leaves) >= c.queue || len(c.onAir) == cap(c.onAir) {
		u.dropped++
	} else {
		air := time.Duration(cost * float64(8*len(f.bytes)) / c.mbit * float64(time.Microsecond))
		f.off, u.frames, u.air = start.Add(air), u.frames+1, u.air+air
		c.leaves = append(c.leaves, f.off)
		c.onAir <- f
	}
	c.uses[kind] = u
}

func (c *channel) transmit(ctx context.Context) {
	for {
		select {
		case f := <-c.onAir:
			time.Sleep(time.Until(f.off))
			for _, p := range c.ports {
				if p == f.to || f.to == nil && p != f.from && !p.deaf && rand.Float64() >= c.groupLoss {
					p.heard <- f
				}
			}
		case <-ctx.Done():
			for _, p := range c.ports {
				close(p.heard)
			}
			return
		}
	}
}

func (c *channel) deliver(to *port) {
	for f := range to.heard {
		_, _ = to.wire.Write(f.bytes) // fails only once closed
		if c.handed.Add(1); time.Since(f.off) > tardy {
			c.handedLate.Add(1)
		}
	}
}

// takeUses returns the channel's use since the last call.
func (c *channel) takeUses() map[string]use {
	c.mu.Lock()
	defer c.mu.Unlock()
	uses := c.uses
	c.uses = map[string]use{}
	return uses
}

func sleep(ctx context.Context, pause time.Duration) bool {
	ended, cancel := context.WithTimeout(ctx, pause)
	defer cancel()
	<-ended.Done()
	return ctx.Err() == nil
}

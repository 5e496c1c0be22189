package main

import (
	"context"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"tidecast/test/audit/stamped"
)

// The radio of the promises: a frame of any size takes one packet's air time.
const (
	queueFrames = 32
	latency     = 2 * time.Millisecond
	loss        = 0.01
	// replays is the share of frames after which an old frame arrives again, perhaps from a sender's earlier life.
	replays = 0.005
)

type frame struct {
	data []byte
	due  time.Time
}

// connect puts a link between two nodes. Each sees the other as a socket of the audit's.
func (m *mesh) connect(ctx context.Context, a, b *node, airTime *atomic.Int64) error {
	var sockets [2]*stamped.Socket
	for end, n := range []*node{a, b} {
		socket, err := stamped.Listen(n.host)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { _ = socket.Close() }) // nothing is buffered
		sockets[end] = socket
		n.peers = append(n.peers, socket.LocalAddr().String())
	}
	m.carry(a, b, sockets[0], sockets[1], airTime)
	m.carry(b, a, sockets[1], sockets[0], airTime)
	return nil
}

// carry relays one direction of a link until its sockets close.
func (m *mesh) carry(from, to *node, in, out *stamped.Socket, airTime *atomic.Int64) {
	inFlight := make(chan frame, 4096)
	random := rand.New(rand.NewPCG(m.random.Uint64(), 0))
	go func() {
		defer close(inFlight)
		var free time.Time
		for {
			data, sent, err := in.Next()
			if err != nil {
				return
			}
			air := time.Duration(airTime.Load())
			if free.Before(sent) {
				free = sent
			}
			if free.Sub(sent) < queueFrames*air {
				free = free.Add(air)
				inFlight <- frame{slices.Clone(data), free.Add(latency)}
			}
		}
	}()
	go func() {
		var old []byte
		send := func(data []byte) {
			_, _ = out.WriteToUDPAddrPort(data, netip.AddrPortFrom(to.host, udpPort)) // a failure is a lost frame
		}
		for f := range inFlight {
			time.Sleep(time.Until(f.due))
			if to.deafTo.Load()>>from.index&1 == 1 || random.Float64() < loss {
				continue
			}
			send(f.data)
			if random.Float64() < replays {
				if old != nil {
					send(old)
				}
				old = f.data
			}
		}
	}()
}

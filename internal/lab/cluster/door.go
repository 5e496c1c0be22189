package cluster

import (
	"context"
	"fmt"
	"io"
	"net"

	"tidecast/internal/api/client"
)

// openDoor lets a publisher on another box reach the first post, whose port changes with each life, at this box's address.
func (b *box) openDoor(ctx context.Context) error {
	door, err := new(net.ListenConfig).Listen(ctx, "tcp", b.Boxes[b.Box].String())
	if err != nil {
		return fmt.Errorf("box %d cannot listen for the publisher at its address in --boxes: %w", b.Box, err)
	}
	context.AfterFunc(ctx, func() { _ = door.Close() })
	go func() {
		for caller, err := door.Accept(); err == nil; caller, err = door.Accept() {
			go b.byNode[0].answer(caller)
		}
	}()
	return nil
}

// answer joins the caller to the node's API. The caller sees any failure as a broken connection.
func (m *member) answer(caller net.Conn) {
	defer func() { _ = caller.Close() }()
	l := m.life.Load()
	if l == nil {
		return
	}
	node, err := new(net.Dialer).DialContext(l.ctx, "tcp", l.http)
	if err != nil {
		return
	}
	go func() {
		defer func() { _ = node.Close() }()
		_, _ = io.Copy(node, caller)
	}()
	_, _ = io.Copy(caller, node)
}

// throughDoor stands for every life of a first post that is on another box.
func (b *box) throughDoor(ctx context.Context) *life {
	address := b.Boxes[b.boxOf[0]].String()
	return &life{ctx: ctx, http: address, client: client.New(address, b.tokenOf(0))}
}

// tokenOf is empty for a node that only its own machine can call. Every box can work out the first post's, as it can the site's keys.
func (b *box) tokenOf(node int) string {
	if node != 0 {
		return ""
	}
	return b.doorToken
}

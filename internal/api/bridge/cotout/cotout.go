// Package cotout is the bridge that shows ATAK the stream, and sends what ATAK says as the tablet's reports.
package cotout

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/api/bridge/takcert"
	"tidecast/internal/api/client"
	"tidecast/internal/api/cot"
)

// Run serves the stream's events as a TAK streaming server, until ctx ends. It closes the listener.
// The node's log is its state. Its folder, if it has one, says what it has served, and has what is yet to reach the post.
// It reads from whichever node answers, and sends only through the first. With a lock it serves only by TLS.
func Run(ctx context.Context, b *bridge.Bridge, listener *net.TCPListener, lock *tls.Config) error {
	defer b.LastNotices()
	p := newPicture(func() {
		b.Count(1, "over %d uids or %d MiB: forgetting expired events, and then the oldest", maxUIDs, maxPictureBytes>>20)
	})
	if b.StateDir != "" {
		if err := b.OpenFolder(); err != nil { // which must not keep alerts from a crew
			b.Disk = nil
			b.Notice(err.Error() + ". Without one, it cannot take back a revoked post's events after a restart")
		}
	}
	served := newServed(b)
	defer served.close()
	c := newCourier(b, b.Node, p.tellAll)
	b.Node = append(client.Nodes{b.Node}, b.Spares...).Any()
	c.load(fmt.Sprint("cot-out-", listener.Addr().(*net.TCPAddr).Port))
	looking, looked := context.WithTimeout(ctx, firstLook)
	c.confirmMember(looking)
	looked()
	lasting := context.WithoutCancel(ctx) // until the clients have been read
	defer bridge.InBackground(lasting, c.keepSaving)()
	defer bridge.InBackground(lasting, c.run)()
	defer c.listen()()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		cotnet.Serve(ctx, b, listener, func(caller *cotnet.Caller) {
			if connection, err := admit(ctx, caller, lock); err == nil {
				serveClient(ctx, connection, p, c)
			} else if ctx.Err() == nil {
				b.Count(1, "refused a client: import %s into ATAK, and remove any TCP server with this port (%v)", b.PathOf(takcert.PackageName), err)
			}
		})
		return nil
	})
	group.Go(func() error { return follow(ctx, b, p, served, c) })
	return group.Wait()
}

// namePatience is how long orders wait for a client to say who it is, as ATAK does at the next tick of a timer of 1 s.
const namePatience = 2 * time.Second

// serveClient reads all that a client has sent, even if that has gone since.
func serveClient(ctx context.Context, connection line, p *picture, courier *courier) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		_, _ = connection.socket.CloseWrite(), connection.socket.CloseRead()
		time.AfterFunc(lastTry, func() { _ = connection.socket.Close() })
	})
	var c *takClient
	courier.retell(func(chat [][]byte) { c = newClient(p, courier, p.watch(hangUp, chat...)) })
	defer c.chat.flush()
	defer p.leave(c.watcher)
	defer courier.leave(c)
	defer time.AfterFunc(namePatience, func() { p.greet(c.watcher, "") }).Stop()
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		defer hangUp()
		tellOfLosses := sync.OnceFunc(func() {
			for _, chat := range courier.newsForSender() {
				p.tell(c.watcher, chat)
			}
		})
		for event, err := range cot.Read(connection) {
			switch {
			case err != nil:
				courier.refuse(&errand{What: "Something from ATAK", Fleeting: true}, err.Error())
			case event.IsPing():
				p.tell(c.watcher, cot.Pong(time.Now()))
			case !event.IsControl():
				tellOfLosses()
				c.hear(event)
			}
		}
	})
	c.feed(ctx, connection, cotnet.HangUpTime)
	hangUp()
}

// feed sends a client its events, until ctx ends or it has read nothing for too long.
func (c *takClient) feed(ctx context.Context, connection line, patience time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-c.watcher.ready:
		}
		if cotnet.Send(connection, c.picture.takeUpTo(c.watcher, mostAtOnce)...) != nil {
			break
		} else if !awaitUptake(ctx, func() int { return socket.UnreadByPeer(connection.socket) }, patience) {
			c.Count(1, "dropped the TAK client at %v, which has read nothing for %v", connection.RemoteAddr(), patience)
			break
		}
	}
	_ = connection.socket.SetLinger(0) // or the system would still send what it holds
}

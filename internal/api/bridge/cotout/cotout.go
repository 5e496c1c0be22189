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
	"tidecast/internal/api/bridge/takcert"
	"tidecast/internal/api/client"
	"tidecast/internal/api/picture"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
)

// Run serves the stream's events as a TAK streaming server, until ctx ends. It closes the listener.
// The node's log is its state. Its folder, if it has one, says what it has served, and has what is yet to reach the post.
// It reads from whichever node answers, and sends only through the first. With a lock it serves only by TLS.
func Run(ctx context.Context, b *bridge.Bridge, listener *net.TCPListener, lock *tls.Config) error {
	defer b.LastNotices()
	if b.StateDir != "" {
		if err := b.OpenFolder(); err != nil { // which must not keep alerts from a crew
			b.Disk = nil
			b.Notice(err.Error() + ". Without one, it cannot take back a revoked post's events after a restart")
		}
	}
	served := newServed(b)
	defer served.close()
	name := fmt.Sprint("cot-out-", listener.Addr().(*net.TCPAddr).Port)
	newPicture := func() *picture.Picture {
		if b.Disk == nil || b.StateDir == "" {
			return picture.New()
		}
		return picture.NewScratch(b.PathOf(name+".picture"), b.Notice)
	}
	shown := newScreen(served, newPicture())
	defer func() { shown.picture.Close() }()
	c := newCourier(b, b.Node, shown.tellAll)
	b.Node = append(client.Nodes{b.Node}, b.Spares...).Any()
	c.load(name)
	var catching, catchingPlain *catcher.Catcher
	if b.Disk != nil && b.StateDir != "" {
		tell := func(err error) { b.Say("if this bridge is killed, what ATAK has just sent may be lost: %v", err) }
		if catching = catcher.Start(b.PathOf(name), tell, func(all []catcher.Caught) bool { return c.takeCaught(shown, all) }); lock == nil {
			catchingPlain = catching
		}
	}
	looking, looked := context.WithTimeout(ctx, firstLook)
	c.confirmMember(looking)
	looked()
	lasting := context.WithoutCancel(ctx) // until the clients have been read
	defer bridge.InBackground(lasting, c.keepSaving)()
	defer bridge.InBackground(lasting, c.run)()
	defer c.listen()()
	defer catching.Stop()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		cotnet.Serve(ctx, b, listener, catchingPlain, func(caller *cotnet.Caller) {
			if connection, err := admit(ctx, caller, lock, catching); err == nil {
				serveClient(ctx, connection, shown, c)
			} else if ctx.Err() == nil {
				b.Count(1, "refused a client: import %s into ATAK, and remove any TCP server with this port (%v)", b.PathOf(takcert.PackageName), err)
			}
		})
		return nil
	})
	group.Go(func() error { return follow(ctx, b, shown, c, newPicture) })
	return group.Wait()
}

// namePatience is how long orders wait for a client to say who it is, as ATAK does at the next tick of a timer of 1 s.
const namePatience = 2 * time.Second

// serveClient reads all that a client has sent, even if that has gone since.
func serveClient(ctx context.Context, connection line, s *screen, courier *courier) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() {
		_, _ = connection.socket.CloseWrite(), connection.socket.CloseRead()
		time.AfterFunc(lastTry, func() { _ = connection.socket.Close() })
	})
	var c *takClient
	courier.retell(func(chat [][]byte) { c = newClient(s, courier, s.watch(hangUp, chat...), connection.tap.ID) })
	defer s.leave(c.watcher)
	defer courier.leave(c)
	defer time.AfterFunc(namePatience, func() { s.greet(c.watcher, "") }).Stop()
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		defer hangUp()
		tellOfLosses := sync.OnceFunc(func() {
			for _, chat := range courier.newsForSender() {
				s.tell(c.watcher, chat)
			}
		})
		for event, err := range cotnet.Keep(connection.Conn, connection.tap, c.save) {
			switch {
			case err != nil:
				courier.refuse(&errand{What: "Something from ATAK", Fleeting: true}, err.Error())
			case event.IsPing():
				s.tell(c.watcher, cot.Pong(time.Now()))
			case !event.IsControl():
				tellOfLosses()
				courier.seniority.Note(event)
				c.hear(event)
			}
		}
	})
	c.feed(ctx, connection, cotnet.HangUpTime)
	hangUp()
}

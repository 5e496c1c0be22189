// Package cotout is the bridge that serves the stream's Cursor on Target events to ATAK.
package cotout

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/api/cot"
)

// Run serves the stream's events as a TAK streaming server, until ctx ends. It closes the listener.
// The node's log is its state. Its folder, if it has one, only says what it has served.
func Run(ctx context.Context, b *bridge.Bridge, listener *net.TCPListener) error {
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
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		cotnet.Serve(ctx, b, listener, func(connection *cotnet.Caller) { serveClient(ctx, b, connection, p) })
		return nil
	})
	group.Go(func() error { return follow(ctx, b, p, served) })
	return group.Wait()
}

func serveClient(ctx context.Context, b *bridge.Bridge, connection *cotnet.Caller, p *picture) {
	ctx, hangUp := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	c := takClient{Bridge: b, picture: p, watcher: p.watch(hangUp)}
	defer p.leave(c.watcher)
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() {
		defer hangUp()
		cotnet.ReadStream(b, connection, connection.RemoteAddr(), c.hear, func(cot.Event) { p.tell(c.watcher, cot.Pong(time.Now())) })
	})
	c.feed(ctx, connection.TCPConn, cotnet.HangUpTime)
	hangUp()
}

// feed sends a client its events, until ctx ends or it has read nothing for too long.
func (c *takClient) feed(ctx context.Context, connection *net.TCPConn, patience time.Duration) {
	looks := time.NewTicker(bridge.RetryGap)
	defer looks.Stop()
	for taken, ready := (uptake{}), c.watcher.ready; ctx.Err() == nil; {
		select {
		case <-ctx.Done():
		case <-looks.C:
			switch stalled := taken.stalledFor(time.Now(), socket.UnreadByPeer(connection)); {
			case stalled >= patience:
				c.Count(1, "dropped the TAK client at %v, which has read nothing for %v", connection.RemoteAddr(), patience)
				_ = connection.SetLinger(0) // or the system would still send what it holds
				return
			case stalled >= stallTime:
				ready = nil
			default:
				ready = c.watcher.ready
			}
		case <-ready:
			events := c.picture.take(c.watcher)
			if cotnet.Send(connection, events...) != nil {
				_ = connection.SetLinger(0)
				return
			}
			for _, event := range events {
				taken.sent += len(cot.Declaration) + len(event)
			}
		}
	}
}

// takClient hears what a client sends. The mesh carries nothing back, so its crew must be told that it went nowhere.
type takClient struct {
	*bridge.Bridge
	picture *picture
	watcher *watcher
	self    cot.Event // the last that it sent of its own position
	// lastTold is when it last heard that its markers stay here. ATAK resends some of those by itself.
	lastTold time.Time
}

// markerNoticeGap is the least time between two answers to a client's markers and drawings.
const markerNoticeGap = 10 * time.Minute

func (c *takClient) hear(e cot.Event) {
	switch {
	case e.IsEmergency():
		c.Notice(fmt.Sprintf("a TAK client's emergency was NOT SENT, since the mesh is one way: %.40q from %.80q (%q) at %.5f, %.5f", e.Type, e.Callsign, e.UID, e.Lat, e.Lon))
		if e.IsCancel() {
			c.answer("Your cancellation")
		} else {
			c.answer("Your emergency alert")
		}
	case e.IsChat():
		c.Notice(fmt.Sprintf("a TAK client's chat message was NOT SENT, since the mesh is one way: %.200q", e.Remarks))
		c.answer("Your message")
	case e.IsReceipt():
	case e.UID == c.self.UID || e.IsDevice() && !c.self.IsDevice() || e.IsPosition() && c.self.UID == "":
		c.self = e
		c.picture.name(c.watcher, e.UID, e.Callsign)
	case time.Since(c.lastTold) > markerNoticeGap:
		c.lastTold = time.Now()
		c.answer("What you shared")
	}
}

func (c *takClient) answer(what string) {
	text := what + " was NOT SENT. This link is one way: it only brings updates from the command post. Use your voice radio or another way."
	c.picture.tell(c.watcher, cot.Chat(time.Now(), text))
}

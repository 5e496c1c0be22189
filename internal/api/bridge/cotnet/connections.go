// Package cotnet takes, reads and winds down the connections of both Cursor on Target bridges.
package cotnet

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/api/cot"
)

const (
	maxConnections = 256
	// HangUpTime is how long ATAK bears silence, and how long a peer may leave a write unread.
	HangUpTime = 25 * time.Second
	// LastCall is how long a socket must be quiet before a bridge that is stopping has read all that came.
	LastCall = 100 * time.Millisecond
)

// caller is a connection that is being handled.
type caller struct {
	*net.TCPConn
	host   netip.Addr
	hungUp bool        // so its handler will end
	queued atomic.Bool // behind earlier connections, so its handler has not begun
	done   chan struct{}
}

func (c *caller) isDone() bool { return bridge.IsClosed(c.done) }

func (c *caller) hasHungUp() bool {
	c.hungUp = c.hungUp || socket.PeerHasHungUp(c.TCPConn)
	return c.hungUp
}

// isEnding reports that its host's next connection may carry on from it. A hang-up shows only once all that was sent before
// it has come. But a bridge that is stopping ends each connection that it handles, and so need not see one.
func (c *caller) isEnding(stopping bool) bool {
	return stopping && !c.queued.Load() || c.hasHungUp()
}

// Serve handles connections until ctx ends, and then waits for the handlers. It closes the listener.
// What a host sent over a connection that it had closed, or that the stop is ending, is handled before its next connection.
func Serve(ctx context.Context, b *bridge.Bridge, listener *net.TCPListener, handle func(*net.TCPConn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer func() { _ = listener.Close() }()
	// A connection that the system has answered looks taken to its sender, who may have written and gone.
	w := NewWindDown(ctx, b, listener.SetDeadline, LastCall, func() int { return socket.UnacceptedConnections(listener) })
	defer w.End()
	for open := []*caller(nil); ; {
		c := &caller{done: make(chan struct{})}
		_, err := w.Read(func() (_ int, err error) {
			c.TCPConn, err = listener.AcceptTCP()
			return 0, err
		})
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			b.Say("taking a connection: %v", err)
			time.Sleep(LastCall)
			continue
		}
		if open = awaitPlace(open); len(open) >= maxConnections {
			b.Count(1, "refused a connection from %v: the limit is %d at once", c.RemoteAddr(), maxConnections)
			_, _ = c.SetLinger(0), c.Close()
			continue
		}
		c.host = c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()
		earlier := slices.DeleteFunc(slices.Clone(open), func(other *caller) bool { return other.host != c.host || !other.isEnding(ctx.Err() != nil) })
		c.queued.Store(len(earlier) > 0)
		open = append(open, c)
		handlers.Go(func() {
			for _, other := range earlier {
				<-other.done
			}
			c.queued.Store(false)
			handle(c.TCPConn)
			_ = c.Close()
			close(c.done)
		})
	}
}

// awaitPlace returns the connections that are still open. If those are too many it waits a little, or for as long as one is sure to end.
func awaitPlace(open []*caller) []*caller {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		open = slices.DeleteFunc(open, (*caller).isDone)
		if len(open) < maxConnections || time.Since(began) > bridge.RetryGap && !slices.ContainsFunc(open, (*caller).hasHungUp) {
			return slices.DeleteFunc(open, (*caller).isDone)
		}
	}
}

// ReadStream reads a connection to its end. It gives pings to pinged, and events that are for others to take.
func ReadStream(b *bridge.Bridge, input io.Reader, from net.Addr, take, pinged func(cot.Event)) {
	for event, err := range cot.Read(input) {
		switch {
		case err != nil:
			b.Count(1, "left out an event from %v: %v", from, err)
		case event.IsPing():
			pinged(event)
		case !event.IsControl():
			take(event)
		}
	}
}

// Send writes events as a stream has them. A peer that does not take them is hung up on by its caller.
func Send(connection net.Conn, events ...[]byte) error {
	for _, event := range events {
		_ = connection.SetWriteDeadline(time.Now().Add(HangUpTime)) // the write fails too
		if _, err := (&net.Buffers{[]byte(cot.Declaration), event}).WriteTo(connection); err != nil {
			return err
		}
	}
	return nil
}

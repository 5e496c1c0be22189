// Package cotnet takes, reads and winds down the connections of both Cursor on Target bridges.
package cotnet

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/base/cot"
	"tidecast/internal/host/catcher"
)

const (
	maxConnections = 256
	// HangUpTime is how long ATAK bears silence, and how long a peer may leave a write unread.
	HangUpTime = 25 * time.Second
	// LastCall is how long a socket must be quiet before a bridge that is stopping has read all that came.
	LastCall = 100 * time.Millisecond
)

// Serve handles connections until ctx ends, and then waits for the handlers. It closes the listener.
// What a host had sent before it called again is handled before its new connection is. A catcher is for plain TCP, and may be nil.
func Serve(ctx context.Context, b *bridge.Bridge, listener *net.TCPListener, catching *catcher.Catcher, handle func(*Caller)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer func() { _ = listener.Close() }()
	defer catching.HoldListener(listener)()
	// A connection that the system has answered looks taken to its sender, who may have written and gone.
	w := NewWindDown(ctx, b, listener.SetDeadline, LastCall, func() int { return socket.UnacceptedConnections(listener) })
	defer w.End()
	for open := []*Caller(nil); ; {
		var connection *net.TCPConn
		_, err := w.Read(func() (_ int, err error) {
			connection, err = listener.AcceptTCP()
			return 0, err
		})
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			b.Say("taking a connection: %v", err)
			time.Sleep(LastCall)
			continue
		}
		c := NewCaller(connection)
		if open = awaitPlace(open); len(open) >= maxConnections {
			b.Count(1, "refused a connection from %v: the limit is %d at once", c.RemoteAddr(), maxConnections)
			_, _ = c.SetLinger(0), c.Close()
			continue
		}
		if catching != nil {
			c.Tap = catching.Tap(connection)
			c.Tap.Hold(nil)
		}
		var earlier []backlog
		for _, other := range open {
			if other.host == c.host {
				earlier = append(earlier, other.backlog(ctx.Err() != nil))
			}
		}
		c.queued.Store(len(earlier) > 0)
		open = append(open, c)
		handlers.Go(func() {
			for _, other := range earlier {
				other.await()
			}
			c.queued.Store(false)
			handle(c)
			if c.Tap != nil {
				c.Tap.Close()
			}
			_ = c.Close()
			close(c.done)
		})
	}
}

// awaitPlace returns the connections that are still open. If those are too many it waits a little, or for as long as one is sure to end.
func awaitPlace(open []*Caller) []*Caller {
	for began := time.Now(); ; time.Sleep(time.Millisecond) {
		open = slices.DeleteFunc(open, (*Caller).isDone)
		if len(open) < maxConnections || time.Since(began) > bridge.RetryGap && !slices.ContainsFunc(open, (*Caller).hasHungUp) {
			return slices.DeleteFunc(open, (*Caller).isDone)
		}
	}
}

// Send writes events as a stream has them. A peer that does not take them is hung up on by its caller.
func Send(connection net.Conn, events ...[]byte) error {
	for _, event := range events {
		_ = connection.SetWriteDeadline(time.Now().Add(HangUpTime)) // the write fails too
		if _, err := connection.Write(append([]byte(cot.Declaration), event...)); err != nil {
			return err
		}
	}
	return nil
}

package bridge

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"time"

	"tidecast/internal/api/cot"
)

const (
	maxConnections = 256
	// hangUpTime is how long ATAK bears silence, and how long a peer may leave a write unread.
	hangUpTime = 25 * time.Second
	// lastCall is how long a socket must be quiet before a bridge that is stopping has read all that came.
	lastCall = 100 * time.Millisecond
)

// serve handles connections until ctx ends, and then waits for the handlers. It closes the listener.
func (b *Bridge) serve(ctx context.Context, listener *net.TCPListener, handle func(*net.TCPConn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	defer func() { _ = listener.Close() }()
	// A connection that the system has answered looks taken to its sender, who may have written and gone.
	w := b.windDown(ctx, listener.SetDeadline, lastCall)
	defer w.end()
	for open := make(chan struct{}, maxConnections); ; {
		w.extend()
		connection, err := listener.AcceptTCP()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		} else if err != nil {
			b.say("taking a connection: %v", err)
			time.Sleep(lastCall)
			continue
		}
		select {
		case open <- struct{}{}:
			handlers.Go(func() {
				handle(connection)
				_ = connection.Close()
				<-open
			})
		case <-time.After(retryGap): // in a burst, a place is free sooner
			b.count(1, "refused a connection from %v: the limit is %d at once", connection.RemoteAddr(), maxConnections)
			_, _ = connection.SetLinger(0), connection.Close()
		}
	}
}

// readStream reads a connection to its end. It gives pings to pinged, and events that are for others to take.
func (b *Bridge) readStream(input io.Reader, from net.Addr, take, pinged func(cot.Event)) {
	for event, err := range cot.Read(input) {
		switch {
		case err != nil:
			b.count(1, "left out an event from %v: %v", from, err)
		case event.IsPing():
			pinged(event)
		case !event.IsControl():
			take(event)
		}
	}
}

// send writes events as a stream has them. A peer that does not take them is hung up on by its caller.
func send(connection net.Conn, events ...[]byte) error {
	for _, event := range events {
		_ = connection.SetWriteDeadline(time.Now().Add(hangUpTime)) // the write fails too
		if _, err := (&net.Buffers{[]byte(cot.Declaration), event}).WriteTo(connection); err != nil {
			return err
		}
	}
	return nil
}

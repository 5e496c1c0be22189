package bridge

import (
	"bufio"
	"bytes"
	"context"
	"errors"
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
	// lastCall is how long a bridge that is stopping goes on reading what is already on its way.
	lastCall = time.Second
	// datagramRoom is the socket's buffer, for events that come while the mesh is behind.
	datagramRoom = 4 << 20
)

// FromCoT publishes each event that comes over TCP or UDP as one update, until ctx ends. It closes both.
func (b *Bridge) FromCoT(ctx context.Context, streams *net.TCPListener, datagrams *net.UDPConn) error {
	return b.publish(ctx, func(ctx context.Context, f *feed) error {
		offer := func(e cot.Event) { f.offer(bytes.Clone(e.XML), func() {}) }
		var readers sync.WaitGroup
		readers.Go(func() { b.readDatagrams(ctx, datagrams, offer) })
		b.serve(ctx, streams, func(connection *net.TCPConn) {
			// CoT has no acknowledgement. A sender that sees the stream end and stops writing loses nothing.
			defer context.AfterFunc(ctx, func() { _, _ = connection.CloseWrite(), connection.SetReadDeadline(time.Now().Add(lastCall)) })()
			b.readStream(connection, offer, func(pong []byte) { _ = send(connection, pong) }) // a sender need not read
		})
		readers.Wait()
		return nil
	})
}

func (b *Bridge) readDatagrams(ctx context.Context, socket *net.UDPConn, take func(cot.Event)) {
	defer func() { _ = socket.Close() }()
	_ = socket.SetReadBuffer(datagramRoom) // the system may allow less
	defer context.AfterFunc(ctx, func() { _ = socket.SetReadDeadline(time.Now().Add(lastCall / 10)) })()
	for datagram := make([]byte, 1<<16); ; {
		size, from, err := socket.ReadFromUDP(datagram)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
		var event cot.Event
		if err == nil {
			event, err = cot.Parse(datagram[:size])
		}
		if err != nil {
			b.say("left out a datagram from %v: %v", from, err)
		} else if !event.IsControl() {
			take(event)
		}
	}
}

// serve handles connections until ctx ends, and then waits for the handlers.
func (b *Bridge) serve(ctx context.Context, listener *net.TCPListener, handle func(*net.TCPConn)) {
	var handlers sync.WaitGroup
	defer handlers.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for open := make(chan struct{}, maxConnections); ; {
		connection, err := listener.AcceptTCP()
		if err != nil {
			if !pause(ctx, retryGap) {
				return
			}
			b.say("taking a connection: %v", err)
			continue
		}
		select {
		case open <- struct{}{}:
			handlers.Go(func() {
				handle(connection)
				_ = connection.Close()
				<-open
			})
		default:
			b.say("hung up on %v: the limit is %d connections", connection.RemoteAddr(), maxConnections)
			_ = connection.Close()
		}
	}
}

// readStream reads a connection to its end, and answers its pings.
func (b *Bridge) readStream(connection net.Conn, take func(cot.Event), answer func(pong []byte)) {
	events := bufio.NewScanner(connection)
	events.Buffer(nil, 4*cot.MaxEvent)
	for events.Split(cot.Split); events.Scan(); {
		switch event, err := cot.Parse(events.Bytes()); {
		case err != nil:
			b.say("left out an event from %v: %v", connection.RemoteAddr(), err)
		case event.IsPing():
			answer(cot.Pong(time.Now()))
		case !event.IsControl():
			take(event)
		}
	}
	if err := events.Err(); err != nil && !errors.As(err, new(*net.OpError)) {
		b.say("hung up on %v: %v", connection.RemoteAddr(), err)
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

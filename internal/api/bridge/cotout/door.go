package cotout

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"tidecast/internal/api/bridge/cotnet"
)

// line is a client's connection. Its Conn carries the events, and is TLS if the bridge is locked.
type line struct {
	net.Conn
	socket *net.TCPConn
	// sent is the bytes that the socket has been given.
	sent *atomic.Int64
}

type counted struct {
	net.Conn
	sent *atomic.Int64
}

func (c counted) Write(data []byte) (int, error) {
	size, err := c.Conn.Write(data)
	c.sent.Add(int64(size))
	return size, err
}

// admit has a client show its certificate, unless lock is nil.
func admit(ctx context.Context, caller *cotnet.Caller, lock *tls.Config) (line, error) {
	l := line{socket: caller.TCPConn, sent: new(atomic.Int64)}
	if l.Conn = (counted{caller, l.sent}); lock == nil {
		return l, nil
	}
	ctx, cancel := context.WithTimeout(ctx, cotnet.HangUpTime)
	defer cancel()
	secured := tls.Server(l.Conn, lock)
	l.Conn = secured
	return l, secured.HandshakeContext(ctx)
}

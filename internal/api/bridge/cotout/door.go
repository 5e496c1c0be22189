package cotout

import (
	"context"
	"crypto/tls"
	"net"

	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/host/catcher"
)

// line is a client's connection. Its Conn carries the events, and is TLS if the bridge is locked.
type line struct {
	net.Conn
	socket *net.TCPConn
	tap    *catcher.Tap
	unread func() (bytes int, isSeen bool)
}

// admit has a client show its certificate, unless lock is nil.
func admit(ctx context.Context, caller *cotnet.Caller, lock *tls.Config, catching *catcher.Catcher) (line, error) {
	if caller.Tap == nil {
		caller.Tap = catching.Tap(caller.TCPConn)
	}
	l := line{caller, caller.TCPConn, caller.Tap, func() (int, bool) { return socket.UnreadByPeer(caller.TCPConn) }}
	if lock == nil {
		return l, nil
	}
	ctx, cancel := context.WithTimeout(ctx, cotnet.HangUpTime)
	defer cancel()
	secured := l.tap.Secure(l.Conn, lock)
	if err := secured.HandshakeContext(ctx); err != nil {
		return l, err
	}
	l.Conn = secured
	l.tap.Hold(secured)
	return l, nil
}

package httpapi

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"tidecast/internal/host/doze"
	"tidecast/internal/host/sleep"
)

const (
	// resetPoll is how often a request whose client has stopped sending looks whether it has gone too.
	resetPoll = 20 * time.Millisecond
	// writePolls is how often a write that waits is tried again within its patience. By itself the kernel wakes
	// a writer only once a third of its buffer has drained, which can take a steady reader minutes.
	writePolls = 30
)

// connection tells a client that has gone from one that has only shut its sending side, as ncat does. Both look the same
// until something is written, which one that has gone answers with a reset. It also gives up on a client that takes nothing.
type connection struct {
	*net.TCPConn
	patience time.Duration
	shut     atomic.Bool
	// mayPause exempts the present request from patience. answered says that it only lingers.
	mayPause, answered atomic.Bool
	// moreFollows says that each write is followed at once by another.
	moreFollows atomic.Bool

	mu sync.Mutex
	// answering says that the present request's final answer has begun, and early that only its first byte has gone.
	answering, early bool
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		return &connection{TCPConn: tcp, patience: stallPatience}, nil
	}
	return accepted, err
}

type connectionKey struct{}

func withConnection(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, c)
}

func connectionOf(r *http.Request) *connection {
	return r.Context().Value(connectionKey{}).(*connection)
}

func (c *connection) Read(into []byte) (int, error) {
	n, err := c.TCPConn.Read(into)
	if errors.Is(err, io.EOF) {
		c.shut.Store(true)
	}
	return n, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.mu.Lock()
	skip := 0
	if c.early && len(data) > 0 {
		skip, c.early = 1, false
	}
	c.answering = c.answering || len(data) > 0 && !bytes.HasPrefix(data, []byte("HTTP/1.1 1"))
	c.mu.Unlock()
	n, err := c.writeWhileTaken(data[skip:])
	return skip + n, err
}

// writeWhileTaken sets deadlines without looking at the errors: one fails only on a dead connection, as the write then does.
func (c *connection) writeWhileTaken(data []byte) (sent int, _ error) {
	if c.mayPause.Load() {
		return doze.Send(c.TCPConn, data, c.moreFollows.Load())
	}
	defer func() { _ = c.SetWriteDeadline(time.Time{}) }()
	for idle := 0; ; {
		_ = c.SetWriteDeadline(time.Now().Add(c.patience / writePolls))
		n, err := c.TCPConn.Write(data[sent:])
		if sent, idle = sent+n, idle+1; n > 0 {
			idle = 0
		}
		if !errors.Is(err, os.ErrDeadlineExceeded) || idle == writePolls {
			return sent, err
		}
	}
}

// awaitReset sends the byte with which every answer starts, unless the answer has begun. A stream then sends its heartbeat instead.
func (c *connection) awaitReset(ctx context.Context) {
	c.mu.Lock()
	if !c.answering && !c.early {
		n, _ := c.TCPConn.Write([]byte("H")) // a failure shows below
		c.early = n == 1
	}
	c.mu.Unlock()
	for wait := time.Millisecond; sleep.For(ctx, wait); wait = min(2*wait, resetPoll) {
		if _, err := c.TCPConn.Write(nil); err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return
		}
	}
}

type shutKey struct{}

// onShut calls do if the client stops sending, and at the latest once the request has ended.
func onShut(r *http.Request, do func()) {
	context.AfterFunc(r.Context().Value(shutKey{}).(context.Context), do)
}

// untilClientLeaves ends a request with the server or the client. net/http would end it as soon as the client stops sending.
func untilClientLeaves(serving context.Context, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		c, sending := connectionOf(r), r.Context()
		c.mu.Lock()
		c.answering = false
		c.mu.Unlock()
		c.mayPause.Store(false)
		ctx, end := context.WithCancelCause(context.WithoutCancel(sending))
		defer end(nil)
		defer context.AfterFunc(serving, func() { end(context.Cause(serving)) })()
		defer context.AfterFunc(sending, func() {
			if c.shut.Load() {
				c.awaitReset(ctx)
			}
			end(cmp.Or(context.Cause(serving), context.Cause(sending)))
		})()
		next.ServeHTTP(w, r.WithContext(context.WithValue(ctx, shutKey{}, sending)))
	}
}

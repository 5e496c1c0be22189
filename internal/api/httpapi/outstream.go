package httpapi

import (
	"net"
	"net/http"
	"sync"
	"time"
)

// outStream is an answer that goes on for long. It is never silent, and its reader can tell its end
// from a break: a chunked one lacks its last chunk, and any other is reset.
type outStream struct {
	w          http.ResponseWriter
	connection *connection
	unchunked  *net.TCPConn // set for HTTP/1.0, which nginx speaks by default

	mu       sync.Mutex
	beat     *time.Timer
	closed   bool
	isMidway bool // through an update, so that a heartbeat would become a part of that
	flushAt  time.Time
}

// openStream starts an answer that sends idle after each heartbeat of silence.
func openStream(w http.ResponseWriter, r *http.Request, idle []byte) *outStream {
	s := &outStream{w: w, connection: connectionOf(r)}
	if !r.ProtoAtLeast(1, 1) {
		s.unchunked = s.connection.TCPConn
		_ = s.unchunked.SetLinger(0) // it also holds if the process is killed
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	beat := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if !s.isMidway {
			s.write(idle)
		}
	}
	s.beat = time.AfterFunc(heartbeat, beat)
	onShut(r, beat) // a reader that has gone answers with a reset
	return s
}

// send reports whether the reader is still there.
func (s *outStream) send(data []byte) bool { return s.sendPiece(data, false) }

// sendPiece is send for what may end midway through an update.
func (s *outStream) sendPiece(data []byte, isMidway bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.isMidway = isMidway
	return s.write(data)
}

func (s *outStream) write(data []byte) bool {
	if s.closed {
		return false
	}
	// A long chunk leaves in three writes, of which the last is the flush of its end.
	s.connection.moreFollows.Store(s.unchunked == nil)
	_, err := s.w.Write(data)
	if s.connection.moreFollows.Store(false); err == nil {
		err = http.NewResponseController(s.w).Flush()
	}
	s.beat.Reset(heartbeat)
	return err == nil
}

// flushTime is how long what sendSoon has written may wait for more.
const flushTime = 5 * time.Millisecond

// sendSoon is send for many small writes.
func (s *outStream) sendSoon(data []byte) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if now := time.Now(); now.After(s.flushAt) {
		s.flushAt = now.Add(flushTime)
		time.AfterFunc(flushTime, func() { s.send(nil) })
	}
	_, err := s.w.Write(data)
	return err == nil
}

func (s *outStream) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.beat.Stop()
}

// end lets the answer finish as a whole one.
func (s *outStream) end() {
	if s.close(); s.unchunked != nil {
		_ = s.unchunked.SetLinger(-1) // at worst the reader takes a whole answer for a broken one
	}
}

// cut breaks the answer off. It does not return.
func (s *outStream) cut() {
	s.close()
	panic(http.ErrAbortHandler)
}

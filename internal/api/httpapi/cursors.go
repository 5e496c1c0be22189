package httpapi

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// giveCursors takes each byte of the body for a request, which waits until this node is the post or the body ends.
func (s *Server) giveCursors(w http.ResponseWriter, r *http.Request) {
	if err := http.NewResponseController(w).EnableFullDuplex(); err != nil {
		refuseUnread(w, r, err)
		return
	}
	w.Header().Set("Connection", "close") // the body may be left half read
	w.Header().Set("Content-Type", "application/jsonl")
	ctx, cancel := context.WithCancel(r.Context())
	asks := make(chan cursorAsk, 64)
	go s.readAsks(ctx, r.Body, asks)
	defer func() {
		cancel()
		_ = http.NewResponseController(w).SetReadDeadline(time.Now()) // fails only if the read has too
		for range asks {
		}
	}()
	beat := time.NewTicker(apiwire.CursorBeat)
	defer beat.Stop()
	var last cursorAsk
	var ready chan struct{} // nil once last is answered
	answer := func() {
		select {
		case <-ready:
			line, _ := json.Marshal(apiwire.GivenCursor{Asked: last.asked, Cursor: last.Cursor}) // always encodes
			writeNow(w, append(line, '\n'))
			ready = nil
		default:
		}
	}
	for {
		select {
		case <-ctx.Done():
			return
		case <-beat.C:
			writeNow(w, []byte("\n"))
		case <-ready:
			answer()
		case ask, more := <-asks:
			if answer(); !more {
				return
			}
			last, ready = ask, ask.Ready
		}
	}
}

type cursorAsk struct {
	*tidecast.PendingCursor
	asked uint64
}

func (s *Server) readAsks(ctx context.Context, body io.Reader, asks chan<- cursorAsk) {
	defer close(asks)
	for asked, buffer := uint64(0), make([]byte, 4096); ; {
		size, _ := io.ReadAtLeast(body, buffer, 1) // a failure gives nothing
		pending, err := s.node.AskCursor()
		if asked += uint64(size); size == 0 || err != nil {
			return
		}
		select {
		case asks <- cursorAsk{pending, asked}:
		case <-ctx.Done():
			return
		}
	}
}

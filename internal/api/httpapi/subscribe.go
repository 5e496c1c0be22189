package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// subscribe streams updates as Server-Sent Events, or Framed. It holds one batch at a time, so a
// reader that stops reading only blocks this goroutine. TCP keep-alive finds one that has vanished.
func (s *Server) subscribe(w http.ResponseWriter, r *http.Request) {
	after, err := startingCursor(r)
	left, countErr := number(r, "count", math.MaxUint64)
	format := apiwire.Format(r.URL.Query().Get("format"))
	if format != "" && format != apiwire.Framed {
		err = fmt.Errorf("format is %.40q: leave it out for events, or ask for %s", format, apiwire.Framed)
	}
	if err = cmp.Or(err, countErr); err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	updates, err := s.node.Peek(after)
	if err != nil {
		fail(w, readErrorCode(err), err)
		return
	}
	contentType, appendUpdate := "text/event-stream", appendUpdateEvent
	if format == apiwire.Framed {
		contentType, appendUpdate = "application/octet-stream", apiwire.AppendDelivery
	}
	w.Header().Set("Content-Type", contentType)
	// Unchunked, a batch is one write and not three. The connection's end marks the stream's.
	w.Header().Set("Transfer-Encoding", "identity")
	if r.Method == http.MethodHead {
		return
	}

	connection := http.NewResponseController(w)
	var out []byte
	for ; err == nil; updates, err = s.node.Read(r.Context(), after) {
		out = out[:0]
		for _, update := range updates[:min(uint64(len(updates)), left)] {
			out, after = appendUpdate(out, update), update.Cursor
			left--
		}
		if _, err := w.Write(out); err != nil || connection.Flush() != nil || left == 0 {
			return
		}
	}
	// The notice has no id, so a reader that misses it and reconnects is refused with the same words.
	if problem := apiwire.NewProblem(err); problem.Kind != "" && format != apiwire.Framed {
		_, _ = w.Write(appendData(fmt.Appendf(nil, "event: %s\n", problem.Kind), problem))
	}
}

func startingCursor(r *http.Request) (tidecast.Cursor, error) {
	query := r.URL.Query()
	if query.Has("after") && query.Has("from") {
		return tidecast.Cursor{}, errors.New("give from or after, not both")
	}
	if text := cmp.Or(r.Header.Get("Last-Event-ID"), query.Get("after")); text != "" {
		return tidecast.ParseCursor(text)
	}
	from, err := number(r, "from", 1)
	return tidecast.Cursor{Seq: max(from, 1) - 1}, err
}

func readErrorCode(err error) int {
	switch apiwire.NewProblem(err).Kind {
	case apiwire.Trimmed:
		return http.StatusGone
	case apiwire.Branch, apiwire.OtherSite:
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

func appendUpdateEvent(out []byte, update tidecast.Update) []byte {
	out, _ = update.Cursor.AppendText(append(out, "id: "...))
	return appendData(append(out, '\n'), apiwire.NewUpdate(update))
}

// appendData ends an event. JSON holds no bare line end, so no payload can break out of it.
func appendData(out []byte, data any) []byte {
	event := bytes.NewBuffer(append(out, "data: "...))
	_ = json.NewEncoder(event).Encode(data) // these types always encode
	return append(event.Bytes(), '\n')
}

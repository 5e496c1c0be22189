package httpapi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

const (
	// heartbeat is the longest silence on a stream, well within what proxies wait for.
	heartbeat = 10 * time.Second
	// headerWait is how long the headers wait for a reader's place, or for the disk. Clients take a longer silence for a frozen node.
	headerWait = 2 * time.Second
)

// encoding is one format of the stream of updates.
type encoding struct {
	contentType  string
	appendUpdate func([]byte, tidecast.Update) []byte
	heartbeat    []byte
}

var encodings = map[apiwire.Format]encoding{
	"":              {eventStream, appendUpdateEvent, []byte(":\n\n")},
	apiwire.Framed3: {"application/octet-stream", apiwire.AppendDelivery, []byte{apiwire.Heartbeat}},
}

func (e encoding) setHeaders(w http.ResponseWriter) {
	w.Header().Set("Content-Type", e.contentType)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Accel-Buffering", "no") // or nginx holds events back
}

// subscribe streams updates as Server-Sent Events, or framed. It holds one batch at a time, so a
// reader that stops reading only blocks this goroutine.
func (s *Server) subscribe(w http.ResponseWriter, r *http.Request) {
	after, err := startingCursor(r)
	left, countErr := number(r, "count", math.MaxUint64)
	format := apiwire.Format(r.URL.Query().Get("format"))
	encoding, known := encodings[format]
	if !known {
		err = fmt.Errorf("format is %.40q: leave it out for events, or ask for %s", format, apiwire.Framed3)
	}
	if isSet(r, "caught_up") && !isUrgent(r) {
		err = errors.New("caught_up needs urgent=true")
	}
	if err = cmp.Or(err, countErr); err != nil {
		fail(w, http.StatusBadRequest, err)
		return
	}
	if format == apiwire.Framed3 && r.Header.Get(apiwire.LabelsHeader) != "" {
		encoding.appendUpdate = apiwire.AppendLabelledDelivery
	}
	if !s.admitReader(w, r, format == "", after) {
		return
	}
	defer s.door.readerLeft()
	reader, asked := s.node.NewReader(after), start{after: after, urgent: isUrgent(r), subject: r.URL.Query().Get("subject")}
	if after != tidecast.Latest && after == (tidecast.Cursor{Seq: after.Seq}) && savedCursor(r) != "" {
		reader, asked.resumed = s.node.ResumeReader(after.Seq), true
	}
	if reader.OnlySubjects(asked.subject); asked.urgent {
		reader.OnlyUrgent()
	}
	var updates []tidecast.Update
	var late <-chan firstRead
	if after == tidecast.Latest {
		err = placeBriefly(r.Context(), reader)
		w.Header().Set(apiwire.ResumeHeader, reader.Cursor().String())
	} else if err = s.owed.take(asked); err == nil {
		updates, late, err = peekBriefly(r.Context(), reader)
	}
	_, unknown := errors.AsType[*tidecast.UnknownTermError](err)
	if err != nil && (format != "" || readErrorCode(err) != http.StatusServiceUnavailable || !unknown && !isEventSource(r)) {
		fail(w, readErrorCode(err), err)
		return
	}
	encoding.setHeaders(w)
	if r.Method == http.MethodHead {
		return
	}

	out := openStream(w, r, encoding.heartbeat)
	if isSet(r, "caught_up") && format == "" {
		reader.CaughtUp = func(caughtUp bool) { out.send(appendCaughtUpEvent(nil, caughtUp, after)) }
	} else if isSet(r, "caught_up") {
		reader.CaughtUp = func(caughtUp bool) { out.send(apiwire.AppendCaughtUp(nil, caughtUp)) }
	}
	var batch []byte
	if after == tidecast.Latest && err == nil {
		if reader.Cursor() == tidecast.Latest {
			out.send(nil)
		}
		// A reader that asked for the latest again after a break would miss what came meanwhile.
		if after, err = reader.Place(r.Context()); format == "" {
			batch = appendPlaceEvent(nil, after)
		} else if r.Header.Get(apiwire.PlaceHeader) != "" {
			batch = apiwire.AppendPlaced(nil, after)
		}
	} else if format == "" && lastEventID(r) != "" && (len(updates) == 0 || left == 0) {
		out.send(appendID(nil, after))
	}
	if late != nil {
		out.send(nil)
		first := <-late
		if updates, err = first.updates, first.err; err != nil && apiwire.NewProblem(err).Kind != "" {
			s.owed.add(asked, err)
		}
	}
	for ; err == nil; updates, err = reader.Read(r.Context()) {
		updates = updates[:min(uint64(len(updates)), left)]
		left -= uint64(len(updates))
		for _, update := range updates {
			batch, after = encoding.appendUpdate(batch, update), update.Cursor
		}
		if !out.send(batch) {
			break
		}
		if batch = batch[:0]; left == 0 {
			out.end()
			return
		}
	}
	if (asked.urgent || asked.subject != "") && errors.As(err, new(*tidecast.HoleError)) {
		s.owed.add(asked, err) // a new reader may have to fetch some packets before it meets the hole
	}
	if err != nil && format == "" {
		out.send(appendProblemEvent(nil, err, after))
	}
	out.cut()
}

// admitReader answers a reader that there is no room for. Otherwise readerLeft is due.
func (s *Server) admitReader(w http.ResponseWriter, r *http.Request, events bool, after tidecast.Cursor) bool {
	err := s.door.admitReader()
	if err == nil {
		return true
	}
	w.Header().Set("Connection", "close")
	w.Header().Set("Retry-After", "5")
	if events && isEventSource(r) {
		encodings[""].setHeaders(w)
		_, _ = w.Write(appendProblemEvent([]byte("retry: 5000\n"), err, after)) // fails only if the client has gone
	} else {
		fail(w, http.StatusTooManyRequests, err)
	}
	return false
}

// placeBriefly lets a node that has only just started, or changed its post, give a cursor with its headers.
func placeBriefly(ctx context.Context, reader *tidecast.Reader) error {
	ctx, cancel := context.WithTimeout(ctx, headerWait)
	defer cancel()
	if _, err := reader.Place(ctx); ctx.Err() == nil {
		return err
	}
	return nil
}

type firstRead struct {
	updates []tidecast.Update
	err     error
}

// peekBriefly lets the headers carry a refusal, unless the disk is too slow for that. The read's result then comes late.
func peekBriefly(ctx context.Context, reader *tidecast.Reader) (updates []tidecast.Update, late <-chan firstRead, err error) {
	done := make(chan firstRead, 1)
	go func() {
		updates, err := reader.PeekContext(ctx)
		done <- firstRead{updates, err}
	}()
	select {
	case first := <-done:
		return first.updates, nil, first.err
	case <-time.After(headerWait):
		return nil, done, nil
	}
}

// savedCursor is where the reader says that it has read to, or empty.
func savedCursor(r *http.Request) string {
	return cmp.Or(lastEventID(r), r.URL.Query().Get("after"))
}

// lastEventID is a parameter with the clients that stand in for a browser's EventSource.
func lastEventID(r *http.Request) string {
	return cmp.Or(r.Header.Get("Last-Event-ID"), r.URL.Query().Get("lastEventId"))
}

func startingCursor(r *http.Request) (tidecast.Cursor, error) {
	query := r.URL.Query()
	if query.Has("after") && query.Has("from") {
		return tidecast.Cursor{}, errors.New("give from or after, not both")
	}
	if text := savedCursor(r); text != "" {
		return tidecast.ParseCursor(text)
	}
	if query.Get("from") == tidecast.Latest.String() {
		return tidecast.Latest, nil
	}
	from, err := number(r, "from", 1)
	return tidecast.Cursor{Seq: max(from, 1) - 1}, err
}

func readErrorCode(err error) int {
	switch apiwire.NewProblem(err).Kind {
	case apiwire.NoFile:
		return http.StatusNotFound
	case apiwire.Hole:
		return http.StatusGone
	case apiwire.Branch, apiwire.OtherSite:
		return http.StatusConflict
	}
	return http.StatusServiceUnavailable
}

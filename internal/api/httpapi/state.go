package httpapi

import (
	"encoding/json"
	"fmt"
	"net/http"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// state streams the latest update of each subject as Server-Sent Events. They have no ids, since a reader cannot resume.
func (s *Server) state(w http.ResponseWriter, r *http.Request) {
	if !s.admitReader(w, r, true, tidecast.Cursor{}) {
		return
	}
	defer s.door.readerLeft()
	if encodings[""].setHeaders(w); r.Method == http.MethodHead {
		return
	}
	out, events := openStream(w, r, encodings[""].heartbeat), s.node.StateEvents
	var text []byte
	if isSet(r, "watch") {
		// An EventSource reconnects by itself, and would otherwise keep the subjects that were removed meanwhile.
		events, text = s.node.Watch, appendStateEvent(nil, tidecast.Event{Kind: tidecast.Reset})
	}
	out.send(text)
	for event, err := range events(r.Context(), r.URL.Query().Get("subject")) {
		if text = appendStateEvent(text[:0], event); err != nil || !out.sendSoon(text) || event.Kind == tidecast.Exact && !out.send(nil) {
			out.cut()
		}
	}
	out.end()
}

// appendStateEvent leaves out the space after "data:" for all but values, as appendPlaceEvent does.
func appendStateEvent(out []byte, event tidecast.Event) []byte {
	if event.Kind == tidecast.Value {
		return append(appendData(out, apiwire.NewUpdate(event.Update)), '\n')
	}
	data, _ := json.Marshal(apiwire.NewStateEvent(event)) // it always encodes
	return fmt.Appendf(out, "event: %s\ndata:%s\n\n", event.Kind, data)
}

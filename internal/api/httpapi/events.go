package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"

	"tidecast"
	"tidecast/internal/api/apiwire"
)

// EventSource clients differ in how they keep their place, so the events suit the worst of each habit:
//
//   - Some keep an id only from an event with data. So the place of a reader of the latest has data.
//   - Some keep an id as soon as they read its line. So it follows the data, which a break may cut short.
//   - Some forget their id at a block with none, or at such a block on a new connection. So notices repeat it, and so does a new stream.
//   - All give up for good at any answer but 200. So a refusal that may pass is an event.

const eventStream = "text/event-stream"

func isEventSource(r *http.Request) bool {
	return strings.Contains(r.Header.Get("Accept"), eventStream)
}

func appendUpdateEvent(out []byte, update tidecast.Update) []byte {
	return appendID(appendData(out, apiwire.NewUpdate(update)), update.Cursor)
}

// appendPlaceEvent leaves out the optional space after "data:", since programs with no library take each line that has it for an update.
func appendPlaceEvent(out []byte, place tidecast.Cursor) []byte {
	return appendID(fmt.Appendf(out, "event: place\ndata:{\"cursor\":%q}\n", place), place)
}

func appendCaughtUpEvent(out []byte, caughtUp bool, place tidecast.Cursor) []byte {
	return appendID(appendData(append(out, "event: caught_up\n"...), map[string]bool{"caught_up": caughtUp}), place)
}

// appendProblemEvent leaves the reader where it was, so one that misses the notice and reconnects is refused with the same words.
func appendProblemEvent(out []byte, err error, place tidecast.Cursor) []byte {
	problem := apiwire.NewProblem(err)
	if problem.Kind == "" {
		return out
	}
	return appendID(appendData(fmt.Appendf(out, "event: %s\n", problem.Kind), problem), place)
}

// appendData appends one line. JSON holds no bare line end, so no payload can break out of it.
func appendData(out []byte, data any) []byte {
	event := bytes.NewBuffer(append(out, "data: "...))
	_ = json.NewEncoder(event).Encode(data) // these types always encode
	return event.Bytes()
}

// appendID ends an event. A bare number is no id, since it would mean something else as Last-Event-ID than it did as from.
func appendID(out []byte, place tidecast.Cursor) []byte {
	if place.Site != [16]byte{} {
		out, _ = place.AppendText(append(out, "id: "...))
		out = append(out, '\n')
	}
	return append(out, '\n')
}

package httpapi_test

import (
	"encoding/json"
	"strings"
	"testing"

	"tidecast/internal/testkit/meshtest"
)

// eventSource keeps its place as one of the common clients does.
type eventSource struct {
	needsData, keepsAtOnce bool
	lastID, got            string
}

func (e *eventSource) read(connection string) {
	fields, id := map[string]string{}, "" // the standard starts each connection with no id
	for line := range strings.Lines(connection) {
		line, whole := strings.CutSuffix(line, "\n")
		if name, value, _ := strings.Cut(line, ":"); whole && line != "" {
			if fields[name] = value; name == "id" {
				if id = strings.TrimPrefix(value, " "); e.keepsAtOnce {
					e.lastID = id
				}
			}
		} else if whole {
			var update struct{ Text string }
			if hasData := json.Unmarshal([]byte(fields["data"]), &update) == nil; hasData || !e.needsData {
				e.lastID, e.got = id, e.got+update.Text
			}
			clear(fields)
		}
	}
}

func TestNoEventSourceSkipsAnUpdateWhereverItsConnectionBreaks(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	expect(t, post, "POST /v1/updates", "old", 200, "accepted")
	_, placing := ask(t, post, "GET /v1/updates?from=latest&count=0", "")
	expect(t, post, "POST /v1/updates", "order", 200, "accepted")
	for name, client := range map[string]eventSource{"standard": {}, "needs data": {needsData: true}, "keeps at once": {keepsAtOnce: true}} {
		reconnect := func(count string) string {
			if client.lastID == "" {
				t.Fatalf("%s: it has no place", name)
			}
			_, events := ask(t, post, "GET /v1/updates?from=latest&count="+count, "", "Last-Event-ID", client.lastID)
			return events
		}
		client.read(placing)
		client.read(reconnect("0") + ":\n\n")
		order := reconnect("1")
		if client.read(order[:strings.Index(order, "order")]); !strings.HasPrefix(client.lastID, "1@") {
			t.Fatalf("%s: half an event has moved it to %s", name, client.lastID)
		}
		expect(t, post, "GET /v1/updates?from=latest&count=1&lastEventId="+client.lastID, "", 200, "order")
		if client.read(reconnect("1")); client.got != "order" {
			t.Errorf("%s: it got %q", name, client.got)
		}
	}
}

package clients

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/browsertest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAPageUsesTheAPIFromANamedOriginAndFromNoOther(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	named, other := httptest.NewServer(http.FileServer(http.Dir(folder))), httptest.NewServer(http.FileServer(http.Dir(folder)))
	t.Cleanup(named.Close)
	t.Cleanup(other.Close)
	mesh := meshtest.New(t, 3)
	mesh.Nodes[1].Token = token
	for i, node := range mesh.Nodes {
		node.Origins = []httpapi.Origin{httpapi.Origin(named.URL)}
		mesh.StartNode(i)
	}
	publish(t, mesh.Nodes[0], "first")

	tab := browsertest.Open(t, other.URL)
	expect := func(body, want string) {
		t.Helper()
		tab.Value(fmt.Sprintf(`(window.result = "", import("/tidecast.js").then(async ({Client}, post = %q, tablet = new Client(%q, %q)) => {%s})
			.then(value => window.result = String(value), error => window.result = error.name))`, "http://"+mesh.Nodes[0].HTTP, "http://"+mesh.Nodes[1].HTTP, token, body))
		if tab.Until("window.result"); tab.Value("window.result") != want {
			t.Errorf("%s: got %s, want %s", body, tab.Value("window.result"), want)
		}
	}
	const byEventSource = `const source = new EventSource(post + "/v1/updates");
		return new Promise(done => source.onmessage = source.onerror = event => (source.close(), done(event.type)))`
	expect(byEventSource, "error")
	expect(`for await (const event of tablet.follow()) return event.kind`, "waiting")
	expect(`return new Client(post).publish("from elsewhere", "k", {}, 0)`, "TypeError")
	expect(`return fetch(post + "/v1/updates", {method: "POST", body: "with no preflight"})`, "TypeError")

	tab.Visit(named.URL)
	expect(byEventSource, "message")
	expect(`return (await new Client(post).publish("from the page", "k")).seq`, "2")
	expect(`for await (const event of tablet.follow("1")) if (event.text) return event.text`, "from the page")
	expect(`return (await fetch(post + "/v1/updates?after=latest&count=0")).headers.has("Tidecast-Resume")`, "true")
	expect(`return (await fetch(tablet.url)).status`, "401")
}

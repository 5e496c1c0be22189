package httpapi_test

import (
	"testing"

	"tidecast/internal/api/httpapi"
	"tidecast/internal/testkit/meshtest"
)

func TestOriginsAsPeopleTypeThem(t *testing.T) {
	for typed, want := range map[string]httpapi.Origin{
		" HTTPS://App.Example:443/ ": "https://app.example", "http://localhost:8080": "http://localhost:8080", "http://[::1]:80": "http://[::1]",
		"capacitor://localhost": "capacitor://localhost",
		"":                      "", "*": "", "null": "", "https://*.example": "", "localhost:3000": "", "app.example": "", "file://": "", "http://a:": "",
		"https://app.example/map": "", "https://app.example?a": "", "https://me@app.example": "", "https://bücher.example": "",
	} {
		if got, err := httpapi.ParseOrigins(typed); (err != nil) != (want == "") || err == nil && got[0] != want {
			t.Errorf("%q gave %q, %v", typed, got, err)
		}
	}
}

func TestOnlyTheNamedOriginIsLetIn(t *testing.T) {
	t.Parallel()
	const named = "https://app.example"
	mesh := meshtest.New(t, 1)
	node := mesh.Nodes[0]
	node.Origins = []httpapi.Origin{named}
	mesh.StartNode(0)
	for _, origin := range []string{named, "http://app.example", named + ":8443", named + ".test", "null"} {
		shared, codes := "", map[string]int{"OPTIONS /v1/updates": 403, "POST /v1/waiting?waited_s=0": 403, "GET /v1/status": 200}
		if origin == named {
			shared, codes = named, map[string]int{"OPTIONS /v1/updates": 204, "POST /v1/waiting?waited_s=0": 200, "GET /v1/status?x=1": 400, "POST /v1/promote": 403}
		}
		for line, code := range codes {
			got, _ := expect(t, node, line, "", code, "", "Origin", origin, "Access-Control-Request-Method", "POST")
			if got.Header.Get("Access-Control-Allow-Origin") != shared || got.Header.Get("Access-Control-Allow-Credentials") != "" {
				t.Errorf("%s from %s: %v", line, origin, got.Header)
			}
		}
	}
	expect(t, node, "GET /v1/status", "", 403, "loopback", "Origin", named, "Host", "app.example")
}

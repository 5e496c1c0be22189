package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/packet"
	"tidecast/internal/testkit/meshtest"
)

func TestSubjectsOverHTTP(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	// Expiry goes by the post's time of day, which test/layers has jump by two days.
	expect(t, post, "POST /v1/updates?subject=a/1&expires=50h", "one", http.StatusOK, `"seq":1`)
	expect(t, post, "POST /v1/updates/batch?subject_from=id", `{"id":"b/1"}`+"\n"+`{"id":"b/2"}`, http.StatusOK, `"seq":3`)
	expect(t, post, "POST /v1/updates/stream?subject=a/2", "two\n", http.StatusOK, `"seq":4`)
	expect(t, post, "POST /v1/updates?subject=b/1&remove=true", "", http.StatusOK, `"seq":5`)
	expect(t, post, "GET /v1/updates?subject=b/2&count=1", "", http.StatusOK, `"seq":3`)
	expect(t, post, "GET /v1/state?subject=a/1", "", http.StatusOK, `"subject":"a/1","expires_s":180000,"text":"one"`)
	if _, text := expect(t, post, "GET /v1/state", "", http.StatusOK, "event: exact\ndata:{\"kind\":\"exact\",\"cursor\":\"5@"); strings.Count(text, "data: ") != 3 {
		t.Errorf("the state is %s", text)
	}
	// A reader that has not asked for labels gets the bytes alone.
	expect(t, post, "GET /v1/updates?format=framed3&count=1", "", http.StatusOK, "\x00\x00\x00\x03one")

	expect(t, post, "POST /v1/updates?subject=files/map", "x", http.StatusBadRequest, "only tidecast itself")
	expect(t, post, "POST /v1/updates?subject=a&remove=true", "x", http.StatusBadRequest, "no body")
	expect(t, post, "POST /v1/updates?subject=a&expires=600", "x", http.StatusBadRequest, "with its unit")
	expect(t, post, "POST /v1/updates?subject=a", strings.Repeat("v", tidecast.MaxValue+1), http.StatusRequestEntityTooLarge, "32768")
	for want, label := range map[string]packet.Label{"may give only a subject": {Sender: "boat-7"}, "only tidecast itself": {Subject: "crews/boat-7"}} {
		body, _ := label.Prefix([]byte("x"))
		expect(t, post, "POST /v1/updates/stream?format=labelled", string(apiwire.AppendFrame(nil, body)), http.StatusConflict, want)
	}
}

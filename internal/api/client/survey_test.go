package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidecast/internal/testkit/meshtest"
)

func TestASurveyWaitsForAPostThatIsFarAway(t *testing.T) {
	t.Parallel()
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(SurveyTime + 2*askGap)
		_, _ = io.WriteString(w, `{"site":"site","role":"post","term":1,"accepting":true}`)
	}))
	defer far.Close()
	spare := new(fakeSite).node(t, "spare", "spare")
	if s, err := (Nodes{spare.Client, New(far.Listener.Addr().String(), "")}).Survey(meshtest.Context(t)); !s.HasPost() {
		t.Errorf("it found no post: %v, %v", s.Failures, err)
	}
}

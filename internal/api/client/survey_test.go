package client

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/longtest"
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

func TestAReaderOfSeveralNodesHasItsWholeTimeToConnect(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	far := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		time.Sleep(callTime - readersSurvey + askGap)
		_, _ = w.Write(apiwire.AppendDelivery(nil, tidecast.Update{Cursor: tidecast.Cursor{Seq: 1}}))
	}))
	defer far.Close()
	nodes := Nodes{New(far.Listener.Addr().String(), ""), New(far.Listener.Addr().String(), "")}
	if err := nodes.Any().Subscribe(meshtest.Context(t), tidecast.Cursor{}, func([]tidecast.Update) error { return io.EOF }); !errors.Is(err, io.EOF) {
		t.Error(err)
	}
}

package httpapi_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAReaderOfTheLatestIsToldItsPlaceOnceItsNodeHasOne(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.StartNode(2)
	ctx, tablet := meshtest.Context(t), client.New(mesh.Nodes[2].HTTP, "")
	connected, placed := make(chan struct{}, 1), errors.New("placed")
	tablet.Trouble = func(err error) {
		if err == nil && len(connected) == 0 {
			connected <- struct{}{}
		}
	}
	var place tidecast.Cursor
	tablet.Placed = func(at tidecast.Cursor) error { place = at; return placed }
	ended := make(chan error, 1)
	go func() { ended <- tablet.Subscribe(ctx, tidecast.Latest, nil) }()
	select {
	case <-connected:
	case err := <-ended:
		t.Fatalf("a tablet that has heard no post places its reader at %v: %v", place, err)
	}
	mesh.StartNode(0)
	mesh.StartNode(1)
	if err := <-ended; !errors.Is(err, placed) || place.Seq != 0 || place.Site == [16]byte{} {
		t.Errorf("it is placed at %v: %v", place, err)
	}
}

func TestACursorFromATermThatNeverComesIsToldAndNotServed(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	ctx, cancel := context.WithCancel(meshtest.Context(t))
	defer cancel()
	var far tidecast.Cursor
	far.Term.Count, far.Term.Nonce, far.Seq = 1_000_001, 7, 11
	tablet := client.New(mesh.Nodes[1].HTTP, "")
	var told error
	tablet.Trouble = func(err error) {
		if told = err; errors.As(err, new(*tidecast.UnknownTermError)) {
			cancel()
		}
	}
	if err := tablet.Subscribe(ctx, far, nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("the client has not waited on: %v, after %v", err, told)
	}
	answer, err := http.Get("http://" + mesh.Nodes[1].HTTP + "/v1/updates?after=" + far.String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = answer.Body.Close() }()
	if text, _ := io.ReadAll(answer.Body); answer.StatusCode != http.StatusOK || !strings.Contains(string(text), "event: "+apiwire.UnknownTerm) {
		t.Errorf("a browser gets %s: %s", answer.Status, text)
	}
}

func TestTheMetricsHaveTheStatusesOtherFigures(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	want := []string{"live_stale_seconds", "never_current", "withheld_updates", "unanswered_tablets", "revoked_members"}
	for ctx := meshtest.Context(t); len(want) > 0; {
		answer, err := http.Get("http://" + mesh.Nodes[0].HTTP + "/metrics")
		if err != nil || ctx.Err() != nil {
			t.Fatalf("no metric has %v: %v", want, err)
		}
		text, _ := io.ReadAll(answer.Body)
		_ = answer.Body.Close()
		for len(want) > 0 && strings.Contains(string(text), "\ntidecast_"+want[0]+" ") {
			want = want[1:]
		}
	}
}

package httpapi_test

import (
	"net/http"
	"testing"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestAReportWithNoKeyIsNew(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	boat := mesh.Nodes[2]
	mesh.Nodes[0].Stop()
	boat.Stop()
	mesh.StartNode(2)
	expectWaiting := func(want int) {
		t.Helper()
		if outbox, err := client.New(boat.HTTP, "").Outbox(ctx); err != nil || len(outbox.Waiting) != want {
			t.Fatalf("%d should wait: %+v, %v", want, outbox.Waiting, err)
		}
	}
	const post = "POST /v1/outbox?subject=position"
	first, _ := expect(t, boat, post, "1", http.StatusOK, "queued")
	expect(t, boat, post, "2", http.StatusOK, "queued")
	expectWaiting(1)
	if _, err := client.New(boat.HTTP, "").Send(ctx, tidecast.Report{Subject: "position", Body: []byte("3")}); err != nil {
		t.Fatal(err)
	}
	expect(t, boat, post, "1", http.StatusOK, "replaced", "Idempotency-Key", first.Header.Get("Idempotency-Key"))
	expectWaiting(1)
	expect(t, boat, post, "4", http.StatusOK, "queued", "Idempotency-Key", "the caller's own")
	expectWaiting(2)
}

package tidecast_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
)

func TestAnOrderAcknowledgedWithNoLinkIsListedAfterEveryNodeHasRestarted(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	mesh.Nodes[3].Stop()
	post, boat, order := mesh.Nodes[0], mesh.Nodes[2], tidecast.Cursor{Seq: 1}
	_, err := post.PublishUrgent(ctx, "", []byte("Evacuate\x1b\nnow"))
	if _, routineErr := post.Publish(ctx, "", []byte("routine")); errors.Join(err, routineErr) != nil {
		t.Fatal(err, routineErr)
	}
	boat.Await("both updates", func(s tidecast.Status) bool { return s.Delivered == 2 })
	post.Stop()
	mesh.Nodes[1].Stop()

	for _, other := range []tidecast.Cursor{{}, {Seq: 2}, {Seq: 3}, tidecast.Latest} {
		if err := boat.Acknowledge(ctx, other); !errors.Is(err, tidecast.ErrNoSuchOrder) {
			t.Errorf("acknowledging %v: %v", other, err)
		}
	}
	if _, err := boat.Receipts(order); !errors.Is(err, tidecast.ErrNoReceiptsHere) {
		t.Errorf("a tablet's receipts: %v", err)
	}
	if err := client.New(boat.HTTP, "").Acknowledge(ctx, order); err != nil {
		t.Fatal(err)
	}
	boat.Stop()
	for i := range 3 {
		mesh.StartNode(i)
	}
	for got := ""; got != "Evacuate now [tablet-2] [tablet-1] [tablet-3]"; time.Sleep(20 * time.Millisecond) {
		r, err := client.New(post.HTTP, "").Receipts(ctx, order)
		if ctx.Err() != nil {
			t.Fatal(got, err)
		}
		got = fmt.Sprintf("%s %v %v %v", r.Text, r.Acknowledged, r.Received, r.Missing)
	}
}

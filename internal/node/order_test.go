package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/longtest"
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
	if _, err := client.New(boat.HTTP, "").Acknowledge(ctx, order); err != nil {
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

func TestAnAcknowledgementCountsForAnOrderThatBothSidesOfASplitLogged(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 5), meshtest.Context(t)
	post, boat := mesh.Nodes[0], mesh.Nodes[2]
	order := func(key, text string) {
		if _, err := post.PublishUrgent(ctx, key, []byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	order("shared", "Stand by")
	for _, node := range mesh.Nodes[3:] {
		node.Await("the shared order", func(s tidecast.Status) bool { return s.Delivered == 1 })
		node.Stop()
	}
	order("retried", "Evacuate")
	boat.Await("the branch", func(s tidecast.Status) bool { return s.Delivered == 2 })
	if err := boat.Acknowledge(ctx, tidecast.Cursor{Seq: 2}); err != nil {
		t.Fatal(err)
	}
	mesh.Strand(3, 4)
	order("another", "Evacuate")
	order("retried", "Evacuate")
	mesh.StartNode(2)

	for seq, want := range map[uint64]string{2: "[]", 3: "[tablet-2]"} {
		var r tidecast.Receipts
		for ; !slices.Contains(append(r.Received, r.Acknowledged...), "tablet-2") && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			r, _ = post.Receipts(tidecast.Cursor{Seq: seq})
		}
		if fmt.Sprint(r.Acknowledged) != want || ctx.Err() != nil {
			t.Errorf("order %d: %+v", seq, r)
		}
	}
}

func TestAPostThatIsOpeningItsTermGivesNoEmptyListOfOrders(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post := mesh.Nodes[0]
	if _, err := post.PublishUrgent(meshtest.Context(t), "", []byte("Evacuate")); err != nil {
		t.Fatal(err)
	}
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	mesh.StartNode(0)
	if orders, err := post.Orders(); err == nil {
		t.Errorf("with no tablet in reach it lists %v", orders)
	}
	mesh.StartNode(1)
	mesh.StartNode(2)
	post.Await("the list", func(tidecast.Status) bool {
		orders, err := post.Orders()
		if err == nil && len(orders) != 1 {
			t.Fatalf("it lists %v", orders)
		}
		return err == nil
	})
}

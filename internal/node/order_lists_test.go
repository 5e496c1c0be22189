package node_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/lab/cluster/disk"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func publishOrder(ctx context.Context, t *testing.T, post *meshtest.Node, key string, body []byte) tidecast.Cursor {
	t.Helper()
	outcome, err := post.PublishUrgent(ctx, key, body)
	if err != nil {
		t.Fatal(err)
	}
	return outcome.Cursor
}

func acknowledge(ctx context.Context, t *testing.T, boat *meshtest.Node, order tidecast.Cursor) {
	t.Helper()
	boat.Await("the order", func(s tidecast.Status) bool { return s.Delivered >= order.Seq })
	if err := boat.Acknowledge(ctx, order); err != nil {
		t.Fatal(err)
	}
}

func awaitListed(post *meshtest.Node, order tidecast.Cursor, name string) {
	post.Await("the acknowledgement", func(tidecast.Status) bool {
		r, _ := post.Receipts(order)
		return slices.Contains(r.Acknowledged, name)
	})
}

func TestTheAcknowledgementOfAnOldOrderIsConfirmedAndOutlastsARestart(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	post, boat := mesh.Nodes[0], mesh.Nodes[3]
	first := publishOrder(ctx, t, post, "", []byte("Evacuate"))
	for range 16 {
		publishOrder(ctx, t, post, "", []byte("Stand by"))
	}
	post.Await("the last order's receipts", func(tidecast.Status) bool {
		orders, _ := post.Orders()
		return len(orders) > 0 && orders[0].Seq == 17 && orders[0].Counts.Received == 3
	})
	acknowledge(ctx, t, boat, first)
	boat.Await("the confirmation", func(tidecast.Status) bool { return boat.AcknowledgementConfirmed(first) })
	post.Stop()
	boat.Stop()
	mesh.StartNode(0)
	awaitListed(post, first, "tablet-3")
}

func TestEveryOrderThatIsPolledGetsItsTurn(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post := mesh.Nodes[0]
	var orders []tidecast.Cursor
	for range 40 {
		orders = append(orders, publishOrder(ctx, t, post, "", []byte("Stand by")))
	}
	for missing := 1; missing > 0; time.Sleep(100 * time.Millisecond) {
		missing = 0
		for _, order := range orders {
			r, err := post.Receipts(order)
			if missing += len(r.Missing); errors.Join(err, ctx.Err()) != nil {
				t.Fatal(missing, err)
			}
		}
	}
}

func TestOrdersOfAStrandedBranchKeepTheirCursorsAndAcknowledgements(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 5), meshtest.Context(t)
	post, boat, chart := mesh.Nodes[0], mesh.Nodes[2], meshtest.Noise(1, 400_000)
	publishOrder(ctx, t, post, "shared", []byte("Stand by"))
	for _, node := range mesh.Nodes[3:] {
		node.Await("the shared order", func(s tidecast.Status) bool { return s.Delivered == 1 })
		node.Stop()
	}
	sendSOS := func() {
		status, err := mesh.Nodes[1].Send(ctx, tidecast.Report{Body: []byte("SOS"), Urgent: true, Key: "sos"})
		if _, unended := mesh.Nodes[1].AwaitReport(ctx, status.ID); errors.Join(err, unended) != nil {
			t.Fatal(err, unended)
		}
	}
	sendSOS()
	acknowledge(ctx, t, boat, publishOrder(ctx, t, post, "chart", chart))
	stranded := publishOrder(ctx, t, post, "stranded", []byte("Evacuate"))
	acknowledge(ctx, t, boat, stranded)
	mesh.Strand(3, 4)
	retried := publishOrder(ctx, t, post, "chart", chart)
	if err := os.RemoveAll(disk.Node(mesh.Nodes[1].Config.Dir).Log()); err != nil {
		t.Fatal(err)
	}
	mesh.StartNode(1)
	sendSOS() // so that the branch's copy comes back empty
	mesh.StartNode(2)

	const want = "[tablet-2] [tablet-2] 3"
	for got := ""; got != want; time.Sleep(20 * time.Millisecond) {
		byOldCursor, _ := post.Receipts(stranded)
		ofRetry, _ := post.Receipts(retried)
		orders, _ := post.Orders()
		if got = fmt.Sprint(byOldCursor.Acknowledged, ofRetry.Acknowledged, len(orders)); ctx.Err() != nil {
			t.Fatalf("the two orders' lists and the count of orders are %s, want %s", got, want)
		}
	}
}

func TestWhatTheStateGaveCanBeAcknowledgedAfterAStopWithNoLogOrLink(t *testing.T) {
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 4), meshtest.Context(t)
	boat := mesh.Nodes[3]
	var state tidecast.State
	for i, subject := range []string{"first", "second"} { // the book is saved at the first anyway
		if _, err := mesh.Nodes[1].Send(ctx, tidecast.Report{Body: []byte("SOS"), Subject: subject, Urgent: true}); err != nil {
			t.Fatal(err)
		}
		boat.Await("the call", func(tidecast.Status) bool { state, _ = boat.State(ctx, "crews/"); return len(state.Values) > i })
	}
	for _, node := range mesh.Nodes {
		node.Stop()
	}
	segments, err := filepath.Glob(filepath.Join(disk.Node(boat.Config.Dir).Log(), "*.seg"))
	for _, segment := range segments {
		err = errors.Join(err, os.Remove(segment))
	}
	mesh.StartNode(3)
	if err = errors.Join(err, boat.Acknowledge(ctx, state.Values[1].Cursor)); err != nil {
		t.Error(err)
	}
}

func TestTheListOfOrdersHasEachAsSoonAsThePostHasDeliveredIt(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	for range 8 {
		order := publishOrder(ctx, t, post, "", []byte("Stand by"))
		post.Await("the order", func(s tidecast.Status) bool { return s.Delivered >= order.Seq })
		if listed, err := post.Orders(); err != nil || len(listed) == 0 || listed[0].Cursor != order {
			t.Fatalf("after order %d it lists %+v, %v", order.Seq, listed, err)
		}
	}
}

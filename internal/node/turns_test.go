package node_test

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	driver "tidecast/internal/node"
	"tidecast/internal/testkit/meshtest"
)

func TestALiveReaderPassesReadersOfHistory(t *testing.T) {
	t.Parallel()
	const old, fresh = 10, 1000
	post := meshtest.Start(t, 3).Nodes[0]
	publishSeries(t, post, 1, old+fresh, 16)
	post.Await("the updates", func(s tidecast.Status) bool { return s.Delivered == old+fresh })
	defer (*driver.Node)(post.Node).HoldHistoryQueue(old)()

	ctx := meshtest.Context(t)
	for live := post.NewReader(tidecast.Cursor{Seq: old}); live.Cursor().Seq < old+fresh; {
		if _, err := live.Read(ctx); err != nil {
			t.Fatalf("a live reader with several batches to read: %v", err)
		}
	}
	gone, cancel := context.WithTimeout(ctx, 10*time.Millisecond)
	defer cancel()
	if _, err := post.Read(gone, tidecast.Cursor{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a reader of history that gave up in the queue got %v", err)
	}
}

func TestAnIdleNodeKeepsNoReaderOfHistoryWaiting(t *testing.T) {
	const old = 10
	post := meshtest.Start(t, 3).Nodes[0]
	publishSeries(t, post, 1, old, 16)
	post.Await("the updates", func(s tidecast.Status) bool { return s.Delivered == old })
	(*driver.Node)(post.Node).ChargeHistory(old)
	if _, err := post.Read(meshtest.Context(t), tidecast.Cursor{Seq: 1}); err != nil {
		t.Error(err)
	}
}

func TestAReaderOfAllTheStateQueuesWithReadersOfHistory(t *testing.T) {
	t.Parallel()
	const subjects = 2000
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	ownSubject := func(body []byte) (tidecast.Label, error) { return tidecast.Label{Subject: string(body)}, nil }
	if err := post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, subjects, 16), Label: ownSubject}); err != nil {
		t.Fatal(err)
	}
	var open atomic.Bool
	values := 0
	for _, err := range post.StateEvents(ctx, "") {
		if values++; err != nil {
			t.Fatal(err)
		} else if values == 1 {
			leave := (*driver.Node)(post.Node).HoldHistoryQueue(0)
			time.AfterFunc(time.Second/2, func() { open.Store(true); leave() })
		}
	}
	if values <= subjects || !open.Load() {
		t.Errorf("it read %d events, and passed the queue", values)
	}
}

// Each is the first of its number that any reader is given, so readers must wait for the disk, and let go of it meanwhile.
func TestReadersThatWaitForTheDiskGetLargeUpdatesOnceAndInOrder(t *testing.T) {
	t.Parallel()
	const count, size = 12, 100 << 10
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	readers := []*tidecast.Reader{post.NewReader(tidecast.Cursor{}), post.NewReader(tidecast.Cursor{}).OnlyUrgent()}
	for seq := 1; seq <= count; seq++ {
		if err := post.PublishStream(ctx, tidecast.Stream{Publisher: tidecast.Publisher{Urgent: true}, Bodies: meshtest.Bodies(ctx, seq, seq, size)}); err != nil {
			t.Fatal(err)
		}
		slices.Reverse(readers)
		for _, reader := range readers {
			if got, err := reader.Read(ctx); err != nil || len(got) != 1 || !bytes.Equal(got[0].Body, meshtest.Body(seq, size)) {
				t.Fatalf("for update %d a reader got %d, and %v", seq, len(got), err)
			}
		}
	}
}

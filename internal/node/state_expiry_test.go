package node_test

import (
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestWhatHasExpiredLeavesTheStateOfATabletThatIsCutOff(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post, boat := mesh.Nodes[0], mesh.Nodes[1]
	lives := map[string]time.Duration{"brief": 5 * time.Second, "lasting": 1000 * time.Hour, "plain": 0}
	label := func(body []byte) (tidecast.Label, error) {
		return tidecast.Label{Subject: string(body), Expires: lives[string(body)]}, nil
	}
	if _, err := post.PublishBatch(ctx, tidecast.Batch{Bodies: [][]byte{[]byte("lasting"), []byte("plain"), []byte("brief")}, Label: label}); err != nil {
		t.Fatal(err)
	}
	boat.Await("the values", func(s tidecast.Status) bool { return s.Delivered == 3 })
	post.Stop()
	boat.Await("the expiry", func(tidecast.Status) bool {
		state, err := boat.State(ctx, "")
		if err != nil || len(state.Values) < 2 {
			t.Fatalf("the state has %v, %v", state.Values, err)
		}
		return state.Values[0].Subject == "lasting"
	})
}

func TestAWatcherOnATabletThatIsCutOffHearsOfAnExpiry(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh, ctx := meshtest.Start(t, 3), meshtest.Context(t)
	post, boat := mesh.Nodes[0], mesh.Nodes[1]
	label := func([]byte) (tidecast.Label, error) {
		return tidecast.Label{Subject: "weir", Expires: 20 * time.Second}, nil
	}
	if _, err := post.PublishBatch(ctx, tidecast.Batch{Bodies: [][]byte{[]byte("level")}, Label: label}); err != nil {
		t.Fatal(err)
	}
	boat.Await("the value", func(s tidecast.Status) bool { return s.Delivered == 1 })
	post.Stop()
	hadValue := false
	for event, err := range boat.Watch(ctx, "") {
		if err != nil {
			t.Fatal(err)
		}
		// A slow machine may begin to watch after the expiry.
		if hadValue = hadValue || event.Subject == "weir"; event.Removes || event.Kind == tidecast.Exact && !hadValue {
			return
		}
	}
}

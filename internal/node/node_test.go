package node_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"tidecast"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/testkit/meshtest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func publishSeries(t testing.TB, post *meshtest.Node, first, last, size int) {
	t.Helper()
	ctx := meshtest.Context(t)
	err := post.PublishStream(ctx, tidecast.Stream{
		Bodies: meshtest.Bodies(ctx, first, last, size),
		Report: func(a tidecast.Attempt) {
			if want := uint64(first) - 1 + a.Counter; a.Verdict == tidecast.Accepted && a.Cursor.Seq != want {
				t.Errorf("update %d was accepted as %d", want, a.Cursor.Seq)
			}
		},
	})
	if err != nil {
		t.Fatal(err)
	}
}

// expectSeries reads from after to update last, and returns its cursor.
func expectSeries(t testing.TB, node *meshtest.Node, after tidecast.Cursor, last, size int) tidecast.Cursor {
	t.Helper()
	for update, err := range node.Subscribe(meshtest.Context(t), after) {
		if want := after.Seq + 1; err != nil || update.Cursor.Seq != want || !bytes.Equal(update.Body, meshtest.Body(int(want), size)) {
			t.Errorf("%s: wanted update %d, and got %d, %.16q, %v", node.Name(), want, update.Cursor.Seq, update.Body, err)
			break
		}
		if after = update.Cursor; after.Seq == uint64(last) {
			break
		}
	}
	return after
}

func TestEveryNodeDeliversEverythingInOrder(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 6)
	var at tidecast.Cursor
	for _, series := range []struct{ count, size int }{{1, 8}, {500, 1024}, {3000, 100}, {1, tidecast.MaxUpdate}} {
		last := int(at.Seq) + series.count
		publishSeries(t, mesh.Nodes[0], int(at.Seq)+1, last, series.size)
		from := at
		for _, node := range mesh.Nodes {
			at = expectSeries(t, node, from, last, series.size)
		}
	}
}

func TestAKeyPublishesOnceEvenAcrossARestart(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post := mesh.Nodes[0]
	publish := func(key string, want []uint64, bodies ...[]byte) {
		t.Helper()
		outcomes, err := post.PublishMany(meshtest.Context(t), key, bodies)
		if !slices.EqualFunc(outcomes, want, func(o tidecast.Outcome, seq uint64) bool { return o.Cursor.Seq == seq }) || err != nil {
			t.Fatalf("key %q: got %+v, %v; want %v", key, outcomes, err, want)
		}
	}
	a, b := []byte("a"), []byte("b")
	publish("one", []uint64{1}, a)
	publish("two", []uint64{2, 3}, a, b)
	publish("one", []uint64{1}, a)
	publish("one", []uint64{4}, b) // a key used again by mistake loses nothing
	publish("", []uint64{5}, a)
	publish("", []uint64{6}, a)
	publish("none", nil)
	post.Stop()
	mesh.StartNode(0)
	post.Await("its recovery", func(s tidecast.Status) bool { return s.Accepting })
	publish("two", []uint64{2, 3}, a, b)
	publish("three", []uint64{7}, a)
}

func TestAPublishersNameUsedAgainForOtherUpdatesIsRefused(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 3).Nodes[0], meshtest.Context(t)
	publish := func(first, last int) error {
		return post.PublishStream(ctx, tidecast.Stream{Publisher: tidecast.Publisher{Name: "gauges"}, Bodies: meshtest.Bodies(ctx, first, last, 20)})
	}
	if err := errors.Join(publish(1, 100), publish(1, 150)); err != nil {
		t.Fatal(err)
	}
	if refusal, ok := errors.AsType[*tidecast.PublishError](publish(1001, 1200)); !ok || refusal.Verdict != tidecast.Refused {
		t.Fatalf("got %v", refusal)
	}
	publishSeries(t, post, 151, 151, 20)
}

func TestAReaderResumesOnAnEmptiedTablet(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 4)
	tablet := mesh.Nodes[3]
	publishSeries(t, mesh.Nodes[0], 1, 200, 1024)
	saved := expectSeries(t, tablet, tidecast.Cursor{}, 150, 1024)
	tablet.Stop()
	if err := os.RemoveAll(filepath.Join(tablet.Config.Dir, site.LogFolder)); err != nil {
		t.Fatal(err)
	}
	publishSeries(t, mesh.Nodes[0], 201, 400, 1024)
	mesh.StartNode(3)
	expectSeries(t, tablet, saved, 400, 1024)

	saved.Site[0]++
	if _, err := tablet.Read(meshtest.Context(t), saved); !errors.Is(err, tidecast.ErrOtherSite) {
		t.Errorf("another site's cursor got %v", err)
	}
}

func TestRefusalsAreClear(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 2)
	for name, c := range map[string]struct {
		node, size int
		retry      bool
	}{"one tablet in reach": {0, 1, true}, "not the post": {1, 1, false}, "too long": {0, tidecast.MaxUpdate + 1, false}} {
		ctx := meshtest.Context(t)
		outcome, err := mesh.Nodes[c.node].Publish(ctx, "", make([]byte, c.size))
		if err == nil || ctx.Err() != nil || outcome.Verdict == tidecast.Accepted || outcome.Reason == "" || (outcome.RetryAfter > 0) != c.retry {
			t.Errorf("%s: got %+v, %v", name, outcome, err)
		}
	}
}

func TestStartSaysWhatIsWrongAndLeavesTheFolderFree(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 2)
	mesh.StartNode(0)
	for want, spoil := range map[string]func(*tidecast.Config){
		"in use":           func(c *tidecast.Config) { c.Dir = mesh.Nodes[0].Config.Dir },
		"already in use":   func(c *tidecast.Config) { c.Listen = mesh.Nodes[0].Config.Listen },
		enrol.IdentityFile: func(c *tidecast.Config) { c.Dir = t.TempDir() },
		"no policy":        func(c *tidecast.Config) { c.Policy = "fastest" },
		"1 to 16 links":    func(c *tidecast.Config) { c.MaxLinks = 17 },
		"peer 127.0.0.1":   func(c *tidecast.Config) { c.Peers = []string{"127.0.0.1:99999"} },
	} {
		config := mesh.Nodes[1].Config
		spoil(&config)
		if _, err := tidecast.Start(config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	mesh.StartNode(1)
}

func TestCloseEndsCallsInProgress(t *testing.T) {
	t.Parallel()
	post, ctx := meshtest.Start(t, 1).Nodes[0], meshtest.Context(t)
	read, published := make(chan error), make(chan error)
	go func() {
		_, err := post.Read(ctx, tidecast.Cursor{Seq: 99})
		read <- err
	}()
	go func() { published <- post.PublishStream(ctx, tidecast.Stream{Bodies: meshtest.Bodies(ctx, 1, 1, 8)}) }()
	time.Sleep(20 * time.Millisecond)
	if err := errors.Join(post.Close(), post.Close()); err != nil {
		t.Fatal(err)
	}
	if err := <-read; !errors.Is(err, tidecast.ErrClosed) {
		t.Errorf("the reader got %v", err)
	}
	if err := <-published; !errors.Is(err, tidecast.ErrClosed) {
		t.Errorf("the publisher got %v", err)
	}
	if _, err := post.Status(); !errors.Is(err, tidecast.ErrClosed) {
		t.Errorf("the status got %v", err)
	}
}

func TestARosterFromAnOldCopyOfTheSiteKeyIsRefused(t *testing.T) {
	t.Parallel()
	mesh := meshtest.New(t, 3)
	mesh.StartNode(0)
	rosterWith := func(names ...string) []byte {
		authority, err := mesh.Office.Authority()
		if err == nil && len(names) > 0 {
			_, err = authority.Enrol(rand.Reader, names)
		}
		if err != nil {
			t.Fatal(err)
		}
		return authority.SignedRoster()
	}
	post, newest := mesh.Nodes[0], rosterWith("boat")
	if err := errors.Join(post.SetRoster(newest), post.SetRoster(newest)); err != nil {
		t.Fatal(err)
	}
	for _, old := range [][]byte{rosterWith(), rosterWith("raft", "truck")} {
		if err := post.SetRoster(old); err == nil || !strings.Contains(err.Error(), "lacks boat") {
			t.Errorf("got %v", err)
		}
	}
}

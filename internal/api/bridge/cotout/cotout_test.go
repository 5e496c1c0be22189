package cotout

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tidecast/internal/api/backfill"
	"tidecast/internal/api/bridge"
	"tidecast/internal/api/client"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/site"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func publish(t *testing.T, mesh *meshtest.Mesh, texts ...string) {
	bodies := make(chan []byte, len(texts))
	for _, text := range texts {
		bodies <- []byte(text)
	}
	close(bodies)
	if err := client.New(mesh.Nodes[0].HTTP, "").Publish(meshtest.Context(t), client.Stream{Bodies: bodies}); err != nil {
		t.Fatal(err)
	}
}

// connect starts a bridge on a node, and returns a check of what its client gets next, in any order.
func connect(t *testing.T, node *meshtest.Node) (expect func(remarks ...string)) {
	return connectAt(t, node, anyPort(t), "")
}

func anyPort(t *testing.T) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func connectAt(t *testing.T, node *meshtest.Node, listener *net.TCPListener, folder string) (expect func(remarks ...string)) {
	ctx, served := meshtest.Context(t), make(chan error)
	go func() {
		served <- Run(ctx, &bridge.Bridge{Node: client.New(node.HTTP, ""), StateDir: folder, Notice: func(string) {}}, listener, nil)
	}()
	t.Cleanup(func() {
		if err := <-served; !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = connection.Close() })
	next, stop := iter.Pull2(cot.Read(connection))
	t.Cleanup(stop)
	return func(want ...string) {
		t.Helper()
		_ = connection.SetReadDeadline(time.Now().Add(time.Minute))
		var got []string
		for more := true; len(got) < len(want) && more; {
			var event cot.Event
			if event, _, more = next(); more {
				got = append(got, remarksOf(t, event.XML)...)
			}
		}
		if slices.Sort(got); !slices.Equal(got, slices.Sorted(slices.Values(want))) {
			t.Fatalf("the client got %q, not %q", got, want)
		}
	}
}

func TestAClientGetsTheLatestOfALongHistoryAndThenWhatIsNew(t *testing.T) {
	mesh := meshtest.Start(t, 3)
	history := []string{bridgetest.EventText("shelter", "the very first", time.Hour), bridgetest.EventText("raft", "outlived", time.Hour)}
	for n := range 3 * backfill.StepUpdates {
		history = append(history, bridgetest.EventText("boat", fmt.Sprint(n), time.Hour))
	}
	history = append(history, "no event", bridgetest.EventText("raft", "expired", -time.Hour))
	publish(t, mesh, history...)
	bridgetest.AwaitUpdate(mesh.Nodes[2], len(history))

	expect := connect(t, mesh.Nodes[2])
	expect(fmt.Sprint(3*backfill.StepUpdates-1), "the very first", "greys raft")
	publish(t, mesh, bridgetest.EventText("boat", "new", time.Hour))
	expect("new")
}

// The post loses its disk while the only other holders of the last updates are away.
func TestClientsOnBothSidesOfABranchEndWithTheNewPostsWord(t *testing.T) {
	longtest.Only(t)
	mesh := meshtest.Start(t, 5)
	publish(t, mesh, "radio check")
	for _, node := range mesh.Nodes[3:] {
		bridgetest.AwaitUpdate(node, 1)
		node.Stop()
	}
	publish(t, mesh, bridgetest.EventText("bridge", "open", time.Hour), bridgetest.EventText("road", "flooded", time.Hour))
	bridgetest.AwaitUpdate(mesh.Nodes[1], 3)
	onBranch := connect(t, mesh.Nodes[1])
	onBranch("open", "flooded")
	mesh.Strand(3, 4)
	onStream := connect(t, mesh.Nodes[3])
	publish(t, mesh, bridgetest.EventText("bridge", "closed", time.Hour))
	onStream("closed")
	mesh.StartNode(1)
	onStream("flooded")
	onBranch("closed")
	publish(t, mesh, bridgetest.EventText("boat", "last", time.Hour))
	onStream("last")
	onBranch("last")
}

func TestEventsOnBothSidesOfAHoleAreServed(t *testing.T) {
	longtest.Only(t)
	const updates, slotBytes = 300, 1156
	mesh, history := meshtest.StartUncompressed(t, 3), []string{bridgetest.EventText("shelter", "before", time.Hour)}
	for n := range updates {
		history = append(history, string(meshtest.Body(n, 1024)))
	}
	publish(t, mesh, append(history, bridgetest.EventText("boat", "after", time.Hour))...)
	for _, node := range mesh.Nodes {
		bridgetest.AwaitUpdate(node, updates+2)
	}
	for _, node := range mesh.Nodes {
		file, err := os.OpenFile(filepath.Join(node.Config.Dir, site.LogFolder, "000000000000.seg"), os.O_WRONLY, 0)
		if err == nil {
			_, err = file.WriteAt([]byte("rot"), 10*slotBytes+500)
		}
		if err := errors.Join(err, file.Close()); err != nil {
			t.Fatal(err)
		}
	}
	connect(t, mesh.Nodes[1])("before", "after")
}

// Package meshtest runs real nodes on loopback for tests and benchmarks.
package meshtest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/httpapi"
	"tidecast/internal/base/site"
	"tidecast/internal/host/enrol"
	"tidecast/internal/protocol/ledger/panel"
	_ "tidecast/internal/testkit/anydisk" // for the nodes that tests start
	"tidecast/internal/testkit/porttest"
)

// Mesh is a site whose nodes all list each other. Node 0 is the post.
type Mesh struct {
	Office enrol.Office
	Nodes  []*Node
}

// Node is one member, running or not. It keeps its addresses across restarts.
type Node struct {
	*tidecast.Node
	Config      tidecast.Config
	HTTP, Token string
	Origins     []httpapi.Origin
	// Equip, if set, is given the server at each start.
	Equip func(*httpapi.Server)
	// DiskIsBroken lets the node stop with ErrUnsaved. Any other must save all that it has.
	DiskIsBroken bool

	t    testing.TB
	stop func()
}

// New enrols a post and tablets, size in all, and starts none of them.
// The tablets are in the teams "Odd" and "Even".
func New(t testing.TB, size int) *Mesh {
	office := enrol.Office(filepath.Join(t.TempDir(), "site"))
	names, teams := []string{site.PostName}, map[string]string{}
	for i := 1; i < size; i++ {
		names = append(names, fmt.Sprint("tablet-", i))
		teams[names[i]] = [...]string{"Even", "Odd"}[i%2]
	}
	if _, err := office.InitUntil(context.Background(), names, teams); err != nil {
		t.Fatal(err)
	}
	return Open(t, office)
}

// Open takes the members of a site that exists, and starts none of them.
func Open(t testing.TB, office enrol.Office) *Mesh {
	authority, err := office.Authority()
	if err != nil {
		t.Fatal(err)
	}
	m := &Mesh{Office: office}
	for _, member := range authority.Roster() {
		config := tidecast.Config{Dir: office.Folder(member.Name), Listen: porttest.Reserve(t), NoDiscovery: true}
		node := &Node{Config: config, HTTP: porttest.Reserve(t), t: t}
		m.Nodes = append(m.Nodes, node)
		t.Cleanup(node.Stop)
	}
	return m
}

// Start runs a new mesh, and waits until the post may accept and every node has a link and knows its term.
func Start(t testing.TB, size int) *Mesh { return start(t, size, false) }

// StartUncompressed is Start for a test that must know which packets its updates are in.
func StartUncompressed(t testing.TB, size int) *Mesh { return start(t, size, true) }

func start(t testing.TB, size int, noCompression bool) *Mesh {
	m := New(t, size)
	for i := range m.Nodes {
		m.Nodes[i].Config.NoCompression = noCompression
		m.StartNode(i)
	}
	for i, node := range m.Nodes {
		node.Await("its links", func(s tidecast.Status) bool {
			return len(s.Links) >= min(2, size-1) && (size < 3 || s.Term > 0 && (i > 0 || s.Accepting))
		})
	}
	m.AwaitPanel()
	return m
}

// AwaitPanel waits, if every tablet can be on the panel, until all know that they are. Otherwise what follows a fault
// would depend on which linked first.
func (m *Mesh) AwaitPanel() {
	if tablets := len(m.Nodes) - 1; tablets >= panel.Least && tablets <= panel.Usual {
		for _, node := range m.Nodes {
			node.Await("the panel", func(s tidecast.Status) bool { return len(s.Panel) == tablets && s.Panel[0] != site.PostName })
		}
	}
}

// StartNode starts node i, which lists every node that is running.
func (m *Mesh) StartNode(i int) {
	n := m.Nodes[i]
	n.t.Helper()
	n.Config.Peers = nil
	for _, peer := range m.Nodes {
		if peer.stop != nil {
			n.Config.Peers = append(n.Config.Peers, peer.Config.Listen)
		}
	}
	node, err := tidecast.Start(n.Config)
	if err != nil {
		n.t.Fatal(err)
	}
	server, err := httpapi.Listen(node, n.HTTP, n.Token, n.Origins...)
	if err != nil {
		n.t.Fatal(err, node.Close())
	}
	if n.Node = node; n.Equip != nil {
		n.Equip(server)
	}
	ctx, cancel := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- server.Serve(ctx) }()
	n.stop = func() {
		cancel()
		if serveErr, closeErr := <-served, node.Close(); serveErr != nil || closeErr != nil && (!n.DiskIsBroken || !errors.Is(closeErr, tidecast.ErrUnsaved)) {
			n.t.Error("stopping:", serveErr, closeErr)
		}
	}
}

// Stop closes the node, if it is running.
func (n *Node) Stop() {
	if n.stop != nil {
		n.stop()
		n.stop = nil
	}
}

// Await polls the node's status until it is as wanted.
func (n *Node) Await(what string, wanted func(tidecast.Status) bool) tidecast.Status {
	n.t.Helper()
	for ctx := Context(n.t); ; time.Sleep(5 * time.Millisecond) {
		status, err := n.Status()
		if err == nil && wanted(status) {
			return status
		}
		if err != nil || ctx.Err() != nil {
			n.t.Fatalf("%s waited in vain for %s: %+v, %v", n.Name(), what, status, err)
		}
	}
}

// PromoteIfCopied is for the post of a site whose every folder may be a copy. It asks for that once every member has answered.
func (n *Node) PromoteIfCopied() tidecast.Status {
	n.t.Helper()
	if s := n.Await("every answer", func(s tidecast.Status) bool { return s.Accepting || strings.Contains(s.Reason, "newest roster.key") }); !s.Accepting {
		if err := n.Promote(); err != nil {
			n.t.Fatal(err)
		}
	}
	return n.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
}

// Context ends with the test, or after so long that the test must have hung.
func Context(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	return ctx
}

// Body is update i of a test's series, at least 8 bytes of text.
func Body(i, size int) []byte {
	body := fmt.Appendf(make([]byte, 0, size), "%08d", i)
	for len(body) < size {
		body = append(body, body[:min(len(body), size-len(body))]...)
	}
	return body
}

// Bodies yields updates first to last of the series.
func Bodies(ctx context.Context, first, last, size int) <-chan []byte {
	bodies := make(chan []byte, 256)
	go func() {
		defer close(bodies)
		for i := first; i <= last; i++ {
			select {
			case bodies <- Body(i, size):
			case <-ctx.Done():
				return
			}
		}
	}()
	return bodies
}

// Noise is bytes that do not compress, and follow from their seed.
func Noise(seed byte, size int) []byte {
	noise := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(noise) // never fails
	return noise
}

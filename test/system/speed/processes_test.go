package speed

import (
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/programtest"
)

const meshSize = 5

type process struct {
	UDP, HTTP string
	pid       int
}

// mesh is a post (node 0) and four tablets, each linked to all the others.
type mesh struct {
	binary    string
	processes []process
	body      func(i, size int) []byte // of the series that it carries
	embedded  []*meshtest.Node         // the post and a tablet, where they run in this process
}

// startMesh runs the first embedded nodes in this process, and the others in their own.
func startMesh(b *testing.B, embedded int) *mesh {
	m := &mesh{binary: programtest.Build(b), body: meshtest.Body}
	folders := meshtest.New(b, meshSize)
	for i, node := range folders.Nodes {
		if i < embedded {
			folders.StartNode(i)
			m.embedded, m.processes = append(m.embedded, node), append(m.processes, process{UDP: node.Config.Listen, HTTP: node.HTTP})
		} else {
			m.processes = append(m.processes, m.startProcess(b, node.Config.Dir))
		}
	}
	m.awaitLinks(b, slices.Repeat([]int{meshSize - 1}, meshSize))
	return m
}

// startChain runs a post with two neighbours. From the second, the other tablets follow in a row.
func startChain(b *testing.B) *mesh {
	m := &mesh{binary: programtest.Build(b), body: meshtest.Body}
	for i, node := range meshtest.New(b, meshSize).Nodes {
		feeder := mesh{binary: m.binary, processes: m.processes[:min(i, 1)]}
		if i > 2 {
			feeder.processes = m.processes[i-1:]
		}
		m.processes = append(m.processes, feeder.startProcess(b, node.Config.Dir))
	}
	m.awaitLinks(b, []int{2, 1, 2, 2, 1})
	return m
}

func (m *mesh) awaitLinks(b *testing.B, byNode []int) {
	for i, ctx := 0, meshtest.Context(b); i < meshSize; time.Sleep(10 * time.Millisecond) {
		status, err := m.client(i).Status(ctx)
		if err != nil {
			b.Fatal(err)
		}
		if len(status.Links) == byNode[i] && (i > 0 || status.Accepting) {
			i++
		}
	}
}

func (m *mesh) startProcess(b *testing.B, dir string) (p process) {
	node := exec.Command(m.binary, "node", dir, "--listen=127.0.0.1:0", "--http=127.0.0.1:0", "--no-discovery")
	for _, peer := range m.processes {
		node.Args = append(node.Args, "--peer", peer.UDP)
	}
	node.Stderr = os.Stderr
	ready, err := node.StdoutPipe()
	if err == nil {
		err = node.Start()
	}
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		if _ = node.Process.Signal(syscall.SIGTERM); node.Wait() != nil {
			b.Error(dir, node.ProcessState)
		}
	})
	if err := json.NewDecoder(ready).Decode(&p); err != nil {
		b.Fatal(err)
	}
	p.pid = node.Process.Pid
	return p
}

func (m *mesh) client(node int) *client.Client { return client.New(m.processes[node].HTTP, "") }

func (m *mesh) command(node int, args ...string) *exec.Cmd {
	command := exec.Command(m.binary, append(args, "--node", m.processes[node].HTTP)...)
	command.Stderr = os.Stderr
	return command
}

func (m *mesh) publish(b *testing.B, bodies <-chan []byte) {
	if err := m.client(0).Publish(b.Context(), tidecast.Stream{Bodies: bodies, Patience: time.Minute}); err != nil {
		b.Fatal(err)
	}
}

package daytwo

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/programtest"
)

const (
	segment      = 16384
	segmentBytes = segment * 1156
	updateBytes  = 1024
)

var program = programtest.Inside()

func TestMain(m *testing.M) { os.Exit(programtest.RunInNamespaces(m)) }

type site struct {
	testing.TB
	ctx       context.Context
	nodes     []*node // the post first
	published int
}

type node struct {
	*site
	*client.Client
	UDP, HTTP string
	dir       string
	openFiles int      // the process's limit, or 0 to leave it
	env       []string // added to the process's
	process   *exec.Cmd
}

func newSite(t testing.TB, size int) *site {
	if program == "" {
		t.Skip("namespaces cannot be made here")
	}
	if err := exec.Command("ip", "link", "set", "lo", "up").Run(); err != nil {
		t.Skip(err)
	}
	if t, ok := t.(*testing.T); ok {
		t.Parallel()
	}
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
	t.Cleanup(cancel)
	s, dir := &site{TB: t, ctx: ctx}, t.TempDir()
	enrol := exec.Command(program, "site", "init", "--tablets", fmt.Sprint(size-1))
	enrol.Dir = dir
	s.must(enrol.Run())
	for i := range size {
		name := "post"
		if i > 0 {
			name = fmt.Sprint("tablet-", i)
		}
		s.nodes = append(s.nodes, &node{site: s, dir: filepath.Join(dir, "site", name)})
	}
	return s
}

func (s *site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

// insertDisk moves the node's folder onto a disk of that size.
func (n *node) insertDisk(bytes int) {
	disk := n.TempDir()
	if err := unix.Mount("disk", disk, "tmpfs", 0, fmt.Sprint("size=", bytes)); err != nil {
		n.Skip("cannot mount a disk:", err)
	}
	n.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	n.must(exec.Command("cp", "-a", n.dir+"/.", disk).Run())
	n.dir = disk
}

// start runs the node, linked to those peers only.
func (n *node) start(flags []string, peers ...*node) {
	command := append([]string{program, "node", n.dir, "--listen=127.0.0.1:0", "--http=127.0.0.1:0", "--no-discovery"}, flags...)
	if filepath.Base(n.dir) == "post" {
		command = append(command, "--no-compression") // so that updates fill disks as photos would
	}
	for _, peer := range peers {
		command = append(command, "--peer", peer.UDP)
	}
	if n.openFiles > 0 {
		command = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -n %d && exec "$@"`, n.openFiles), "sh"}, command...)
	}
	n.process = exec.Command(command[0], command[1:]...)
	n.process.Stderr, n.process.Env = os.Stderr, append(os.Environ(), n.env...)
	ready, err := n.process.StdoutPipe()
	n.must(errors.Join(err, n.process.Start()))
	n.Cleanup(n.stop)
	var addresses struct{ UDP, HTTP string }
	n.must(json.NewDecoder(ready).Decode(&addresses))
	n.UDP, n.HTTP, n.Client = addresses.UDP, addresses.HTTP, client.New(addresses.HTTP, "")
}

// startLinked runs the first nodes, each linked to all the others.
func (s *site) startLinked(count int, tabletFlags ...string) {
	s.nodes[0].start(nil)
	for i := 1; i < count; i++ {
		s.nodes[i].start(tabletFlags, s.nodes[:i]...)
	}
}

func (n *node) stop() {
	if n.process != nil {
		_, _ = n.process.Process.Signal(syscall.SIGTERM), n.process.Wait()
		n.process = nil
	}
}

func (n *node) await(what string, wanted func(tidecast.Status) bool) tidecast.Status {
	n.Helper()
	for ; ; time.Sleep(20 * time.Millisecond) {
		status, err := n.Status(n.ctx)
		if err == nil && wanted(status) {
			return status
		}
		if n.ctx.Err() != nil {
			n.Fatalf("%s waited in vain for %s: %+v", n.dir, what, status)
		}
	}
}

// publish returns once that many more updates are accepted and every running node has them.
func (s *site) publish(count int) {
	s.Helper()
	bodies := meshtest.Bodies(s.ctx, s.published+1, s.published+count, updateBytes)
	s.must(s.nodes[0].Publish(s.ctx, tidecast.Stream{Bodies: bodies, Patience: time.Minute}))
	s.published += count
	for _, n := range s.nodes {
		if n.process != nil {
			n.await("the stream", func(status tidecast.Status) bool { return status.Delivered >= uint64(s.published) })
		}
	}
}

var errEnd = errors.New("the end of the stream")

// read checks every update that the node has from first on, and returns their numbers as a set.
func (n *node) read(first int) (held map[uint64]bool) {
	n.Helper()
	held = map[uint64]bool{}
	for after := (tidecast.Cursor{Seq: uint64(first - 1)}); ; {
		err := n.Subscribe(n.ctx, after, func(updates []tidecast.Update) error {
			for _, u := range updates {
				if held[u.Cursor.Seq] = true; !bytes.Equal(u.Body, meshtest.Body(int(u.Cursor.Seq), updateBytes)) {
					return fmt.Errorf("update %d is wrong", u.Cursor.Seq)
				}
			}
			if held[uint64(n.published)] {
				return errEnd
			}
			return nil
		})
		if errors.Is(err, errEnd) {
			return held
		}
		gap := apiwire.NewProblem(err)
		if gap.Resume == nil {
			n.Fatal(err)
		}
		after = *gap.Resume
	}
}

func (n *node) expectAll(first int) {
	n.Helper()
	if held := len(n.read(first)); held != n.published+1-first {
		n.Fatalf("%s has %d of the updates from %d to %d", n.dir, held, first, n.published)
	}
}

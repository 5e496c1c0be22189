package bridges

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/api/client"
	"tidecast/internal/testkit/programtest"
)

// patience is so long that a step which takes it must be stuck.
const patience = time.Minute

// output is what a process has printed.
type output struct {
	mu   sync.Mutex
	text bytes.Buffer
}

func (o *output) Write(text []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.Write(text)
}

func (o *output) String() string {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.text.String()
}

type process struct {
	*exec.Cmd
	t       *testing.T
	printed output
}

func start(t *testing.T, program string, args ...string) *process {
	t.Helper()
	return launch(t, exec.Command(program, args...))
}

func launch(t *testing.T, cmd *exec.Cmd) *process {
	t.Helper()
	p := &process{Cmd: cmd, t: t}
	p.Stdout, p.Stderr, p.SysProcAttr = &p.printed, &p.printed, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	if err := p.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if _, _ = p.Process.Kill(), p.Wait(); t.Failed() {
			text := p.printed.String()
			t.Logf("%v printed:\n%s", p.Args, text[max(len(text)-600, 0):])
		}
	})
	return p
}

// await returns the last group of the first match in what the process prints.
func (p *process) await(pattern string) (found string) {
	p.t.Helper()
	eventually(p.t, pattern, func() bool {
		match := regexp.MustCompile(pattern).FindStringSubmatch(p.printed.String())
		if match != nil {
			found = match[len(match)-1]
		}
		return match != nil
	})
	return found
}

func (p *process) stop(signal syscall.Signal) {
	p.t.Helper()
	if _, err := p.Process.Signal(signal), p.Wait(); err != nil && signal != syscall.SIGKILL {
		p.t.Errorf("%v: %v", p.Args, err)
	}
}

func (p *process) again() *process { return start(p.t, p.Path, p.Args[1:]...) }

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func freePort(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	return fmt.Sprint(listener.Addr().(*net.TCPAddr).Port)
}

// startBroker runs mosquitto with the settings that docs/operating/bridges.md asks for.
func startBroker(t *testing.T) (broker *process, port string) {
	program, err := exec.LookPath("mosquitto")
	if _, missing := exec.LookPath("mosquitto_pub"); err != nil || missing != nil {
		t.Skip("no mosquitto and mosquitto_pub on PATH")
	}
	self, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	dir, port := t.TempDir(), freePort(t)
	config := fmt.Sprintf("user %s\nlistener %s 127.0.0.1\nallow_anonymous true\npersistence true\npersistence_location %s/\nmax_queued_messages 0\n",
		self.Username, port, dir)
	if err := os.WriteFile(filepath.Join(dir, "conf"), []byte(config), 0o644); err != nil {
		t.Fatal(err)
	}
	broker = start(t, program, "-c", filepath.Join(dir, "conf"))
	broker.await(" running")
	return broker, port
}

// row is a post and three tablets, each of which can reach only its neighbours.
type row struct {
	program   string
	nodes     []*process
	post, far string // HTTP addresses
}

func startRow(t *testing.T) row {
	r, site := row{program: programtest.Build(t)}, filepath.Join(t.TempDir(), "site")
	if printed, err := exec.Command(r.program, "site", "init", "--dir", site, "--tablets", "3").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	var peer []string
	var addresses []string
	for _, name := range strings.Fields("post tablet-1 tablet-2 tablet-3") {
		node := start(t, r.program, append([]string{"node", filepath.Join(site, name), "--listen", "127.0.0.1:0", "--http", "127.0.0.1:0", "--no-discovery"}, peer...)...)
		var ready struct{ UDP, HTTP string }
		if err := json.Unmarshal([]byte(node.await(`\{.*\}`)), &ready); err != nil {
			t.Fatal(err)
		}
		r.nodes, addresses, peer = append(r.nodes, node), append(addresses, ready.HTTP), []string{"--peer", ready.UDP}
	}
	r.post, r.far = addresses[0], addresses[3]
	for i, links := range []int{1, 2, 2, 1} {
		eventually(t, "a row of three hops", func() bool {
			status, err := client.New(addresses[i], "").Status(t.Context())
			return err == nil && len(status.Links) == links && (i > 0 || status.Accepting)
		})
	}
	return r
}

// follow prints the far tablet's updates, one to a line.
func (r row) follow(t *testing.T) *output {
	var read output
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(cancel)
	go func() {
		_ = client.New(r.far, "").Subscribe(ctx, tidecast.Cursor{}, func(updates []tidecast.Update) error { // what is missing fails the test
			for _, u := range updates {
				fmt.Fprintf(&read, "%s\n", u.Body)
			}
			return nil
		})
	}()
	return &read
}

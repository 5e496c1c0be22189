package daytwo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

const crowd, photos, gauges = 500, 150, 30_000

// asOnALAN keeps the kernel from taking whole photos off the node's hands, as it would on loopback.
var asOnALAN = net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, 1400)
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 32<<10)
	})
}}

// visit is one of a crowd, of whom a third each are frozen, slow and greedy. It calls begun once the node has much to hold for it.
func (n *node) visit(ctx context.Context, number int, method, path string, begun func()) {
	defer begun()
	connection, err := asOnALAN.DialContext(ctx, "tcp", n.HTTP)
	if err != nil {
		n.Error(err)
		return
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	var body []byte
	switch {
	case method == http.MethodPost || method == http.MethodPut:
		body = photo
	case path == "/v1/updates":
		path += fmt.Sprint("?from=", 1+number%photos)
	case path == "/v1/state":
		path += "?watch=true"
	}
	pause := []time.Duration{time.Hour, 100 * time.Millisecond, 0}[number%3]
	_, _ = fmt.Fprintf(connection, "%s %s HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: %d\r\n\r\n", method, path, len(body))
	if pause > 0 {
		body = body[:len(body)*3/4]
	}
	go func() { _, _ = connection.Write(body) }()
	if len(body) > 0 || path == "/v1/heard" { // these may have no answer, or no end
		defer time.AfterFunc(time.Second/2, begun).Stop()
	}
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(io.Discard, connection, 16<<10)
		begun()
		select {
		case <-time.After(pause):
		case <-ctx.Done():
		}
	}
}

var photo = bytes.Repeat([]byte("p"), tidecast.MaxUpdate)

func (n *node) peakMegabytes() (megabytes int) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.process.Process.Pid))
	n.must(err)
	_, peak, _ := strings.Cut(string(status), "VmHWM:")
	_, err = fmt.Sscan(peak, &megabytes)
	n.must(err)
	return megabytes >> 10
}

func TestNoCrowdOnAnyRouteTakesTheMemoryOrKeepsAnOrderOut(t *testing.T) {
	longtest.Only(t)
	const mostMegabytes = 768
	manual, err := openapi3.NewLoader().LoadFromFile("../../../docs/openapi.yaml")
	s := newSite(t, 3)
	s.must(err)
	post := s.nodes[0]
	post.openFiles, post.env = 1024, []string{"GOMAXPROCS=2"}
	s.startLinked(3)
	s.must(post.Publish(s.ctx, tidecast.Stream{Bodies: meshtest.Bodies(s.ctx, 1, photos, tidecast.MaxUpdate), Patience: time.Minute}))
	ownSubject := func(body []byte) (tidecast.Label, error) { return tidecast.Label{Subject: string(body[:8])}, nil }
	s.must(post.Publish(s.ctx, tidecast.Stream{Bodies: meshtest.Bodies(s.ctx, 1, gauges, 100), Label: ownSubject, Patience: time.Minute}))
	file := filepath.Join(t.TempDir(), "1")
	s.must(errors.Join(os.WriteFile(file, photo, 0o600), exec.CommandContext(s.ctx, program, "file", "put", file, "--node", post.HTTP).Run()))

	paths := manual.Paths.Map()
	for _, path := range slices.Sorted(maps.Keys(paths)) {
		for _, method := range slices.Sorted(maps.Keys(paths[path].Operations())) {
			name := "1"
			if method != http.MethodGet { // so that the file stays
				name = "2"
			}
			post.orderBesideCrowd(t, method, placeholder.ReplaceAllString(path, name), method+path)
			if peak := post.peakMegabytes(); peak > mostMegabytes {
				t.Fatalf("a crowd at %s %s took the post to %d MB", method, path, peak)
			}
		}
	}
}

// orderBesideCrowd returns once the node has let the crowd go. On a machine that stalls, one crowd would otherwise be added
// to the next, past the node's stated limits.
func (n *node) orderBesideCrowd(t *testing.T, method, path, key string) {
	inTime, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	ctx, leave := context.WithCancel(inTime)
	var arrivals, visits sync.WaitGroup
	defer visits.Wait()
	defer leave()
	for number := range crowd {
		arrivals.Add(1)
		visits.Go(func() { n.visit(ctx, number, method, path, sync.OnceFunc(arrivals.Done)) })
	}
	arrivals.Wait()
	for {
		outcome, err := n.Offer(inTime, key, url.Values{"urgent": {"true"}}, []byte("Leave the levee"))
		if err == nil {
			break
		} else if strings.Contains(err.Error(), "the node is busy") || inTime.Err() != nil {
			t.Fatalf("beside a crowd at %s %s, an order got %+v, %v", method, path, outcome, err)
		}
		time.Sleep(100 * time.Millisecond) // a busy machine may have cost the post its witnesses
	}
	for leave(); n.sockets() > crowd/10; time.Sleep(20 * time.Millisecond) {
		if inTime.Err() != nil {
			t.Fatalf("after a crowd at %s %s had left, the node still had %d sockets", method, path, n.sockets())
		}
	}
}

func (n *node) sockets() (count int) {
	files, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", n.process.Process.Pid))
	n.must(err)
	for _, file := range files {
		if target, _ := os.Readlink(file); strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count
}

var placeholder = regexp.MustCompile(`{\w+}`)

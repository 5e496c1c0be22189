package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"

	"tidecast"
	"tidecast/internal/base/vfs"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
)

func TestAKeyIsTheSameInQuotes(t *testing.T) {
	post := meshtest.Start(t, 3).Nodes[0]
	for _, key := range []string{`a"c`, `"a\"c"`} {
		expect(t, post, "POST /v1/updates", "one", 200, `"seq":1,`, "Idempotency-Key", key)
		expect(t, post, "POST /v1/updates/stream", "two", 200, `"seq":2,`, "Idempotency-Key", key)
	}
}

func TestZerosAreNoBatch(t *testing.T) {
	post := meshtest.Start(t, 3).Nodes[0]
	for _, way := range []string{"batch", "stream"} {
		expect(t, post, "POST /v1/updates/"+way+"?format=framed", string(make([]byte, 4096)), 400, "length of 0")
	}
	expect(t, post, "POST /v1/updates", "first", 200, `"seq":1,`)
}

func TestAStreamThatClaimsToHaveSentWhatThePostLacksIsRefusedForGood(t *testing.T) {
	post := meshtest.Start(t, 3).Nodes[0]
	answer, _ := expect(t, post, "POST /v1/updates/stream?publisher=new&sent=5", "a", 409, "no update 5 of this publisher")
	if wait := answer.Header.Get("Retry-After"); wait != "" {
		t.Errorf("Retry-After is %s", wait)
	}
}

func TestARequestWithoutAKeyIsRefusedWhereNothingIsTaken(t *testing.T) {
	m := meshtest.New(t, 3)
	m.StartNode(0)
	for _, path := range []string{"POST /v1/updates", "POST /v1/updates/batch", "POST /v1/updates/stream"} {
		expect(t, m.Nodes[0], path, "a", 503, `"refused"`)
		expect(t, m.Nodes[0], path, "a", 504, `"unknown"`, "Idempotency-Key", "k")
	}
}

// stallingFolder holds up the log's first write for as long as its lock is held.
type stallingFolder struct {
	vfs.FS
	stall *sync.RWMutex
}

func (f stallingFolder) SyncDir() error {
	f.stall.RLock()
	defer f.stall.RUnlock()
	return f.FS.SyncDir()
}

// stalledPost can accept nothing until stall is unlocked.
func stalledPost(t *testing.T) (*meshtest.Node, *sync.RWMutex) {
	m := meshtest.New(t, 3)
	var stall sync.RWMutex
	m.Nodes[1].Config.Emulation.Disk = func(folder vfs.FS) vfs.FS { return stallingFolder{folder, &stall} }
	for i := range m.Nodes {
		m.StartNode(i)
	}
	post := m.Nodes[0]
	post.Await("its term", func(s tidecast.Status) bool { return s.Accepting })
	stall.Lock()
	return post, &stall
}

// It takes the 10 s for which a post waits on its witnesses.
func TestARequestWithoutAKeyIsNeverInvitedToRetryWhatIsTaken(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	post, stall := stalledPost(t)
	var held, answered sync.WaitGroup
	held.Go(func() {
		if _, text := expect(t, post, "POST /v1/updates", "one", 200, `"accepted"`); strings.Contains(text, "repeat") {
			t.Errorf("a request that was sent once got %s", text)
		}
	})
	held.Go(func() { expect(t, post, "POST /v1/updates/batch", "two\nthree", 200, `"accepted"`) })
	answered.Go(func() { expect(t, post, "POST /v1/updates", "four", 504, `"unknown"`, "Idempotency-Key", "k") })
	answer, text := expect(t, post, "POST /v1/updates/stream", "five", 424, `"unknown"`)
	if answer.Header.Get("Retry-After") != "" || strings.Contains(text, "retry_after") {
		t.Errorf("%v %s", answer.Header, text)
	}
	answered.Wait()
	stall.Unlock()
	held.Wait()
	expect(t, post, "POST /v1/updates/stream", "five", 200, `"accepted"`, "Idempotency-Key", answer.Header.Get("Idempotency-Key"))
	expect(t, post, "POST /v1/updates", "six", 200, `"seq":6,`)
}

// stall sends the head of a request and no more. It returns the first answer's code, which is 100 if the body is wanted.
func stall(t *testing.T, node *meshtest.Node, path string, length int) (code int, connection net.Conn) {
	connection, err := net.Dial("tcp", node.HTTP)
	if err != nil {
		t.Error(err)
		return 0, nil
	}
	t.Cleanup(func() { _ = connection.Close() })
	_, _ = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: localhost\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n", path, length)
	answer, err := http.ReadResponse(bufio.NewReader(connection), nil)
	if err != nil {
		t.Error(err)
		return 0, connection
	}
	if answer.StatusCode != http.StatusContinue {
		if text, _ := io.ReadAll(answer.Body); answer.Header.Get("Retry-After") == "" || !strings.Contains(string(text), "96 MiB") {
			t.Errorf("%s %s", answer.Status, text)
		}
	}
	_ = answer.Body.Close()
	return answer.StatusCode, connection
}

func TestStalledBatchesAreBoundedAndStopNobodyElse(t *testing.T) {
	post := meshtest.Start(t, 3).Nodes[0]
	admitted := make(chan net.Conn, 53)
	var clients sync.WaitGroup
	for range cap(admitted) {
		clients.Go(func() {
			if code, connection := stall(t, post, "/v1/updates/batch", 16<<20); code == http.StatusContinue {
				admitted <- connection
			}
		})
	}
	clients.Wait()
	if len(admitted) != 6 {
		t.Fatalf("%d batches were let in", len(admitted))
	}
	expect(t, post, "POST /v1/updates", "small", 200, `"seq":1,`)
	large := strings.Repeat(strings.Repeat("x", tidecast.MaxUpdate)+"\n", 2)
	expect(t, post, "POST /v1/updates/stream", large, 200, `"seq":3,`)
	_ = (<-admitted).Close()
	expect(t, post, "POST /v1/updates/batch", large, 200, `"seq":5,`)
}

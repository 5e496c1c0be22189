package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
	"tidecast/internal/testkit/porttest"
)

// nodeClient prints a stream as it comes, and fails if that is broken off.
const nodeClient = `fetch(process.argv[1]).then(async answer => { for await (const part of answer.body) process.stdout.write(part) })`

func installed(t *testing.T, program string) string {
	path, err := exec.LookPath(program)
	if err != nil {
		t.Skip(err)
	}
	return path
}

// behindNginx returns the address of a proxy for the node, with every setting but its files at the default.
func behindNginx(t *testing.T, node *meshtest.Node) string {
	dir, address := t.TempDir(), porttest.Reserve(t)
	config := fmt.Sprintf(`daemon off; master_process off; pid pid; events {}
		http { access_log off; client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
			server { listen %s; location / { proxy_pass http://%s; } } }`, address, node.HTTP)
	if os.WriteFile(filepath.Join(dir, "conf"), []byte(config), 0o600) != nil {
		t.Fatal("cannot write nginx's settings")
	}
	nginx := exec.Command(installed(t, "nginx"), "-p", dir, "-c", "conf", "-e", "errors")
	if err := nginx.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = nginx.Process.Signal(syscall.SIGTERM), nginx.Wait() })
	for ctx := meshtest.Context(t); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
		if connection, err := net.Dial("tcp", address); err == nil {
			_ = connection.Close()
			return address
		}
	}
	t.Fatal("nginx did not start")
	return ""
}

// following is a client program that is reading a stream.
type following struct {
	*exec.Cmd
	lines *bufio.Scanner
}

func follow(t *testing.T, client, url string) following {
	arguments := map[string][]string{"curl": {"-sN", "--noproxy", "*", url}, "node": {"-e", nodeClient, url}}
	program := exec.CommandContext(meshtest.Context(t), installed(t, client), arguments[client]...)
	out, err := program.StdoutPipe()
	if err == nil {
		err = program.Start()
	}
	if err != nil {
		t.Fatal(err)
	}
	return following{program, bufio.NewScanner(out)}
}

func (f following) await(t *testing.T, what string, wanted func(line string) bool) {
	t.Helper()
	for f.lines.Scan() {
		if wanted(f.lines.Text()) {
			return
		}
	}
	t.Fatalf("%q ended without %s", f.Args, what)
}

func (f following) awaitText(t *testing.T, text string) {
	t.Helper()
	f.await(t, text, func(line string) bool { return strings.Contains(line, text) })
}

func (f following) end() error {
	for f.lines.Scan() {
	}
	return f.Wait()
}

func TestRealClientsSeeEachEventAtOnceAndCanTellABreakFromAnEnd(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[1]
	expect(t, post, "POST /v1/updates", "first", 200, "accepted")
	var whole, broken []following
	for _, address := range []string{tablet.HTTP, behindNginx(t, tablet)} {
		for _, client := range []string{"curl", "node"} {
			whole = append(whole, follow(t, client, "http://"+address+"/v1/updates?count=2"))
			broken = append(broken, follow(t, client, "http://"+address+"/v1/updates?count=3"))
		}
	}
	for _, f := range append(whole, broken...) {
		f.awaitText(t, `"first"`)
	}
	expect(t, post, "POST /v1/updates", "second", 200, "accepted")
	for _, f := range whole {
		if f.awaitText(t, `"second"`); f.end() != nil {
			t.Errorf("%q took a whole stream for a broken one", f.Args)
		}
	}
	for _, f := range broken {
		f.await(t, "a heartbeat", func(line string) bool { return line == ":" })
	}
	tablet.Stop()
	for _, f := range broken {
		if f.end() == nil {
			t.Errorf("%q took a broken stream for a whole one", f.Args)
		}
	}
}

func open(t *testing.T, node *meshtest.Node, query string) *http.Response {
	t.Helper()
	request, err := http.NewRequestWithContext(meshtest.Context(t), http.MethodGet, "http://"+node.HTTP+"/v1/updates?"+query, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	return response
}

func TestFromLatestGivesOnlyWhatIsNew(t *testing.T) {
	t.Parallel()
	mesh := meshtest.Start(t, 3)
	post, tablet := mesh.Nodes[0], mesh.Nodes[1]
	expect(t, post, "POST /v1/updates", "old", 200, "accepted")
	tablet.Await("the old update", func(s tidecast.Status) bool { return s.Delivered == 1 })
	stream := open(t, tablet, "from=latest&count=2") //nolint:bodyclose // open does
	expect(t, post, "POST /v1/updates/batch", "new\nnewer", 200, "accepted")
	events, err := io.ReadAll(stream.Body)
	if text := string(events); err != nil || strings.Contains(text, `"old"`) || !strings.Contains(text, `"new"`) || !strings.Contains(text, `"newer"`) {
		t.Errorf("got %q, %v", text, err)
	}
	if len(stream.TransferEncoding) == 0 {
		t.Error("the stream is not chunked")
	}
}

func TestReadersPastTheLimitAreRefusedAndPublishersAreNot(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	var last *http.Response
	for range 512 {
		if last = open(t, post, "from=9"); last.StatusCode != http.StatusOK { //nolint:bodyclose // open does
			t.Fatal(last.Status)
		}
	}
	expect(t, post, "GET /v1/updates", "", 429, "too many readers: this node serves at most 512 at once")
	expect(t, post, "GET /v1/updates", "", 200, "event: too_many_readers\n", "Accept", "text/event-stream")
	expect(t, post, "POST /v1/updates", "still", 200, "accepted")
	_ = last.Body.Close()
	for ctx := meshtest.Context(t); ; time.Sleep(10 * time.Millisecond) {
		if answer, text := ask(t, post, "GET /v1/updates?count=1", ""); answer.StatusCode == http.StatusOK {
			break
		} else if ctx.Err() != nil {
			t.Fatal("a place was never freed: ", text)
		}
	}
}

func TestAnEventStreamFromTheLatestStartsWithAPlaceToResumeFrom(t *testing.T) {
	t.Parallel()
	post := meshtest.Start(t, 3).Nodes[0]
	expect(t, post, "POST /v1/updates", "old", 200, "accepted")
	response, events := ask(t, post, "GET /v1/updates?from=latest&count=0", "")
	place := response.Header.Get("Tidecast-Resume")
	if !strings.HasPrefix(place, "1@") || events != "event: place\n"+`data:{"cursor":"`+place+"\"}\nid: "+place+"\n\n" {
		t.Fatalf("the header has %q, and the events are %q", place, events)
	}
	expect(t, post, "POST /v1/updates?urgent=true", "in the break", 200, "accepted")
	expect(t, post, "GET /v1/updates?from=latest&count=1", "", 200, `"text":"in the break","urgent":true,"time":"`, "Last-Event-ID", place)
	expect(t, post, "POST /v1/waiting?waited_s=NaN", "", 400, "want a number of seconds")
}

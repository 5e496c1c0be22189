package httpapi

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestAFullDoorDropsSilentClientsAndRefusesInWords(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const places = 3
	entered, release := make(chan struct{}, places), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		entered <- struct{}{}
		<-release
	}))
	server.Config.ConnState = doorFor(4 * places).track
	server.Start()
	defer server.Close()
	defer close(release)
	dial := func(request string) net.Conn {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil {
			_, err = io.WriteString(connection, request)
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
	for range places {
		dial("")
	}
	for range places {
		dial("GET / HTTP/1.0\r\n\r\n")
		<-entered
	}
	if answer, _ := io.ReadAll(dial("")); !strings.Contains(string(answer), "503") || !strings.Contains(string(answer), "at most 3 connections") {
		t.Errorf("the answer is %q", answer)
	}
}

func TestADoorKeepsRoomForUrgentRequests(t *testing.T) {
	t.Parallel()
	d := doorFor(ownFiles + 2*urgentPart)
	var handler http.Handler
	served := 0
	ask := func(path string) int {
		answer := httptest.NewRecorder()
		handler.ServeHTTP(answer, httptest.NewRequest(http.MethodPost, path, nil))
		return answer.Code
	}
	// Each request stays open while the next is made.
	handler = d.keepRoomForUrgent(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/status" {
			return
		}
		if served++; !isUrgent(r) && ask("/") == http.StatusServiceUnavailable && (ask("/?urgent=true") != http.StatusOK || ask("/v1/status") != http.StatusOK) {
			t.Error("the urgent request was refused, or the one by which it finds the post")
		}
	}))
	if ask("/"); served != d.connections-1 || d.serving.Load() != 0 {
		t.Errorf("it served %d requests on %d connections, and counts %d as open", served, d.connections, d.serving.Load())
	}
}

func TestARequestThatAStalledNodeHasYetToReadKeepsItsPlace(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	connect := func() (client, server net.Conn) {
		if client, err = new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String()); err != nil {
			t.Fatal(err)
		}
		if server, err = listener.Accept(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _, _ = client.Close(), server.Close() })
		return client, server
	}
	client, waiting := connect()
	_, newcomer := connect()
	if _, err = client.Write([]byte("GE")); err != nil {
		t.Fatal(err)
	}
	readByte := func() {
		if _, err := waiting.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
	}
	readByte() // so the other has arrived
	d := &door{connections: 1, open: map[net.Conn]time.Time{waiting: time.Now().Add(-2 * idleGrace)}}
	if d.enter(newcomer) {
		t.Fatal("a connection with an unread request was closed as idle")
	}
	if readByte(); !d.enter(newcomer) {
		t.Error("an idle connection did not make way")
	}
}

func TestARefusedRequestMakesWayAtOnce(t *testing.T) {
	t.Parallel()
	_, refused := connected(t, time.Minute)
	_, order := connected(t, time.Minute)
	d := &door{connections: 1, open: map[net.Conn]time.Time{refused: {}}}
	if d.enter(order) {
		t.Fatal("a request that has no answer yet made way")
	}
	refuseUnread(httptest.NewRecorder(), httptest.NewRequestWithContext(withConnection(t.Context(), refused), http.MethodPost, "/", nil), errBusy)
	if !d.enter(order) {
		t.Error("it kept its connection")
	}
}

func TestNoRankOfRequestsUsesUpTheRoomOfAHigherOne(t *testing.T) {
	t.Parallel()
	ranks := [][]string{
		{"POST /v1/updates/stream", "GET /v1/updates", "GET /v1/state", "PUT /v1/files/map", "POST /v1/updates?subject=seen/feed"},
		{"GET /v1/updates?urgent=true", "GET /v1/heard", "GET /v1/calls", "GET /v1/orders/7", "POST /v1/promote"},
		{"POST /v1/updates?urgent=true", "POST /v1/outbox", "POST /v1/updates?subject=roster/7", "GET /v1/status"},
	}
	d, hold := doorFor(256), make(chan struct{})
	defer close(hold)
	isServed := func(line string) bool {
		method, target, _ := strings.Cut(line, " ")
		served := make(chan bool, 2)
		go func() {
			stay := func(http.ResponseWriter, *http.Request) { served <- true; <-hold }
			d.keepRoomForUrgent(http.HandlerFunc(stay))(httptest.NewRecorder(), httptest.NewRequest(method, target, nil))
			served <- false
		}()
		return <-served
	}
	open := 0
	for rank, lines := range ranks {
		for _, line := range lines {
			if !isServed(line) {
				t.Errorf("%s is refused", line)
			}
			open++
		}
		for rank < int(orderRank) && open < d.connections && isServed(lines[open%len(lines)]) {
			open++
		}
	}
	if open > d.connections {
		t.Errorf("they need %d of %d connections", open, d.connections)
	}
	for d.admitReader(routineRank) == nil {
		continue
	}
	if err := d.admitReader(rescueRank); err != nil {
		t.Error("an urgent reader is refused: ", err)
	}
}

package httpapi

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// serveReaders starts a server with two places, whose readers get nothing but heartbeats. dial returns once one has its place.
func serveReaders(t *testing.T) (d *door, dial func() net.Conn) {
	d = doorFor(100)
	d.readers, d.patience = 2, 0
	entered := make(chan struct{})
	server := httptest.NewUnstartedServer(untilClientLeaves(context.Background(), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if d.admitReader(routineRank) != nil {
			t.Error("a reader was refused")
		}
		defer d.readerLeft()
		if r.URL.Path == "/begun" {
			out := openStream(w, r, []byte(":"))
			defer out.close()
			out.send(nil)
		}
		entered <- struct{}{}
		<-r.Context().Done()
	})))
	server.Listener, server.Config.ConnState, server.Config.ConnContext = listener{server.Listener}, d.track, withConnection
	server.Start()
	t.Cleanup(server.Close)
	paths := []string{"/begun", "/waiting"}
	return d, func() net.Conn {
		client, err := net.Dial("tcp", server.Listener.Addr().String())
		if err == nil {
			_, err = io.WriteString(client, "GET "+paths[0]+" HTTP/1.1\r\nHost: localhost\r\n\r\n")
		}
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = client.Close() })
		paths = paths[1:]
		<-entered
		return client
	}
}

func awaitPlaces(t *testing.T, d *door, places int) {
	for began := time.Now(); places > 0; time.Sleep(10 * time.Millisecond) {
		if d.admitReader(routineRank) == nil {
			places--
		} else if time.Since(began) > time.Minute {
			t.Fatal("the place is still held")
		}
	}
}

func TestARequestEndsOnceItsClientHasClosed(t *testing.T) {
	t.Parallel()
	d, dial := serveReaders(t)
	begun, waiting := dial(), dial()
	if _, err := begun.Read(make([]byte, 1000)); err != nil { // or closing would be a reset
		t.Fatal(err)
	}
	_, _ = begun.Close(), waiting.Close()
	awaitPlaces(t, d, 2)
}

func TestAReaderWhoseMachineHasVanishedGivesUpItsPlace(t *testing.T) {
	t.Parallel()
	d, dial := serveReaders(t)
	lost, _ := dial(), dial()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	onSocket(lost, func(fd int) {
		if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll); err != nil {
			t.Error(err)
		}
	})
	d.mu.Lock()
	for served := range d.open {
		if served.RemoteAddr().String() == lost.LocalAddr().String() {
			_, _ = served.Write([]byte("1\r\n:\r\n")) // its next heartbeat
		}
	}
	d.mu.Unlock()
	if awaitPlaces(t, d, 1); d.admitReader(routineRank) == nil {
		t.Error("the reader that is still there has lost its place too")
	}
}

package doze

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"testing"
)

func TestSendDeliversAllAndReportsAClosedConnection(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	got := make(chan []byte)
	go func() {
		var all []byte
		if accepted, err := listener.Accept(); err == nil {
			all, _ = io.ReadAll(accepted)
			_ = accepted.Close()
		}
		got <- all
	}()
	want := make([]byte, 16<<20) // more than the socket has room for
	_, _ = rand.Read(want)
	for i, piece := range [][]byte{want[:100], want[100 : len(want)-2], want[len(want)-2:]} {
		if sent, err := Send(connection, piece, i < 2); sent != len(piece) || err != nil {
			t.Errorf("it sent %d of %d bytes: %v", sent, len(piece), err)
		}
	}
	_ = connection.Close()
	if !bytes.Equal(<-got, want) {
		t.Error("the reader got other bytes")
	}
	if _, err := Send(connection, want[:1], false); err == nil {
		t.Error("it sent on a closed connection")
	}
}

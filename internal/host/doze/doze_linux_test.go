package doze

import (
	"errors"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connect(t *testing.T) (writer, reader net.Conn) {
	if !loweringWakes() {
		t.Skip("sockets do not doze on this kernel")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	writer, err = net.Dial("tcp", listener.Addr().String())
	must(t, err)
	reader, err = listener.Accept()
	must(t, err)
	t.Cleanup(func() { _, _, _ = listener.Close(), writer.Close(), reader.Close() })
	must(t, reader.SetDeadline(time.Now().Add(time.Minute)))
	return writer, reader
}

func TestAFewBytesWakeNobodyDuringADoze(t *testing.T) {
	writer, reader := connect(t)
	s := New(reader)
	s.For(time.Hour)
	defer s.Wake()
	_, err := writer.Write([]byte("a"))
	must(t, errors.Join(err, s.raw.Control(func(fd uintptr) {
		if ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 50); ready > 0 {
			t.Error("the socket is ready")
		}
	})))
}

func TestAWaitingReaderIsWoken(t *testing.T) {
	for name, c := range map[string]struct {
		doze  time.Duration
		bytes int
		ends  bool
	}{
		"when the doze ends":       {100 * time.Millisecond, 1, false},
		"when the connection ends": {time.Hour, 1, true},
		"in a flood":               {time.Hour, wakingBytes, false},
	} {
		t.Run(name, func(t *testing.T) {
			writer, reader := connect(t)
			s := New(reader)
			s.For(c.doze)
			defer s.Wake()
			time.AfterFunc(10*time.Millisecond, func() {
				if _, _ = writer.Write(make([]byte, c.bytes)); c.ends { // the read shows any failure
					_ = writer.Close()
				}
			})
			_, err := io.ReadFull(reader, make([]byte, 1))
			must(t, err)
		})
	}
}

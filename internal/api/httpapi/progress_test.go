package httpapi

import (
	"bytes"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/base/mailbox"
	"tidecast/internal/testkit/longtest"
)

func connected(t *testing.T, patience time.Duration) (client net.Conn, served *connection) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	if client, err = new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String()); err != nil {
		t.Fatal(err)
	}
	accepted, err := listener{l}.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _, _ = client.Close(), accepted.Close() })
	if served = accepted.(*connection); served.patience <= 0 || served.patience > stallPatience {
		t.Errorf("a new connection has a patience of %v", served.patience)
	}
	served.patience = patience
	return client, served
}

func TestAClientThatTakesNothingIsGivenUp(t *testing.T) {
	t.Parallel()
	_, served := connected(t, 100*time.Millisecond)
	if sent, err := served.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("it sent %d bytes, and ended with %v", sent, err)
	}
}

// In this patience the client takes less than the third of a send buffer for which the kernel would wake the writer.
func TestASteadyClientGetsAllOfALongAnswer(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const patience = 8 * time.Second
	client, served := connected(t, patience)
	if err := client.(*net.TCPConn).SetReadBuffer(64 << 10); err != nil {
		t.Fatal(err)
	}
	go func() {
		for range 120 {
			_, _ = io.CopyN(io.Discard, client, 8<<10)
			time.Sleep(patience / 80)
		}
		_, _ = io.Copy(io.Discard, client)
	}()
	if sent, err := served.Write(make([]byte, 16<<20)); err != nil {
		t.Errorf("it sent %d bytes, and ended with %v", sent, err)
	}
}

// trickle gives a little at a time, so that all streams are part way through their updates at once.
type trickle struct{ io.Reader }

func (r trickle) Read(into []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return r.Reader.Read(into)
}

func meterOf(t *testing.T, b *budget, body, guarded io.Reader) *meter {
	memory, _ := b.join(streamPatience)
	memory.yields = true
	return &meter{ctx: t.Context(), memory: memory, body: body, guarded: guarded, sizes: mailbox.New[int]()}
}

func TestManyPhotosAtOnceAllGetIn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, photo := newBudget(streamBytes), apiwire.AppendFrame(nil, make([]byte, tidecast.MaxUpdate))
		var cameras sync.WaitGroup
		for range 250 {
			cameras.Go(func() {
				body := trickle{bytes.NewReader(photo)}
				m := meterOf(t, b, body, body)
				defer m.memory.leave()
				for _, err := range m.updates(apiwire.Framed) {
					if err != nil {
						t.Error(err)
					}
					m.accepted()
				}
			})
		}
		if cameras.Wait(); b.free != streamBytes {
			t.Errorf("%d bytes are still held", streamBytes-b.free)
		}
	})
}

func TestAStreamMayBeSilentOnlyWhileItHoldsNoSharedMemory(t *testing.T) {
	for sent, want := range map[int]error{0: io.ErrClosedPipe, ownBytes / 2: io.ErrClosedPipe, 2 * ownBytes: errStalled} {
		start := bytes.NewReader(bytes.Repeat([]byte("x"), sent))
		m := meterOf(t, newBudget(streamBytes), io.MultiReader(start, iotest.ErrReader(io.ErrClosedPipe)), io.MultiReader(start, iotest.ErrReader(errStalled)))
		for _, err := range m.updates(apiwire.Lines) {
			if !errors.Is(err, want) {
				t.Errorf("after %d bytes it ended with %v", sent, err)
			}
		}
	}
}

package catcher

import (
	"bytes"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

type tapped struct {
	net.Conn
	tap *Tap
}

func (c tapped) Read(into []byte) (int, error) { return c.tap.Read(into) }

// rig is a program with one client.
type rig struct {
	*Catcher
	listener       *net.TCPListener
	client, served net.Conn
	tap            *Tap
	troubles       chan error
}

func newRig(t *testing.T, client *tls.Config) *rig {
	r := &rig{listener: must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})), troubles: make(chan error, 100)}
	r.Catcher = Start(filepath.Join(t.TempDir(), "door"), func(err error) { r.troubles <- err }, func([]Caught) bool { return false })
	r.client = must(net.Dial("tcp", r.listener.Addr().String()))
	socket := must(r.listener.AcceptTCP())
	t.Cleanup(func() { r.Stop(); _, _, _ = r.client.Close(), socket.Close(), r.listener.Close() })
	r.tap = r.Tap(socket)
	if r.served = (tapped{socket, r.tap}); client == nil {
		r.tap.Hold(nil)
		return r
	}
	key, template := must(rsa.GenerateKey(rand.Reader, 2048)), new(x509.Certificate)
	certificate := tls.Certificate{Certificate: [][]byte{must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))}, PrivateKey: key}
	secured, calling := r.tap.Secure(r.served, &tls.Config{Certificates: []tls.Certificate{certificate}}), tls.Client(r.client, client)
	go func() { _ = calling.Handshake() }() // the other end fails too
	if err := secured.Handshake(); err != nil {
		t.Fatal(err)
	}
	r.tap.Hold(secured)
	r.client, r.served = calling, secured
	return r
}

func (r *rig) pass(text string) {
	must(io.WriteString(r.client, text))
	must(io.ReadFull(r.served, make([]byte, len(text))))
}

// die is as the catcher sees that. It returns what the next run finds.
func (r *rig) die() string {
	r.mu.Lock()
	defer r.mu.Unlock()
	_, _ = r.line.Close(), unix.Dup3(int(must(os.CreateTemp(filepath.Dir(r.stem), "")).Fd()), int(r.lock.Fd()), unix.O_CLOEXEC) // which closes the lock, though it is still looked at
	lock := must(os.Open(r.lock.Name()))
	_, _ = unix.Flock(int(lock.Fd()), unix.LOCK_EX), lock.Close()
	var all []string
	for _, c := range caught(r.stem, nil) {
		all = append(all, fmt.Sprint(c.ID == r.tap.ID, " ", string(c.Data)))
	}
	return strings.Join(all, ", ")
}

func TestWhatIsNotSettledOutlivesItsProgram(t *testing.T) {
	for name, client := range map[string]*tls.Config{
		"plain":            nil,
		"TLS 1.3":          {InsecureSkipVerify: true},
		"TLS 1.2, AES 128": {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256}},
		"TLS 1.2, AES 256": {InsecureSkipVerify: true, MaxVersion: tls.VersionTLS12, CipherSuites: []uint16{tls.TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, client)
			for range 300 {
				r.pass(strings.Repeat("saved ", 500))
				r.tap.Settle(r.tap.Place())
			}
			r.pass("read, ")
			must(io.WriteString(r.client, "and unread"))
			if got := r.die(); got != "true read, and unread" {
				t.Errorf("it caught %.100q", got)
			}
		})
	}
}

func TestAClientThatWasNeverAcceptedIsCaughtThoughTheFirstCatcherHasEnded(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.HoldListener(r.listener)
	r.mu.Lock()
	first := r.line
	_ = unix.Sendmsg(int(first.Fd()), []byte("which it takes for the end"), nil, nil, 0)
	r.mu.Unlock()
	t.Log(<-r.troubles)
	for isFirst := true; isFirst; time.Sleep(10 * time.Millisecond) {
		r.mu.Lock()
		isFirst = r.line == first
		r.mu.Unlock()
	}
	waiting := must(net.Dial("tcp", r.listener.Addr().String()))
	must(io.WriteString(waiting, "help"))
	_ = waiting.Close()
	if got := r.die(); got != "false help" {
		t.Errorf("it caught %q", got)
	}
}

func TestACatcherEndsThoughItsClientHasALongBacklogAndNeverHangsUp(t *testing.T) {
	t.Parallel()
	r, sent := newRig(t, nil), strings.Repeat("position ", 1<<20)
	go func() { _, _ = io.WriteString(r.client, sent) }() // what is missing fails the test
	if got := r.die(); len(got) < 1000 || !strings.HasPrefix("true "+sent, got) {
		t.Errorf("it caught %d bytes", len(got))
	}
}

func TestWhatIsCaughtSaysWhichRunsHaveServedSince(t *testing.T) {
	t.Parallel()
	stem, turns := filepath.Join(t.TempDir(), "door"), make(chan Turn, 1)
	start := func() *Catcher {
		return Start(stem, func(err error) { t.Error(err) }, func(all []Caught) bool { turns <- all[0].Turn; return true })
	}
	leave := func(run string) {
		if err := os.WriteFile(stem+caughtMark+run+"0000-"+newID(), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	leave("") // as an earlier release did
	first := start()
	got := []Turn{<-turns}
	first.Stop()
	leave(first.run)
	second := start()
	got = append(got, <-turns)
	leave(first.run)
	got = append(got, <-turns)
	second.Stop()
	leave(first.run)
	start().Stop()
	if got = append(got, <-turns); !slices.Equal(got, []Turn{NoRunSince, NoRunSince, ThisRunSince, OtherRunsSince}) {
		t.Errorf("the turns are %v", got)
	}
}

func TestATapGivesEveryByteAndThenTheEnd(t *testing.T) {
	t.Parallel()
	r, sent := newRig(t, nil), bytes.Repeat([]byte("0123456789"), 300_000)
	go func() { _, _ = r.client.Write(sent); _ = r.client.Close() }() // the reader would lack some
	var got []byte
	for buffer := make([]byte, 5000); ; {
		n, err := r.served.Read(buffer)
		if got = append(got, buffer[:n]...); err != nil {
			break
		} else if r.tap.IsFull() {
			r.tap.Settle(r.tap.Place())
		}
	}
	if !bytes.Equal(got, sent) {
		t.Errorf("it gave %d bytes of %d", len(got), len(sent))
	}
}

func FuzzRecordsThatAreFalseGiveNothing(f *testing.F) {
	f.Add([]byte{23, 3, 3, 0, 17, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17})
	f.Add([]byte{23, 3, 3, 255})
	f.Fuzz(func(t *testing.T, records []byte) {
		for _, s := range []secret{{Key: make([]byte, 16), IV: make([]byte, 4)}, {Key: make([]byte, 32), IV: make([]byte, 12), IsChaCha: true}} {
			if plain := s.open(records, 10); len(plain) > 0 {
				t.Errorf("it gave %q", plain)
			}
		}
	})
}

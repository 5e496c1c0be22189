package bridges

import (
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/testkit/longtest"
)

func TestWhatATAKHasWrittenOutlivesAKillOfItsBridge(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream, address := r.follow(), newAddress()
	bridge := start(t, r.program, "bridge", "cot-out", "--node", r.far, "--port", portOf(address), "--state", t.TempDir())
	var written []string
	for round := range 8 {
		bridge.await("serving TAK clients")
		atak := dial(t, "tcp", address)
		write(t, atak, event("ping", "t-x-c-t", time.Hour, ""))
		if _, err := atak.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		if round%2 == 0 { // so that it has read nothing
			bridge.signal(syscall.SIGSTOP)
		}
		for n := range 10 {
			written = append(written, fmt.Sprintf("call %d of round %d.", n, round))
			write(t, atak, event(fmt.Sprint(round, "-", n), []string{"b-a-o-tbl", "b-t-f", "b-m-p"}[n%3], time.Hour, "<remarks>"+written[len(written)-1]+"</remarks>"))
			time.Sleep(time.Duration(round%2*round) * time.Millisecond)
		}
		bridge.stop(syscall.SIGKILL)
		bridge = bridge.again()
	}
	bridge.await("serving TAK clients")
	expectEachOnce(t, stream, address, written)
}

// expectEachOnce sends a last event, behind which no repeat can hide.
func expectEachOnce(t *testing.T, stream *output, address string, written []string) {
	t.Helper()
	write(t, dial(t, "tcp", address), event("last", "b-m-p", time.Hour, "<remarks>the last</remarks>"))
	for _, words := range append(written, "the last") {
		eventually(t, words, func() bool { return strings.Contains(stream.String(), words) })
	}
	for _, words := range written {
		if count := strings.Count(stream.String(), words); count != 1 {
			t.Errorf("%q came %d times", words, count)
		}
	}
}

func TestWhatASenderHasWrittenOutlivesAKillOfCotIn(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream, address := r.follow(), newAddress()
	bridge := r.bridge("cot-in", "--listen", address)
	var written []string
	for round := range 8 {
		bridge.await("taking events")
		sender, isFrozen := dial(t, "tcp", address), round%2 == 0
		write(t, sender, event("ping", "t-x-c-t", time.Hour, ""))
		if _, err := sender.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		send := func(way net.Conn, n int) {
			written = append(written, fmt.Sprintf("word %d of round %d.", n, round))
			write(t, way, event(fmt.Sprint(round, "-", n), []string{"b-a-o-tbl", "b-t-f", "b-m-p"}[n%3], time.Hour, "<remarks>"+written[len(written)-1]+"</remarks>"))
		}
		if isFrozen {
			bridge.freeze()
			send(dial(t, "tcp", address), 300)
			send(dial(t, "udp", address), 600)
		}
		for n := range 200 {
			send(sender, n)
		}
		time.Sleep(time.Duration(round) * time.Millisecond)
		bridge.stop(syscall.SIGKILL)
		_ = sender.Close()
		bridge = bridge.again()
	}
	bridge.await("taking events")
	expectEachOnce(t, stream, address, written)
}

// freeze waits until every thread has stopped.
func (p *process) freeze() {
	p.signal(syscall.SIGSTOP)
	_ = unix.Waitid(unix.P_PID, p.Process.Pid, nil, unix.WSTOPPED|unix.WNOWAIT, nil) // a process that has ended fails the test otherwise
}

func TestCotInSaysJustIfItWasKilled(t *testing.T) {
	longtest.Only(t)
	begin(t)
	r := startRow(t)
	stream, address := r.follow(), newAddress()
	bridge := r.bridge("cot-in", "--listen", address)
	publish := func(words string) {
		bridge.await("taking events")
		write(t, dial(t, "tcp", address), event(words, "b-m-p", time.Hour, ""))
		eventually(t, words, func() bool { return strings.Contains(stream.String(), words) })
	}
	publish("before-a-stop")
	bridge.stop(syscall.SIGTERM)
	bridge = bridge.again()
	if publish("before-a-kill"); strings.Contains(bridge.printed.String(), "good order") {
		t.Error("it takes a stop for a kill")
	}
	bridge.stop(syscall.SIGKILL)
	bridge = bridge.again()
	bridge.await("did not stop in good order")
	bridge.await("taking events")
	eventually(t, "the killed run's file to go", func() bool {
		left, _ := filepath.Glob(filepath.Join(r.state, "*.ahead"))
		return len(left) == 1
	})
	bridge.stop(syscall.SIGKILL) // with no event read
	bridge.again().await("did not stop in good order")
}

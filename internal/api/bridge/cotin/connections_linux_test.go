package cotin

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"tidecast/internal/api/bridge"
	"tidecast/internal/api/bridge/cotnet"
	"tidecast/internal/api/bridge/socket"
	"tidecast/internal/base/cot"
	"tidecast/internal/base/rebind"
	"tidecast/internal/host/catcher"
	"tidecast/internal/testkit/bridgetest"
	"tidecast/internal/testkit/longtest"
)

func listenAndCall(t *testing.T, texts ...string) *net.TCPListener {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	for _, text := range texts {
		connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = io.WriteString(connection, text)
		_ = connection.CloseWrite()
		for socket.TCPInfo(connection).Unacked > 0 { // until the other end has it all
			time.Sleep(time.Millisecond)
		}
		_ = connection.Close()
	}
	return listener
}

func TestWhatAHostSendsOverOneConnectionAfterAnotherKeepsItsOrder(t *testing.T) {
	const letters = "abcdefghijklmnopqrstuvwxyz"
	stopped, stop := context.WithCancel(t.Context())
	stop()
	var mu sync.Mutex
	var got string
	cotnet.Serve(stopped, &bridge.Bridge{Notice: func(string) {}}, listenAndCall(t, strings.Split(letters, "")...), nil, func(c *cotnet.Caller) {
		text, _ := io.ReadAll(c)
		if string(text) == "a" {
			time.Sleep(cotnet.LastCall) // to let the others pass, if they can
		}
		mu.Lock()
		defer mu.Unlock()
		got += string(text)
	})
	if got != letters {
		t.Errorf("they came as %s", got)
	}
}

func TestWhatHasComeIsReadHoweverLongAfterAStop(t *testing.T) {
	connection, err := listenAndCall(t, "all of this").AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	w := cotnet.NewWindDown(t.Context(), &bridge.Bridge{}, connection.SetReadDeadline, lingerTime, func() int { return socket.UnreadBytes(connection) })
	w.Last = time.Now().Add(-time.Minute)
	got, _ := io.ReadAll(bridge.ReaderFunc(func(into []byte) (int, error) {
		return w.Read(func() (int, error) { return connection.Read(into[:1]) })
	}))
	if string(got) != "all of this" {
		t.Errorf("it read %q", got)
	}
}

func TestAPortThatAKilledBridgeHasYetToFreeIsWaitedFor(t *testing.T) {
	dying := listenAndCall(t)
	p, err := rebind.Patiently(func() (*Port, error) {
		if dying == nil {
			return new(Port), nil
		}
		address := dying.Addr().String()
		dying = nil
		return listen(address, nil)
	})
	if p == nil {
		t.Error(err)
	}
}

func bothEnds(t *testing.T) (sender, connection *net.TCPConn) {
	listener := listenAndCall(t)
	sender, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	if err != nil {
		t.Fatal(err)
	}
	connection, err = listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	return sender, connection
}

func TestAPingIsNotAnsweredPartWayThroughAnEvent(t *testing.T) {
	longtest.Only(t)
	sender, connection := bothEnds(t)
	event := bridgetest.EventText("marker", "", time.Hour)
	cut := strings.Index(event, "/>") + 2 // after its point
	_, _ = io.WriteString(sender, strings.Replace(event, "a-f-G", "t-x-c-t", 1)+event[:cut])
	defer bridge.InBackground(t.Context(), func(ctx context.Context) {
		serveSender(ctx, &bridge.Outbox{Bridge: &bridge.Bridge{Notice: func(string) {}}}, cotnet.NewCaller(connection), func(cot.Event) {})
	})()
	defer func() { _ = sender.Close() }()
	for _, wait := range []time.Duration{4 * bridge.RetryGap, time.Minute} {
		_ = sender.SetReadDeadline(time.Now().Add(wait))
		if _, err := sender.Read(make([]byte, 1)); (err == nil) != (wait == time.Minute) {
			t.Fatalf("waiting %v for an answer gave %v", wait, err)
		}
		_, _ = io.WriteString(sender, event[cut:])
	}
}

func TestASenderThatNeverReadsLosesNothingByAPing(t *testing.T) {
	sender, connection := bothEnds(t)
	defer func() { _ = connection.Close() }()
	event := bridgetest.EventText("marker", strings.Repeat("x", 10_000), time.Hour)
	ping := strings.Replace(bridgetest.EventText("ping", "", time.Hour), "a-f-G", "t-x-c-t", 1)
	var written int
	var err error
	for text := ping + strings.Repeat(event, 1000); written < 2*len(event) || err == nil; { // until the sender's system holds some
		_ = sender.SetWriteDeadline(time.Now().Add(cotnet.LastCall))
		var n int
		n, err = io.WriteString(sender, text)
		if written, text = written+n, text[n:]; text == "" {
			text = event
		}
	}
	taken := 0
	serveSender(t.Context(), &bridge.Outbox{Bridge: &bridge.Bridge{Notice: func(string) {}}}, cotnet.NewCaller(connection), func(cot.Event) {
		if taken++; taken == 1 {
			time.Sleep(2 * bridge.RetryGap) // for an answer to come, if it does
			_ = sender.Close()
		}
	})
	if sent := (written - len(ping)) / len(event); taken != sent {
		t.Errorf("%d of %d events were taken", taken, sent)
	}
}

func TestASenderThatCallsAgainDuringAStopDoesNotPassItsOwnBacklog(t *testing.T) {
	if got := orderOfTwoCalls(t, true); got != "ab" {
		t.Errorf("they came as %s", got)
	}
}

func TestASenderThatCallsAgainDoesNotPassItsOwnBacklog(t *testing.T) {
	if got := orderOfTwoCalls(t, false); got != "ab" {
		t.Errorf("they came as %s", got)
	}
}

// orderOfTwoCalls has a sender close behind a backlog of a, and call again with b.
func orderOfTwoCalls(t *testing.T, stopping bool) string {
	listener := listenAndCall(t)
	for _, text := range []string{strings.Repeat("a", 32<<20), "b"} { // the first does not fit, so its hang-up cannot come
		sender, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		for written := 0; written == 0; {
			_ = sender.SetWriteDeadline(time.Now().Add(cotnet.LastCall))
			if written, err = io.WriteString(sender, text); err != nil && !os.IsTimeout(err) {
				t.Fatal(err)
			}
		}
		_ = sender.Close()
	}
	stopped, stop := context.WithCancel(t.Context())
	defer stop()
	if stopping {
		stop()
	}
	read := make(chan string, 2)
	cotnet.Serve(stopped, &bridge.Bridge{Notice: func(string) {}}, listener, nil, func(c *cotnet.Caller) {
		first, _ := io.ReadAll(io.LimitReader(c, 1))
		if string(first) == "a" {
			time.Sleep(cotnet.LastCall) // to let the other pass, if it can
		}
		_, _ = io.Copy(io.Discard, c)
		read <- string(first)
		stop()
	})
	close(read)
	return <-read + <-read
}

func TestABusyOrIdleSenderDoesNotHoldUpItsHostsNextConnection(t *testing.T) {
	for name, text := range map[string]string{"busy": strings.Repeat("a", 1<<16), "idle": ""} {
		listener := listenAndCall(t)
		var senders sync.WaitGroup
		var calls []net.Conn
		for _, first := range []string{"a", "b"} {
			sender, err := net.Dial("tcp", listener.Addr().String())
			if err != nil {
				t.Fatal(err)
			}
			_, _ = io.WriteString(sender, first)
			calls = append(calls, sender)
		}
		senders.Go(func() {
			for err := error(nil); err == nil && text != ""; {
				_, err = io.WriteString(calls[0], text)
			}
		})
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		context.AfterFunc(ctx, func() { _, _ = calls[0].Close(), calls[1].Close() })
		cotnet.Serve(ctx, &bridge.Bridge{Notice: func(string) {}}, listener, nil, func(c *cotnet.Caller) {
			for read, err := make([]byte, 1024), error(nil); err == nil; {
				if _, err = c.Read(read); read[0] == 'b' {
					stop()
				}
			}
		})
		if senders.Wait(); errors.Is(ctx.Err(), context.DeadlineExceeded) {
			t.Errorf("a sender that is %s held up the next", name)
		}
		stop()
	}
}

func TestEachConnectionThatIsResetIsToldOf(t *testing.T) {
	var said []string
	b := &bridge.Bridge{Notice: func(text string) { said = append(said, text) }}
	for _, isReset := range []bool{true, false} {
		for _, sent := range []string{"", "<event "} { // the start of an event stays in the socket
			sender, connection := bothEnds(t)
			if _, _ = io.WriteString(sender, sent); isReset {
				_ = sender.SetLinger(0)
			}
			_ = sender.Close()
			caller := cotnet.NewCaller(connection)
			caller.Tap = new(catcher.Catcher).Tap(connection)
			serveSender(t.Context(), &bridge.Outbox{Bridge: b}, caller, func(cot.Event) {})
			_ = connection.Close()
		}
	}
	if b.LastNotices(); !slices.ContainsFunc(said, func(text string) bool {
		return strings.Contains(text, "was reset") && strings.Contains(text, "2 so far")
	}) {
		t.Errorf("it said %q", said)
	}
}

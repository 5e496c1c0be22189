package bridges

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"tidecast/internal/testkit/longtest"
)

func TestASwitchThatIsLeftHalfMadeRepeatsAndLosesNothingThoughTheBrokerRestarts(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const subscribe, unsubscribe = 0x82, 0xa2
	for name, topics := range map[string]string{"wider": "--topic g/#", "narrower": "--topic g/1", "urgent": "--topic g/+ --urgent-topic g/1"} {
		for _, requests := range []int64{2, 6} { // before the try is won, and after
			t.Run(fmt.Sprint(name, requests), func(t *testing.T) {
				begin(t)
				s := startMQTTSite(t)
				var isArmed atomic.Bool
				var seen atomic.Int64
				way := " --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
					if isArmed.Load() && (kind == subscribe || kind == unsubscribe) && (bytes.Contains(body, []byte("g/+")) || seen.Load() > 0 && bytes.Contains(body, []byte("\x03g/"))) {
						seen.Add(1)
					}
					return isArmed.Load() && seen.Load() > requests
				})
				s.with("--session s --topic g/+" + way).stop(syscall.SIGTERM)
				isArmed.Store(true)
				bridge := s.bridge("mqtt", strings.Fields("--session s "+topics+way)...)
				eventually(t, "the switch to be cut short", func() bool { return seen.Load() > requests })
				bridge.stop(syscall.SIGKILL)
				s.broker.send("g/1", 1, 5)
				s.broker.restart()
				s.broker.send("g/1", 6, 10)
				isArmed.Store(false)
				s.with("--session s --state " + t.TempDir() + " " + topics + way)
				s.repeats("g/1", 10)
				s.broker.send("g/1", 11, 15)
				s.expectOnce("g/1", 15)
			})
		}
	}
}

// Two bridges that disagreed on whether a try was won would each leave out another copy of its readings.
func TestASuccessorHonoursATryThatIsWonAsItTakesOver(t *testing.T) {
	longtest.Only(t)
	begin(t)
	const connect = 0x10
	s, taking := startMQTTSite(t), make(chan struct{})
	s.broker = startBroker(t, "log_type all")
	release := sync.OnceFunc(func() { close(taking) })
	defer release()
	writes := func() int { return strings.Count(s.broker.printed.String(), "Received PUBLISH from s ") }
	deliverVerdict := sync.OnceFunc(func() {
		before := writes()
		for release(); writes() == before && t.Context().Err() == nil; {
			time.Sleep(time.Millisecond)
		}
	})
	var isHeld atomic.Bool
	var saved atomic.Pointer[[]byte]
	// The verdict reaches the broker after the successor has read the record, and before it takes the session or writes its own.
	flags := "--session s --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
		switch {
		case bytes.Contains(body, []byte(`"won"`)) && !isHeld.Swap(true):
			<-taking
		case isHeld.Load() && bytes.Contains(body, []byte(`"switches"`)):
			saved.CompareAndSwap(nil, &body)
			deliverVerdict()
		case isHeld.Load() && kind == connect && bytes.HasSuffix(body, []byte("\x00\x01s")):
			deliverVerdict()
		}
		return false
	})
	s.with(flags + " --topic g/+").stop(syscall.SIGTERM)
	first := s.bridge("mqtt", strings.Fields(flags+" --topic g/#")...)
	eventually(t, "the verdict", isHeld.Load)
	first.signal(syscall.SIGSTOP)
	defer first.signal(syscall.SIGKILL)
	s.with(flags + " --topic g/# --state " + t.TempDir())
	if record := saved.Load(); record == nil || !bytes.Contains(*record, []byte(`"won"`)) {
		t.Error("the successor took the try for lost")
	}
	s.expectOnce("g/1", 0)
}

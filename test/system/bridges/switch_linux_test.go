package bridges

import (
	"bytes"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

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

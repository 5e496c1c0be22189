package bridges

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"tidecast"
	"tidecast/internal/api/apiwire"
	"tidecast/internal/testkit/longtest"
)

func (b *broker) restart() {
	b.stop(syscall.SIGTERM)
	b.process = b.again()
	b.await(" running")
}

func TestOverlappingTopicsLoseNothingAtABrokerThatHasRestarted(t *testing.T) {
	begin(t)
	s, topics := startMQTTSite(t), []string{"gauges/weir", "gauges/alarm", "gauges/mill", "gauges", "boats/alarm", "boats/7"}
	bridge := s.with("--topic gauges/# --topic gauges/weir --topic +/alarm --topic gauges/+ --topic gauges --topic +/+ --topic #")
	bridge.stop(syscall.SIGTERM)
	s.broker.restart()
	for _, topic := range topics {
		s.broker.send(topic, 1, 3)
	}
	bridge.again().await("subscribed")
	for _, topic := range topics {
		s.expectOnce(topic, 3)
	}
}

func TestABrokerIsSentNoPacketOverItsLimit(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, limit := range []string{"max_packet_size 2048", "message_size_limit 1500", "message_size_limit 4096"} {
		t.Run(limit, func(t *testing.T) {
			t.Parallel()
			keepWithin(t, limit)
		})
	}
}

func keepWithin(t *testing.T, limit string) {
	s := startMQTTSite(t)
	s.broker = startBroker(t, limit)
	bridge := s.with("--topic #")
	for sensor := range 30 {
		s.broker.sendLines(fmt.Sprintf("sensors/%0100d", sensor), "unkept\n", "-q", "0")
	}
	s.broker.send("gauges/4", 1, 300)
	s.expectOnce("gauges/4", 300)
	if bridge.stop(syscall.SIGTERM); strings.Contains(bridge.printed.String(), "the broker at") {
		t.Errorf("the broker hung up: %s", &bridge.printed)
	}
}

// enterNewNetwork moves the test's thread, and what that starts, to a network of its own. The thread must outlive the test,
// since any process that it started for another would end with it.
func enterNewNetwork(t *testing.T) {
	runtime.LockOSThread()
	home, err := os.Open("/proc/thread-self/ns/net")
	if err == nil {
		err = unix.Unshare(unix.CLONE_NEWNET)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := errors.Join(unix.Setns(int(home.Fd()), unix.CLONE_NEWNET), home.Close()); err != nil {
			t.Fatal(err)
		}
		runtime.UnlockOSThread()
	})
}

func TestEachMachinesLocalBrokerIsRead(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic gauges/#")
	enterNewNetwork(t)
	run(t, "ip", "link", "set", "lo", "up")
	s.broker = startBrokerAt(t, s.broker.address)
	tunnel, _ := withoutAcknowledgements(t, s.post) // which calls from another thread, and so from the first network
	s.with("--topic gauges/# --node " + tunnel + " --state " + t.TempDir())
	s.expectOnce("gauges/south", 0)
}

func TestATopicKeepsItsOrderThroughAnOutageOfThePostAndTheBroker(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.with("--topic #")
	s.expectOnce("boat", 0)
	back := s.without(0)
	s.broker.send("boat", 2, 2)
	s.broker.send("boat", 3, 3, "-q", "0")
	bridge.await("is sent at QoS 0")
	time.Sleep(apiwire.LeaseTime + time.Second) // after which its turn must end
	s.broker.restart()
	back()
	s.awaitCount(`"boat"`, 3)
	s.repeats("boat", 3)
}

func TestABridgeComesBackToItsBrokerWhileItsPostIsCutOff(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.with("--topic #")
	s.without(1)
	s.await(0, "the post to refuse", func(s tidecast.Status) bool { return !s.Accepting })
	time.Sleep(2 * time.Second) // for the bridge to hear of it
	s.broker.restart()
	bridge.await("resumed session")
}

func TestAPowerCutAtTheBrokerAfterAChangeOfTopicsDoublesNoLaterReading(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.broker = startBroker(t, "autosave_interval 3600")
	s.with("--topic gauges/#").stop(syscall.SIGTERM)
	s.broker.restart()
	bridge := s.with("--topic gauges/# --topic rain/#")
	s.broker.stop(syscall.SIGKILL)
	s.broker.process = s.broker.again()
	bridge.await("(?s)retrying.*subscribed")
	s.broker.send("gauges/4", 1, 10)
	s.repeats("gauges/4", 10)
	bridge.stop(syscall.SIGTERM)
	bridge.again().await("subscribed")
	s.expectOnce("gauges/4", 10)
}

func TestCoTInStartsWithoutOneOfItsAddresses(t *testing.T) {
	begin(t)
	r := startRow(t)
	r.bridge("cot-in", "--listen", "192.0.2.1:8087", "--listen", newAddress()).await("(?s)taking events.*taking events")
}

func TestATopicThatIsMadeUrgentWaitsForNoSteadyStream(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	flags := "--topic g/# --node " + withoutAnswers(t, s.post) // so that the ordinary session is always owed something
	s.with(flags).stop(syscall.SIGTERM)
	sensor := s.broker.publisher("g/1")
	sensor.Stdin = readerFunc(func(into []byte) (int, error) {
		time.Sleep(10 * time.Millisecond)
		return copy(into, "tip\n"), nil
	})
	launch(t, sensor)
	s.with(flags + " --urgent-topic g/alarm")
	s.expectOnce("g/alarm", 0)
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(into []byte) (int, error) { return f(into) }

func TestAChangeBehindABacklogHoldsUpAndRepeatsNoOrder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, added := range []string{"--urgent-topic g/alarm", "--topic pumps/#"} {
		t.Run(added, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			flags := "--topic g/# --urgent-topic orders --broker " + newLink(t, s.broker.address, 20_000).address
			s.with(flags).stop(syscall.SIGTERM)
			s.broker.send("g/1", 1, 3000) // which takes longer than any wait here
			s.bridge("mqtt", strings.Fields(flags+" "+added)...)
			s.awaitCount(`"g/1"`, 400) // by when the change is made
			s.broker.send("g/alarm", 1, 1)
			s.broker.send("orders", 1, 3)
			s.expectOnce("orders", 3)
		})
	}
}

func TestATopicThatIsRemovedOrWidenedBehindABacklogHoldsUpAndRepeatsNoOrder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, change := range map[string]struct{ before, after, order string }{
		"removed":          {"--topic pumps/# --urgent-topic orders", "--urgent-topic orders", "orders"},
		"widened":          {"--urgent-topic orders/boats", "--urgent-topic orders/#", "orders/boats"},
		"no longer urgent": {"--urgent-topic g/gate", "", "g/gate"},
		"in one session":   {"--session s --topic orders/boats", "--session s --topic orders/#", "orders/boats"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			link := newLink(t, s.broker.address, 20_000)
			flags := "--topic g/# --broker " + link.address + " "
			s.with(flags + change.before).stop(syscall.SIGTERM)
			s.broker.send("g/1", 1, 3000) // which takes longer than any wait here
			s.bridge("mqtt", strings.Fields(flags+change.after)...)
			s.awaitCount(`"g/1"`, 400) // by when the change is made
			s.broker.send(change.order, 1, 3)
			if !strings.Contains(change.after, "--urgent-topic") {
				link.bytesPerSecond.Store(10_000_000)
				s.expectOnce("g/1", 3000)
			}
			s.expectOnce(change.order, 3)
		})
	}
}

func TestAChangeBehindAnUrgentBacklogRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	link := newLink(t, s.broker.address, 20_000)
	flags := "--topic g/# --urgent-topic alarms --broker " + link.address + " --urgent-topic "
	s.with(flags + "orders/boats").stop(syscall.SIGTERM)
	s.broker.send("alarms", 1, 3000)
	s.bridge("mqtt", strings.Fields(flags+"orders/#")...)
	s.awaitCount(`"alarms"`, 400) // by when the change is made
	s.broker.send("orders/boats", 1, 3)
	link.bytesPerSecond.Store(10_000_000)
	s.expectOnce("alarms", 3000)
	s.expectOnce("orders/boats", 3)
}

func TestATopicThatIsMadeUrgentKeepsItsOrder(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	flags := "--session s --topic gauges/# --broker " + newLink(t, s.broker.address, 100_000).address
	s.with(flags + " --topic orders/#").stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 1, 1200)
	s.broker.send("orders/4", 1, 1)
	s.bridge("mqtt", strings.Fields(flags+" --urgent-topic orders/#")...)
	time.Sleep(7 * time.Second) // by when the urgent session has the topic, and the other has yet to give its order
	s.broker.send("orders/4", 2, 2)
	s.awaitCount(`"orders/4"`, 2)
	if got := s.readings("orders/4"); got[0] != 1 {
		t.Errorf("the orders came as %v", got)
	}
}

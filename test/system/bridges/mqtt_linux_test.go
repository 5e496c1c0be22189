package bridges

import (
	"fmt"
	"net"
	"net/http/httptest"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/testkit/longtest"
)

// mqttSite is a row with a broker, and what its far tablet has read.
type mqttSite struct {
	*row
	broker *broker
	stream *output
}

func startMQTTSite(t *testing.T) mqttSite {
	broker, r := startBroker(t), startRow(t)
	return mqttSite{r, broker, r.follow()}
}

// subscribe starts a bridge, and waits until it has subscribed.
func (s mqttSite) subscribe(flags ...string) *process {
	if !slices.Contains(flags, "--broker") {
		flags = append([]string{"--broker", s.broker.address}, flags...)
	}
	bridge := s.bridge("mqtt", flags...)
	bridge.await(`subscribed(,| in)`)
	return bridge
}

func (s mqttSite) readings(topic string) []int {
	return numbersIn(s.stream.String(), `(?m)^\{"topic":"`+regexp.QuoteMeta(topic)+`","json":\{"reading":(\d+),`)
}

// repeats waits for a topic's last reading, and fails unless all came before it in order.
func (s mqttSite) repeats(topic string, last int) int {
	s.t.Helper()
	eventually(s.t, fmt.Sprint("reading ", last, " on ", topic), func() bool {
		return strings.Contains(s.stream.String(), fmt.Sprintf(`{"topic":%q,"json":%s`, topic, reading(last)))
	})
	return repeatsIn(s.t, "reading", s.readings(topic), last, 1)
}

// expectOnce sends one more reading, behind which no repeat can hide.
func (s mqttSite) expectOnce(topic string, sent int) {
	s.t.Helper()
	s.broker.send(topic, sent+1, sent+1)
	if repeats := s.repeats(topic, sent+1); repeats > 0 {
		s.t.Errorf("%d readings on %s came twice", repeats, topic)
	}
}

// takings counts the connections to an ordinary session, or to its urgent one if that has had more.
func (b *broker) takings() int {
	// The broker's log comes through a pipe, so it is read up to a connection that is made now.
	mark := dial(b.t, "tcp", b.address)
	b.await(regexp.QuoteMeta("New connection from " + mark.LocalAddr().String() + " "))
	_ = mark.Close()
	count := func(suffix string) int {
		return len(regexp.MustCompile(` as tidecast[[:xdigit:]]+`+suffix+` `).FindAllString(b.printed.String(), -1))
	}
	return max(count(""), count("-urgent"))
}

func (s mqttSite) awaitWaiting() {
	s.await(0, "the post to hear of the wait", func(s tidecast.Status) bool { return s.PostWait >= 1 })
}

func TestNoBreakDuringAnOutageRepeatsOrLosesAReading(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, interrupt := range map[string]func(s mqttSite, bridge *process, way *link){
		"the bridge stops":     func(_ mqttSite, bridge *process, _ *link) { bridge.stop(syscall.SIGTERM); bridge.again() },
		"the bridge is killed": func(_ mqttSite, bridge *process, _ *link) { bridge.stop(syscall.SIGKILL); bridge.again() },
		"the link breaks":      func(_ mqttSite, _ *process, way *link) { way.cut() },
		"the broker restarts": func(s mqttSite, _ *process, _ *link) {
			s.broker.stop(syscall.SIGTERM)
			s.broker.again().await(" running")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			way := newLink(t, s.broker.address, 100e6)
			bridge := s.subscribe("--topic", "#", "--broker", way.address)
			back := s.without(1)
			s.broker.send("gauges/4", 1, 100)
			s.broker.send("unkept", 1, 100, "-q", "0")
			s.awaitWaiting()
			interrupt(s, bridge, way)
			back()
			s.expectOnce("gauges/4", 100)
			s.expectOnce("unkept", 100)
		})
	}
}

func TestEqualReadingsAreNotTakenForRepeats(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.subscribe("--topic", "#")
	for range 3 {
		s.broker.sendLines("level", strings.Repeat("3.2\n", 500))
		bridge.stop(syscall.SIGTERM)
		bridge = bridge.again()
		bridge.await("subscribed")
	}
	s.broker.sendLines("level", "end\n")
	eventually(t, "the end", func() bool { return strings.Contains(s.stream.String(), `"end"`) })
	if got := strings.Count(s.stream.String(), `"3.2"`); got != 1500 {
		t.Errorf("%d of 1500 came", got)
	}
}

func TestASecondBridgeStandsByUntilTheFirstHasGone(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	first := s.subscribe("--topic", "#")
	here := s.bridge("mqtt", "--broker", s.broker.address, "--topic", "#")
	elsewhere := s.bridge("mqtt", "--broker", s.broker.address, "--topic", "#", "--state", t.TempDir())
	onTablet := s.bridge("mqtt", "--broker", s.broker.address, "--topic", "#", "--state", t.TempDir(), "--node", s.far)
	here.await("another bridge on this machine.*standing by")
	elsewhere.await("another bridge is using this session; standing by")
	onTablet.await("not the post; standing by")
	s.broker.send("gauges/4", 1, 300)
	s.expectOnce("gauges/4", 300)
	here.stop(syscall.SIGTERM)
	first.stop(syscall.SIGTERM)
	s.expectOnce("gauges/4", 301)
	if connections := s.broker.takings(); connections != 2 {
		t.Errorf("the session was taken %d times", connections)
	}
}

func TestEachMessageComesOnceHoweverTopicsOverlapOrChange(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.subscribe("--session", "s", "--topic", "gauges/#", "--topic", "gauges/4", "--topic", "+/4", "--topic", "old/#", "--topic", "orders/#")
	for _, topic := range []string{"unasked/5", "gauges/4", "pumps/4", "old/1", "orders/1"} {
		s.broker.send(topic, 1, 3)
	}
	for _, topic := range []string{"gauges/4", "pumps/4", "old/1", "orders/1"} {
		s.expectOnce(topic, 3)
	}
	bridge.stop(syscall.SIGTERM)
	s.broker.send("old/1", 5, 6)
	s.broker.send("orders/1", 5, 6) // before it has a session of its own
	s.subscribe("--session", "s", "--topic", "gauges/4", "--topic", "orders/+", "--urgent-topic", "orders/#")
	s.repeats("orders/1", 6)
	s.broker.send("old/1", 7, 7)
	s.expectOnce("orders/1", 6)
	s.expectOnce("gauges/4", 4)
	s.expectOnce("orders/1", 7)
	s.expectOnce("gauges/4", 5)
	if old, unasked := s.readings("old/1"), s.readings("unasked/5"); len(old) != 6 || len(unasked) > 0 {
		t.Errorf("a removed topic gave %v, and one that was never asked for %v", old, unasked)
	}
}

func TestOrdersAndQuietGaugesPassABacklog(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.subscribe("--topic", "#", "--urgent-topic", "orders/#")
	back := s.without(1)
	const backlog = 5000
	s.broker.send("busy", 1, backlog)
	s.broker.send("quiet", 1, 1)
	s.broker.send("orders/all", 1, 1)
	s.awaitWaiting()
	back()
	s.expectOnce("busy", backlog)
	for _, topic := range []string{"quiet", "orders/all"} {
		s.repeats(topic, 1)
		before, _, _ := strings.Cut(s.stream.String(), `{"topic":"`+topic)
		if ahead := strings.Count(before, "\n"); ahead > backlog/2 {
			t.Errorf("%s came behind %d of %d", topic, ahead, backlog)
		}
		s.expectOnce(topic, 1)
	}
}

func TestABrokerThatLosesPowerHasSavedWhatItWasSent(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.subscribe("--topic", "#")
	bridge.stop(syscall.SIGTERM)
	s.broker.send("gauges/4", 1, 100)
	saves := strings.Count(s.broker.printed.String(), "Saving")
	eventually(t, "an autosave", func() bool { return strings.Count(s.broker.printed.String(), "Saving") > saves+1 })
	s.broker.stop(syscall.SIGKILL)
	s.broker.again().await(" running")
	bridge.again()
	s.expectOnce("gauges/4", 100)
}

func TestAFailureToConnectNamesItsCause(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	secure := httptest.NewTLSServer(nil)
	defer secure.Close()
	older, err := net.Listen("tcp", newAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = older.Close() }()
	go func() {
		for connection, err := older.Accept(); err == nil; connection, err = older.Accept() {
			_, _ = connection.Read(make([]byte, 1024))
			_, _ = connection.Write([]byte{0x20, 2, 0, 1}) // MQTT 3.1.1's "unacceptable protocol version"
			_ = connection.Close()
		}
	}()
	for address, cause := range map[string]string{
		"mqtts://" + s.broker.address:                   "leave out mqtts://",
		"mqtts://" + secure.Listener.Addr().String():    "certificate is not trusted",
		secure.Listener.Addr().String():                 "use mqtts://",
		older.Addr().String():                           "does not speak MQTT 5",
		startBroker(t, "allow_anonymous false").address: "refused this user and password",
	} {
		bridge := s.bridge("mqtt", "--broker", address, "--topic", "#", "--session", address)
		if bridge.await(cause); strings.Contains(bridge.printed.String(), "MQTT 5") != strings.Contains(cause, "MQTT 5") {
			t.Errorf("%s: %s", address, &bridge.printed)
		}
	}
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	way := newLink(t, s.broker.address, 128_000/8)
	flags := []string{"--topic", "#", "--urgent-topic", "orders/#", "--broker", way.address}
	s.subscribe(flags...).stop(syscall.SIGTERM)
	photo := strings.Repeat("x", 700_000)
	s.broker.sendLines("photo", photo+"\n") // it comes ahead of the answer to the next subscription
	bridge := s.bridge("mqtt", flags...)
	if s.expectOnce("orders/all", 0); strings.Contains(s.stream.String(), photo) {
		t.Error("the order waited for the photo")
	}
	time.Sleep(30 * time.Second)
	if s.expectOnce("gauges/4", 0); strings.Contains(bridge.printed.String(), "retrying") {
		t.Errorf("the connection broke: %s", &bridge.printed)
	}
	eventually(t, "the photo", func() bool { return strings.Count(s.stream.String(), photo) == 1 })
}

func TestALongOutageCostsNoReadingEvenAtQoS0(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	bridge := s.subscribe("--topic", "#")
	back := s.without(1)
	const seconds = 45
	for second := range seconds {
		next := time.After(time.Second)
		s.broker.send("gauges/4", second*150+1, second*150+150)
		s.broker.send("unkept", second*500+1, second*500+500, "-q", "0")
		<-next
	}
	s.await(0, "the whole wait in the post's status", func(s tidecast.Status) bool { return s.PostWait > seconds-5 })
	back()
	s.expectOnce("gauges/4", seconds*150)
	s.expectOnce("unkept", seconds*500)
	if strings.Contains(bridge.printed.String(), "the broker at") {
		t.Errorf("the connection broke: %s", &bridge.printed)
	}
}

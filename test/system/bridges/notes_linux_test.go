package bridges

import (
	"bufio"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"tidecast"

	"tidecast/internal/testkit/longtest"
)

// strictWay leads to a broker, and hangs up on a client that sends a packet which it forbids.
func strictWay(t *testing.T, to string, forbids func(kind byte, body []byte) bool) (address string) {
	return newWay(t, to, func(near, far net.Conn) {
		for input := bufio.NewReader(near); ; {
			kind, _ := input.ReadByte() // the next read fails too
			size, err := binary.ReadUvarint(input)
			body := make([]byte, size)
			if _, failed := io.ReadFull(input, body); err != nil || failed != nil || forbids(kind, body) {
				return
			}
			_, _ = far.Write(append(binary.AppendUvarint([]byte{kind}, size), body...))
		}
	})
}

func TestAReadingWhoseBrokerWasNotToldOfItsOfferComesOnce(t *testing.T) {
	longtest.Only(t)
	begin(t)
	const publish, retained = 0x30, 1
	for name, c := range map[string]struct {
		setting string
		forbids func(kind byte, body []byte) bool
	}{
		"it retains nothing":     {"retain_available false", func(kind byte, _ []byte) bool { return kind&(0xf0|retained) == publish|retained }},
		"it takes small packets": {"max_packet_size 400", func(_ byte, body []byte) bool { return len(body)+3 > 400 }},
		"it names its clients":   {"use_username_as_clientid true", func(byte, []byte) bool { return false }},
		"it forbids $ topics":    {"", func(kind byte, body []byte) bool { return kind&0xf0 == publish && body[2] == '$' }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startMQTTSite(t)
			s.broker = startBroker(t, c.setting)
			flags := "--urgent-topic # --user post --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
				if c.forbids(kind, body) && c.setting != "" {
					t.Errorf("the broker had said that it would not take %.100q", body)
				}
				return c.forbids(kind, body)
			})
			first := s.with(flags + " --node " + withoutAnswers(t, s.post))
			s.broker.sendLines("rain", strings.Repeat("tip\n", 5), "-u", "gauge")
			s.awaitCount("tip", 5)
			first.stop(syscall.SIGKILL)
			s.with(flags + " --state " + t.TempDir())
			s.broker.sendLines("rain", "tip\nend\n", "-u", "gauge")
			if s.awaitCount("end", 1); strings.Count(s.stream.String(), "\n") != 7 {
				t.Errorf("7 readings came as:\n%s", s.stream)
			}
		})
	}
}

func TestNotesDoNotPileUpAtABrokerThatRetainsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.broker = startBroker(t, "retain_available false", "max_queued_messages 500")
	s.with("--topic #")
	for n := range 300 {
		s.expectOnce("g/1", n)
	}
	if strings.Contains(s.broker.printed.String(), "being dropped") {
		t.Error("the broker has dropped notes")
	}
}

func TestABridgeSaysWhatItsBrokerHasDropped(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.broker = startBroker(t, "max_queued_messages 1000", "persistence false") // as mosquitto comes
	bridge := s.with("--topic rain")
	bridge.stop(syscall.SIGTERM)
	s.broker.sendLines("rain", strings.Repeat("tip\n", 1500))
	bridge = bridge.again()
	bridge.await("has dropped 500 readings")
	s.awaitCount("tip", 1000)
	s.broker.restart()
	bridge.await("has dropped the earlier one")
}

func TestThePackagesSettingsKeepAllThatComesWhileTheBridgeIsStopped(t *testing.T) {
	begin(t)
	settings, err := os.ReadFile("../../../packaging/mosquitto.conf")
	if err != nil {
		t.Fatal(err)
	}
	s := startMQTTSite(t)
	s.broker = startBroker(t, "max_queued_messages 1000", "persistence false", string(settings))
	bridge := s.with("--topic rain")
	bridge.stop(syscall.SIGTERM)
	s.broker.sendLines("rain", strings.Repeat("tip\n", 1500))
	s.broker.restart()
	bridge = bridge.again()
	s.awaitCount("tip", 1500)
	if s.expectOnce("rain", 0); strings.Contains(bridge.printed.String(), "dropped") {
		t.Errorf("it said: %s", &bridge.printed)
	}
}

// The broker's answers are behind more than the bridge has room for, and these photos can have no mark.
func TestABacklogOfPhotosThatFillsTheBridgeIsPublished(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := mqttSite{row: startRow(t), broker: startBroker(t, "persistence false")}
	s.with("--topic #").stop(syscall.SIGTERM)
	s.broker.sendLines("camera", strings.Repeat(strings.Repeat("\xff", 1_000_000)+"\n", 160))
	s.bridge("mqtt", "--topic", "#", "--broker", s.broker.address)
	for count := range uint64(160) {
		s.await(0, "the next photo", func(s tidecast.Status) bool { return s.Delivered > count })
	}
}

func TestATakeoverAtABrokerThatAllowsNoNotesRepeatsNothing(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, list := startMQTTSite(t), filepath.Join(t.TempDir(), "list")
	if err := os.WriteFile(list, []byte("topic readwrite g/#\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	s.broker = startBroker(t, "acl_file "+list)
	first := s.with("--topic g/# --node " + withoutAnswers(t, s.post))
	first.await("keep no notes")
	s.broker.send("g/1", 1, 5)
	s.repeats("g/1", 5)
	first.stop(syscall.SIGKILL)
	s.with("--topic g/# --state " + t.TempDir())
	if s.broker.send("g/1", 6, 6); s.repeats("g/1", 6) > 0 {
		t.Error("they came twice")
	}
}

func TestABridgeThatRestartsWithItsBrokerSaysThatThisHasGoneBack(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.broker = startBroker(t, "autosave_interval 3600")
	s.subscribe("--topic", "g/#").stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 10)
	s.broker.restart() // which saves
	bridge := s.subscribe("--topic", "g/#")
	s.expectOnce("g/1", 10)
	bridge.stop(syscall.SIGTERM)
	if said := bridge.printed.String(); strings.Contains(said, "gone back") {
		t.Errorf("after a clean restart it said %s", said)
	}
	s.broker.stop(syscall.SIGKILL)
	s.broker.process = s.broker.again()
	s.broker.await(" running")
	bridge.again().await("gone back to an earlier save")
}

package bridges

import (
	"bytes"
	"regexp"
	"strings"
	"sync"
	"syscall"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// behindABacklog leaves reading 1 on g/gate at the end of one that takes 8 s to read.
func behindABacklog(t *testing.T, flags string, settings ...string) (mqttSite, string) {
	s := startMQTTSite(t)
	s.broker = startBroker(t, settings...)
	way := " --broker " + newLink(t, s.broker.address, 100_000).address
	s.with(flags + way).stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 800)
	s.broker.send("g/gate", 1, 1)
	return s, way
}

func TestATopicThatMovesKeepsItsOrderWhateverComesBetween(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for name, c := range map[string]struct {
		qos, setting string
		fault        func(mqttSite, *process)
	}{
		"at QoS 0":                 {"0", "", func(mqttSite, *process) {}},
		"the bridge stops":         {"1", "", func(_ mqttSite, b *process) { b.stop(syscall.SIGTERM); b.again() }},
		"the broker restarts":      {"1", "", func(s mqttSite, _ *process) { s.broker.restart() }},
		"the broker sends it late": {"1", "max_inflight_bytes 10000", func(_ mqttSite, b *process) { b.stop(syscall.SIGKILL); b.again() }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, way := behindABacklog(t, "--topic g/#", c.setting)
			bridge := s.bridge("mqtt", strings.Fields("--topic g/# --urgent-topic g/gate"+way)...)
			s.awaitCount(`"g/1"`, 600)
			s.broker.send("g/gate", 2, 2, "-q", c.qos)
			c.fault(s, bridge)
			s.expectOnce("g/1", 800)
			s.expectOnce("g/gate", 2)
		})
	}
}

// The first bridge has switched, and published nothing. So the second finds a reading in each queue, and the earlier behind a backlog.
func TestTheBarrierStandsForABridgeThatTakesOver(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, way := behindABacklog(t, "--topic g/#")
	back, flags := s.without(1), "--topic g/# --urgent-topic g/gate"+way
	first := s.with(flags)
	s.broker.send("g/gate", 2, 2)
	first.stop(syscall.SIGKILL)
	back()
	s.with(flags + " --state " + t.TempDir())
	s.expectOnce("g/gate", 2)
	s.expectOnce("g/1", 800)
}

func TestABridgeThatEndsInAChangeRepeatsNothingThatComesWhileItIsAway(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s, way := behindABacklog(t, "--session s --topic g/+", "log_type all")
	bridge := s.bridge("mqtt", strings.Fields("--session s --topic g/#"+way)...)
	s.broker.await(" s 1 g/#")
	bridge.stop(syscall.SIGKILL)
	s.broker.send("g/2", 1, 20)
	bridge.again().await("subscribed")
	s.expectOnce("g/2", 20)
}

func TestARemovedTopicIsDrainedAndThenNotKept(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic gauges --topic rain --topic cams").stop(syscall.SIGTERM)
	s.broker.send("cams", 1, 5)
	removed := s.with("--topic gauges")
	removed.await(`keeps no readings on \["cams" "rain"\]`)
	removed.stop(syscall.SIGTERM)
	s.broker.send("cams", 6, 10)
	s.broker.send("rain", 6, 10)
	s.with("--topic gauges --topic rain").await("resumed session")
	s.repeats("cams", 5)
	if s.expectOnce("rain", 0); len(s.readings("cams")) != 5 {
		t.Errorf("a removed topic gave %v", s.readings("cams"))
	}
}

func TestASharedTopicIsReplacedOnlyInTwoStarts(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	s.with("--topic z --topic $share/all/g/+").stop(syscall.SIGTERM)
	s.broker.send("g/1", 1, 5)
	s.bridge("mqtt", strings.Fields("--topic z --topic $share/all/g/# --broker "+s.broker.address)...).await("shared subscription.*is not made")
	removed := s.with("--topic z")
	s.repeats("g/1", 5)
	removed.stop(syscall.SIGTERM)
	s.with("--topic z --topic $share/all/g/#")
	s.expectOnce("g/1", 5)
}

func TestASharedTopicIsNotReplacedInOneStartThoughAnotherBridgeHasReadItsSession(t *testing.T) {
	longtest.Only(t)
	begin(t)
	s := startMQTTSite(t)
	first := s.with("--topic z --topic $share/all/g/+")
	first.stop(syscall.SIGTERM)
	s.with("--topic pumps/#")
	s.broker.send("g/1", 1, 5)
	s.bridge("mqtt", strings.Fields("--topic z --topic $share/all/g/# --broker "+s.broker.address)...).await("shared subscription.*is not made")
	first.again().await("resumed session")
	s.expectOnce("g/1", 5)
}

func TestASharedTopicThatWasTheOnlyOneIsReplacedAsTheRefusalSays(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, other := range []string{"y", "z", "other"} { // either session may go on, as their names fall
		s := startMQTTSite(t)
		s.with("--topic $share/all/g/+").stop(syscall.SIGTERM)
		s.with("--topic " + other).stop(syscall.SIGTERM)
		s.broker.send("g/1", 1, 5)
		s.broker.send(other, 1, 5)
		refused := s.bridge("mqtt", "--topic", "$share/all/g/#", "--topic", other, "--broker", s.broker.address)
		refused.await("shared subscription.*is not made.*in the next")
		without := regexp.MustCompile(`--session \w+`).FindString(refused.printed.String()) + " --topic " + other
		removed := s.with(without)
		s.repeats("g/1", 5)
		s.repeats(other, 5)
		removed.stop(syscall.SIGTERM)
		s.with(without + " --topic $share/all/g/#")
		s.broker.send("g/1/deep", 1, 5)
		s.expectOnce("g/1/deep", 5)
		s.expectOnce("g/1", 5)
		s.expectOnce(other, 5)
	}
}

func TestBridgesAreSplitAndMergedWithoutLosingWhatWaits(t *testing.T) {
	longtest.Only(t)
	begin(t)
	for _, folder := range []string{"", " --state " + t.TempDir()} {
		s := startMQTTSite(t)
		both := s.with("--topic a --topic b")
		second := s.bridge("mqtt", strings.Fields("--topic b --broker "+s.broker.address+folder)...)
		second.await("a topic in common")
		second.signal(syscall.SIGSTOP)
		both.stop(syscall.SIGTERM)
		s.broker.send("b", 1, 10)
		first := s.with("--topic a")
		s.repeats("b", 10)
		second.signal(syscall.SIGCONT)
		second.await("subscribed in a new")
		s.expectOnce("b", 10)
		first.stop(syscall.SIGTERM)
		second.stop(syscall.SIGTERM)
		s.broker.send("a", 1, 10)
		s.broker.send("b", 12, 20)
		s.with("--topic a --topic b")
		s.expectOnce("a", 10)
		s.expectOnce("b", 20)
	}
}

func TestAChangeThatTheBrokerRefusesLeavesTheTopicsAsTheyWere(t *testing.T) {
	begin(t)
	s := startMQTTSite(t)
	way := " --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool { return bytes.Contains(body, []byte("\x00\x06secret")) })
	first := s.with("--topic a --topic b" + way)
	first.stop(syscall.SIGTERM)
	refused := s.bridge("mqtt", strings.Fields("--topic a --topic secret"+way)...)
	refused.await("the broker")
	refused.stop(syscall.SIGKILL)
	s.broker.send("b", 1, 5)
	first.again().await("subscribed")
	s.expectOnce("b", 5)
}

func TestAReadingInTheMiddleOfASwitchComesOnce(t *testing.T) {
	longtest.Only(t)
	begin(t)
	const unsubscribe = 0xa2
	s, sent := startMQTTSite(t), make(chan struct{})
	release := sync.OnceFunc(func() { close(sent) })
	defer release()
	s.broker = startBroker(t, "log_type all")
	way := " --broker " + strictWay(t, s.broker.address, func(kind byte, body []byte) bool {
		if kind == unsubscribe && bytes.Contains(body, []byte("g/+")) && strings.Contains(s.broker.printed.String(), " 1 g/#") {
			<-sent
		}
		return false
	})
	s.with("--session s --topic g/+" + way).stop(syscall.SIGTERM)
	bridge := s.bridge("mqtt", strings.Fields("--session s --topic g/#"+way)...)
	s.broker.await(" s 1 g/#")
	s.broker.send("g/1", 1, 1)
	release()
	bridge.await("subscribed")
	if s.broker.send("g/1", 2, 2); s.repeats("g/1", 2) > 0 {
		t.Error("it came twice")
	}
}

package bridges

import (
	"bytes"
	"strings"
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

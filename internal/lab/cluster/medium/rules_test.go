package medium

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/base/radio"
	"tidecast/internal/host/udp"
	"tidecast/internal/lab/cluster/tether"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/meshtest"
	"tidecast/radiotest"
)

const plainLinks = "links: [[0, 1, 100], [0, 2, 100], [1, 2, 100]]"

func TestEmulatedRadioKeepsTheRules(t *testing.T) {
	t.Parallel()
	if checkRules(t, plainLinks, stationsPerLoop) {
		t.Error("plain links were taken for a group")
	}
}

func TestTheRulesHoldBetweenLoops(t *testing.T) {
	t.Parallel()
	checkRules(t, plainLinks, 1)
}

const oneCell = "links: [[0, 1, 1000]], cells: [{nodes: [0, 1, 2], pps: 1000, group: {hold: 20ms}}]"

func TestACellKeepsTheRulesOfGroupFramesToo(t *testing.T) {
	t.Parallel()
	if !checkRules(t, oneCell, 1) {
		t.Error("the cell was not taken for a group")
	}
}

func TestACellCannotSpanBoxes(t *testing.T) {
	if _, err := Open(Config{Scenario: threeNodes(t, oneCell), BoxOf: []int{0, 0, 1}}); err == nil || !strings.Contains(err.Error(), "nodes 0 and 2") {
		t.Errorf("got %v", err)
	}
}

func threeNodes(t *testing.T, site string) *scenario.Scenario {
	s, err := scenario.Parse([]byte("{duration: 1h, nodes: 3, radio: {connect_time: 50ms, max_links: 1, loss: 0.1}, " + site + "}"))
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// checkRules reports whether those of group frames were among them.
func checkRules(t *testing.T, site string, stationsEach int) bool {
	var spoke atomic.Bool
	m, err := open(Config{Scenario: threeNodes(t, site), BoxOf: []int{0, 0, 0}}, stationsEach)
	if err != nil {
		t.Fatal(err)
	}
	zero := time.Now()
	m.Start(func() time.Duration { return time.Since(zero) }, record.NewRecorder(record.Meta{Nodes: 3}))
	defer m.Close()
	var radios [3]tidecast.AttachRadio
	for node := range radios {
		radios[node] = func(loop tidecast.RadioLoop, slots int) (tidecast.Radio, error) {
			air, err := m.Attach(node)
			if err != nil {
				return nil, err
			}
			driver, err := udp.AttachModem("127.0.0.1:0", func(socket udp.Sender) udp.Modem { return tether.NewModem(socket, air) })(loop, slots)
			return switchedOff{driver, radio.SpeakerOf(driver), &spoke, func() { m.Detach(node) }}, err
		}
	}
	if err := radiotest.Check(meshtest.Context(t), radios[0], radios[1], radios[2]); err != nil {
		t.Error(err)
	}
	return spoke.Load()
}

// switchedOff tells the air that a radio has closed, as the cluster does when a node's process ends.
type switchedOff struct {
	tidecast.Radio
	tidecast.RadioSpeaker
	spoke  *atomic.Bool
	detach func()
}

func (s switchedOff) Speak(peer radio.Addr, frame []byte) {
	s.spoke.Store(true)
	s.RadioSpeaker.Speak(peer, frame)
}

func (s switchedOff) Close() error {
	s.detach()
	return s.Radio.Close()
}

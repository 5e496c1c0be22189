package medium

import (
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/host/udp"
	"tidecast/internal/lab/cluster/tether"
	"tidecast/internal/lab/record"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/meshtest"
	"tidecast/radiotest"
)

func TestEmulatedRadioKeepsTheRules(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse([]byte(`{duration: 1h, nodes: 3, radio: {connect_time: 50ms, max_links: 1, loss: 0.1},
		links: [[0, 1, 100], [0, 2, 100], [1, 2, 100]]}`))
	if err != nil {
		t.Fatal(err)
	}
	m, err := Open(Config{Scenario: s, BoxOf: []int{0, 0, 0}})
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
			radio, err := udp.AttachModem("127.0.0.1:0", func(socket udp.Sender) udp.Modem { return tether.NewModem(socket, air) })(loop, slots)
			return switchedOff{radio, func() { m.Detach(node) }}, err
		}
	}
	if err := radiotest.Check(meshtest.Context(t), radios[0], radios[1], radios[2]); err != nil {
		t.Error(err)
	}
}

// switchedOff tells the air that a radio has closed, as the cluster does when a node's process ends.
type switchedOff struct {
	tidecast.Radio
	detach func()
}

func (s switchedOff) Close() error {
	s.detach()
	return s.Radio.Close()
}

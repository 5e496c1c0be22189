package radiotest_test

import (
	"math/rand/v2"
	"net/netip"
	"strings"
	"testing"
	"time"

	"tidecast"
	"tidecast/internal/host/udp"
	"tidecast/internal/testkit/longtest"
	"tidecast/internal/testkit/meshtest"
	"tidecast/radiotest"
)

// spoilt is a radio with some methods replaced.
type spoilt struct {
	tidecast.Radio
	send func(peer tidecast.RadioAddr, frame []byte)
	drop func(peer tidecast.RadioAddr)
	node tidecast.RadioListener
}

func (s *spoilt) Send(peer tidecast.RadioAddr, frame []byte) { s.send(peer, frame) }
func (s *spoilt) Drop(peer tidecast.RadioAddr)               { s.drop(peer) }

func (s *spoilt) Wake(now time.Duration, node tidecast.RadioListener) {
	s.node = node
	s.Radio.Wake(now, node)
}

func checkUDP(t *testing.T, spareSlots int, spoil func(*spoilt)) error {
	return checkWrappedUDP(t, spareSlots, func(radio tidecast.Radio, _ tidecast.RadioLoop) tidecast.Radio {
		s := &spoilt{Radio: radio, send: radio.Send, drop: radio.Drop}
		spoil(s)
		return s
	})
}

// checkWrappedUDP checks three UDP radios on loopback, each of which lists those before it.
func checkWrappedUDP(t *testing.T, spareSlots int, wrap func(tidecast.Radio, tidecast.RadioLoop) tidecast.Radio) error {
	var peers []string
	attach := func(loop tidecast.RadioLoop, slots int) (tidecast.Radio, error) {
		network := udp.Network{Listen: "127.0.0.1:0", Peers: peers, SiteKey: []byte("site"), Random: rand.New(rand.NewPCG(uint64(len(peers)), 0))}
		radio, err := network.Attach(loop, slots+spareSlots)
		if err != nil {
			return nil, err
		}
		peers = append(peers, radio.(interface{ Addr() netip.AddrPort }).Addr().String())
		return wrap(radio, loop), nil
	}
	return radiotest.Check(meshtest.Context(t), attach, attach, attach)
}

func TestUDPRadioKeepsTheRules(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	if err := checkUDP(t, 0, func(*spoilt) {}); err != nil {
		t.Error(err)
	}
}

func TestBrokenRulesAreNamed(t *testing.T) {
	t.Parallel()
	for want, c := range map[string]struct {
		spareSlots int
		spoil      func(*spoilt)
	}{
		"slot": {1, func(*spoilt) {}},
		"cut short": {0, func(s *spoilt) {
			s.send = func(peer tidecast.RadioAddr, frame []byte) { s.Radio.Send(peer, frame[:min(len(frame), 1280)]) }
		}},
		"Unlinked from neither Wake": {0, func(s *spoilt) {
			s.drop = func(peer tidecast.RadioAddr) { s.node.Unlinked(0, peer) }
		}},
		"Receive before Linked, or after the link ended": {0, func(s *spoilt) { s.drop = func(tidecast.RadioAddr) {} }},
	} {
		t.Run(want, func(t *testing.T) {
			t.Parallel()
			if err := checkUDP(t, c.spareSlots, c.spoil); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("got %v", err)
			}
		})
	}
}

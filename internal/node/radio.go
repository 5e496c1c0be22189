package node

import (
	"math/rand/v2"
	"net/netip"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/host/udp"
)

// attachRadio starts the program's radio, or else the one for an ordinary network.
func (n *Node) attachRadio(config Config) (err error) {
	attach := config.Radio
	if attach == nil {
		attach = udp.Network{
			Listen: config.Listen, Peers: config.Peers, Discovery: !config.NoDiscovery,
			SiteKey: n.identity.SiteKey, Random: rand.New(freshRandom()),
		}.Attach
	}
	attached, err := attach(func(input func(time.Duration, radio.Listener)) {
		n.turn(func(now time.Duration) { input(now, n.core) })
	}, config.MaxLinks)
	if err == nil {
		n.radio = attached
		n.napper, _ = attached.(radio.Napper)
	}
	return err
}

func (n *Node) Addr() netip.AddrPort {
	if bound, ok := n.radio.(interface{ Addr() netip.AddrPort }); ok {
		return bound.Addr()
	}
	return netip.AddrPort{}
}

func (n *Node) radioReport(now time.Duration) radio.Report {
	if reporter, ok := n.radio.(radio.Reporter); ok {
		return reporter.Report(now)
	}
	return radio.Report{}
}

package tidecast

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"tidecast/internal/host/udp"
)

const (
	// lookTime is how often listed names and the machine's networks are looked up again.
	lookTime = 10 * time.Second
	// greetingRest lets broadcasts pile up, so that a crowded LAN does not wake the node for each.
	greetingRest = 20 * time.Millisecond
)

// joinNetwork makes the plain UDP radio, and keeps it told of whom to greet.
func (n *Node) joinNetwork(config Config) (udp.Modem, error) {
	listed := make([]netip.AddrPort, len(config.Peers))
	for i, peer := range config.Peers {
		var err error
		if listed[i], err = udp.Resolve(peer); err != nil {
			return nil, err
		}
	}
	targets := func() udp.Targets {
		if config.NoDiscovery {
			return udp.Targets{Listed: slices.Clone(listed)}
		}
		return udp.Targets{Listed: slices.Clone(listed), Broadcast: udp.Broadcasts(n.Addr().Addr())}
	}
	radio := udp.NewRadio(n.socket, n.identity.SiteKey, config.MaxLinks, rand.New(freshRandom()))
	radio.SetTargets(targets())

	if !config.NoDiscovery {
		lan, err := udp.ListenForBroadcasts()
		if err != nil {
			return nil, err
		}
		n.inputs = append(n.inputs, lan)
		n.workers.Go(func() {
			lan.Serve(func(arrivals []udp.Arrival) {
				n.receive(arrivals)
				time.Sleep(greetingRest / time.Duration(len(arrivals)))
			})
		})
	}
	n.workers.Go(func() {
		for sleep(n.life, lookTime) {
			for i, peer := range config.Peers {
				if address, err := udp.Resolve(peer); err == nil { // else the last address stands
					listed[i] = address
				}
			}
			found := targets()
			n.turn(func(time.Duration) { radio.SetTargets(found) })
		}
	})
	return radio, nil
}

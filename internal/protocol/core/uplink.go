package core

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/uplink"
)

// Uplink is where applications send reports.
func (n *Node) Uplink() *uplink.Uplink { return n.parties[uplinkParty].(*uplink.Uplink) }

func (n *Node) startUplink(config Config) {
	u := uplink.New(n.now, uplink.Config{
		Ledger: config.Ledger, Stream: n.ledger, Random: config.Random, UrgentDisk: config.UrgentDisk, WardDisk: config.WardDisk,
		Slope: n.Slope, HearsPost: func() bool { return n.Contact(n.now) == PostHeard && n.gauge.Pulse.Confirmed && !n.gauge.Pulse.Failing },
		Detoured: func(now time.Duration, note []byte) { n.RollCall().HeardDetour(now, note) },
		Outbox:   outbox{n, uplinkParty}, CarrierOutbox: outbox{n, carrierParty}, BoardOutbox: outbox{n, heardParty},
	})
	n.parties[uplinkParty], n.parties[carrierParty], n.parties[heardParty] = u, u.Carrier, u.Board
}

// wayToPost is a link's rate if it leads nearer to a post. Where none is heard, depths mean nothing, and pieces would wander.
func (n *Node) wayToPost(port control.Port) float64 {
	if n.Contact(n.now).isAdrift() {
		return 0
	}
	return watched{Node: n}.Uphill(port)
}

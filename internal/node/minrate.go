package node

import "time"

func (n *Node) SetMinRate(packetsPerSecond float64) error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().SetMinRate(now, packetsPerSecond, true) })
}

func (n *Node) ResetMinRate() error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().SetMinRate(now, 0, false) })
}

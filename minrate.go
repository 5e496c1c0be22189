package tidecast

import "time"

// SetMinRate changes Config.MinRate at a running post. That holds for every later post too, whatever its Config says, until ResetMinRate.
func (n *Node) SetMinRate(packetsPerSecond float64) error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().SetMinRate(now, packetsPerSecond, true) })
}

// ResetMinRate, at the post, has each post go by its own Config again.
func (n *Node) ResetMinRate() error {
	return n.decree(func(now time.Duration) error { return n.core.Ledger().SetMinRate(now, 0, false) })
}

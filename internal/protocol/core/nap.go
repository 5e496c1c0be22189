package core

import "slices"

// napGoodput is the most frames a second of a link on which a hop takes some milliseconds anyway.
const napGoodput = 2000

// MayNap reports that frames can wait a few milliseconds for this node at little cost. On a quick link that would be most
// of a round trip, on a shared channel it would look like a queue, and the post's receipts hold up every tablet.
func (n *Node) MayNap() bool {
	return !n.leads() && !slices.ContainsFunc(n.ports, func(p *port) bool {
		return p != nil && p.joined && (p.sent.Cable() || p.sent.Shared() || p.sent.Goodput() > napGoodput)
	})
}

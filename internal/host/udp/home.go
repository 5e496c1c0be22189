package udp

import (
	"net/netip"
	"slices"
)

// home keeps a socket that is bound to one address on that address and its card. Binding alone does neither: a route that
// names a card leaves from the card's first address, and one that names none leaves by whichever the routing table prefers.
type home struct {
	address netip.Addr     // invalid if the socket is bound to none
	card    int            // that has it, or 0 if none that leads anywhere does
	near    []netip.Prefix // what the machine reaches with no gateway
	// asides, for a socket that is bound to none, are the addresses that can be used only by naming their cards.
	asides []aside
}

type aside struct {
	address netip.Addr
	card    int
}

func homeAmong(cards []card, bound netip.Addr) (h home) {
	if bound.IsUnspecified() {
		for _, c := range cards {
			for _, own := range c.unrouted {
				h.asides = append(h.asides, aside{own.Addr(), c.index})
			}
		}
		return h
	}
	h.address = bound
	for _, c := range cards {
		for _, own := range c.addresses {
			if !slices.Contains(c.unrouted, own) {
				h.near = append(h.near, own)
			}
		}
		if c.farEnd.IsValid() {
			h.near = append(h.near, netip.PrefixFrom(c.farEnd, c.farEnd.BitLen()))
		}
		has := func(own netip.Prefix) bool { return own.Addr() == bound }
		if slices.ContainsFunc(c.addresses, has) && !slices.ContainsFunc(c.addresses, func(own netip.Prefix) bool { return own.Addr().IsLoopback() }) {
			h.card = c.index
		}
	}
	return h
}

// steer fills in what a route leaves to the system.
func (h *home) steer(route Route) Route {
	for _, a := range h.asides {
		if route.Card == 0 && route.Source == a.address && route.To.Addr() != a.address {
			route.Card = a.card
		}
	}
	if route.Card == 0 && h.card != 0 && !slices.ContainsFunc(h.near, func(p netip.Prefix) bool { return p.Contains(route.To.Addr()) }) {
		route.Card = h.card
	}
	if route.Card != 0 && !route.Source.IsValid() {
		route.Source = h.address
	}
	return route
}

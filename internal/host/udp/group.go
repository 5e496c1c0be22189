package udp

import (
	"encoding/binary"
	"net/netip"
	"slices"
	"time"

	"tidecast/internal/base/radio"
)

// group is a way to send one datagram to every node on a card's own wire. It is one that greetings take,
// so group frames need no other port, and go nowhere that a node has been kept from.
type group struct {
	Route
	subnet netip.Prefix // in IPv4
}

// groups leaves out loopback and tunnels, where a broadcast saves nothing.
func (c card) groups(local netip.Addr) (all []group) {
	if c.tunnel || slices.ContainsFunc(c.addresses, func(own netip.Prefix) bool { return own.Addr().IsLoopback() }) {
		return nil
	}
	for _, b := range c.broadcasts(local) {
		g := group{Route: b.Route}
		if i := slices.IndexFunc(c.addresses, func(own netip.Prefix) bool { return own.Addr() == b.Source }); i >= 0 {
			g.subnet = c.addresses[i]
		}
		all = append(all, g)
	}
	return all
}

// groupBy finds the group that has the far end of a path, or nil. It prefers that end's own subnet, since it may filter out others.
func (l *lan) groupBy(p *path) (found *group) {
	for i := range l.groups {
		switch g, to := &l.groups[i], p.To.Addr(); {
		case (p.Card == 0 || p.Card == g.Card) && g.subnet.Contains(to):
			return g
		case found == nil && p.Card == g.Card && to.Is4() == g.To.Addr().Is4():
			found = g
		}
	}
	return found
}

// groupWith goes by the path of the peer's link, and otherwise by its oldest path that has a group.
func (l *lan) groupWith(p *peer) *group {
	if p.link != nil && p.link.state == open {
		return l.groupBy(p.link.path)
	}
	for _, path := range p.paths {
		if g := l.groupBy(path); g != nil {
			return g
		}
	}
	return nil
}

// GroupOf implements radio.Speaker. A group's number is its card's.
func (r *Radio) GroupOf(name radio.Addr) int {
	if p := r.peers[name]; p != nil {
		if g := r.lan.groupWith(p); g != nil {
			return g.Card
		}
	}
	return 0
}

// Speak implements radio.Speaker. A frame is never cut into pieces, so a card that is too narrow for it loses it.
func (r *Radio) Speak(name radio.Addr, frame []byte) {
	l := r.linkTo(name)
	if l == nil || l.state != open {
		return
	}
	if g := r.lan.groupBy(l.path); g != nil {
		header := binary.BigEndian.AppendUint64(append(r.codec.out[:0], byte(kindGroup)), uint64(r.self))
		r.socket.SendOn(g.Route, r.codec.end(header, frame))
		r.socket.Flush() // a train would pass a shaper as one
	}
}

// speakerOf names the sender of a group frame.
func speakerOf(datagram []byte) (_ radio.Addr, isGroupFrame bool) {
	if len(datagram) <= groupHeader || len(datagram) > groupHeader+radio.MaxFrame || kind(datagram[0]) != kindGroup {
		return 0, false
	}
	return radio.Addr(binary.BigEndian.Uint64(datagram[1:])), true
}

// hearShared takes a datagram from the discovery port, and reports whether the next must not be kept waiting.
// A group frame has no tag, but only radios of this site are among the peers.
func (r *Radio) hearShared(now time.Duration, a *Arrival, node radio.Listener) (pressing bool) {
	from, isGroupFrame := speakerOf(a.Datagram)
	if !isGroupFrame {
		r.hearBroadcast(now, a, node)
		return false
	}
	p := r.peers[from]
	if listener, listens := node.(radio.Overhearer); listens && p != nil && r.lan.covers(a) {
		listener.Overhear(now, from, a.Datagram[groupHeader:])
	}
	// A neighbour's frames are timed. Others may pile up, where the socket reads many at once.
	return p != nil && p.link != nil || !choosesCards
}

// feedShared hands what comes to the discovery port to the node's loop, until that socket is closed.
func (d *driver) feedShared() {
	d.discovery.Serve(func(arrivals []Arrival) {
		rest := greetingRest / time.Duration(len(arrivals))
		d.loop(func(now time.Duration, node radio.Listener) {
			for i := range arrivals {
				if d.hearShared(now, &arrivals[i], node) {
					rest = 0
				}
			}
		})
		time.Sleep(rest)
	})
}

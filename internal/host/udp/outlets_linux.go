//go:build !portable

package udp

import (
	"cmp"
	"errors"
	"maps"
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/cards"
)

// outlets gives each card a socket to send from. What waits in a card's queue is charged to the socket that sent it, so with only
// one, a card that has stopped would leave no room for the others. They share the port of the node's own socket, which alone receives.
type outlets struct {
	byCard map[int]*outlet
	cardOf map[netip.Addr]int // by each of the machine's addresses; nil if all is sent from the socket itself
	routed map[ends]int       // the card that the routing table has for each
}

// ends is all that the routing table is told of a datagram.
type ends struct{ from, to netip.Addr }

const (
	// mostOutlets keeps a machine with many cards within the open files that the HTTP API leaves for the mesh and the log.
	mostOutlets = 24
	// greetingCharge is more than greetings alone put on a card in a round.
	greetingCharge = 16 << 10
)

type outlet struct {
	fd      int // or -1 if it could not be opened
	trouble error
	// charges bounds what the datagrams of each of the last rounds can have taken of its buffer.
	charges [stuckRounds + 1]int
}

// follow takes in a new survey of the cards.
func (s *Socket) follow(found *lan) {
	s.Flush()
	moved := s.home.card != found.home.card
	s.home, s.cardOf, s.routed = found.home, found.own, map[ends]int{}
	maps.DeleteFunc(s.byCard, func(card int, o *outlet) bool {
		gone := found.names[card] == "" || moved || o.fd < 0
		if gone && o.fd >= 0 {
			_ = unix.Close(o.fd) // what it holds is lost, as datagrams may be
		}
		return gone
	})
}

func (s *Socket) closeOutlets() { s.follow(&lan{}) }

// outletFor returns nil where the socket itself must do, and an error where that might send by the wrong card.
func (s *Socket) outletFor(route Route) (*outlet, error) {
	card := route.Card
	if card == 0 && s.cardOf != nil {
		card = s.routedCard(route)
	}
	if card == 0 || s.cardOf == nil {
		return nil, nil
	}
	// In IPv6 a card that is named beside a source address is only a hint.
	strict := card == s.home.card && s.home.address.Is6() && !s.home.address.IsLinkLocalUnicast()
	o := s.byCard[card]
	if o == nil {
		if o = (&outlet{fd: -1}); strict || len(s.byCard) < mostOutlets || s.closeIdleOutlet() {
			o.fd, o.trouble = s.openOutlet(card, strict)
			s.byCard[card] = o
		}
	}
	switch {
	case o.fd >= 0:
		return o, nil
	case strict && s.routedCard(route) != card:
		return nil, o.trouble
	}
	return nil, nil
}

// closeIdleOutlet closes one that has carried only greetings, and has sent them all.
func (s *Socket) closeIdleOutlet() (closed bool) {
	for card, o := range s.byCard {
		isQueued := slices.ContainsFunc(s.departures[:s.queued], func(d departure) bool { return d.outlet == o })
		if o.fd >= 0 && !isQueued && o.charges[0]+o.charges[1] < greetingCharge && o.held() == 0 {
			_ = unix.Close(o.fd) // it holds nothing
			delete(s.byCard, card)
			return true
		}
	}
	return false
}

func (s *Socket) routedCard(route Route) int {
	key := ends{cmp.Or(route.Source, s.home.address), route.To.Addr()}
	card, known := s.routed[key]
	if !known {
		if card = cards.Route(key.from, key.to); card == 0 { // Android may not say
			card = s.cardOf[cards.SourceFor(key.to)]
		}
		if len(s.routed) < maxPeers {
			s.routed[key] = card
		}
	}
	return card
}

// firstSocket has the system give all that comes to a shared port to the socket that had it first.
var firstSocket = unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}

func (s *Socket) openOutlet(card int, strict bool) (fd int, err error) {
	family, local := unix.AF_INET, unix.Sockaddr(nil)
	if s.ipv6 {
		family = unix.AF_INET6
	}
	var onlyIPv6 int
	if err := s.control(func(own int) (err error) {
		onlyIPv6, _ = unix.GetsockoptInt(own, unix.SOL_IPV6, unix.IPV6_V6ONLY) // an IPv4 socket has none
		local, err = unix.Getsockname(own)
		return errors.Join(err, unix.SetsockoptInt(own, unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
	}); err != nil {
		return -1, err
	}
	if fd, err = unix.Socket(family, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
		return -1, os.NewSyscallError("socket", err)
	}
	set := func(level, option, value int) {
		if err == nil {
			err = unix.SetsockoptInt(fd, level, option, value)
		}
	}
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_SNDBUF, socketBuffer) // the default works too
	set(unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
	set(unix.SOL_SOCKET, unix.SO_BROADCAST, 1)
	if forbidFragments(set, s.ipv6); s.ipv6 {
		set(unix.SOL_IPV6, unix.IPV6_V6ONLY, onlyIPv6)
	}
	if strict {
		set(unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, card)
	}
	if err == nil {
		err = unix.Bind(fd, local)
	}
	if err == nil && strict { // one that is bound to a card would be given all that comes by it
		err = unix.Connect(fd, local)
	} else if err == nil {
		err = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_REUSEPORT_CBPF, &firstSocket)
	}
	if err != nil {
		return -1, errors.Join(err, unix.Close(fd))
	}
	return fd, nil
}

// charge notes a datagram of that size. The system's own records of it are rounded up to a power of two.
func (o *outlet) charge(size int) {
	if o != nil {
		o.charges[0] += 2*size + 1024
	}
}

func (o *outlet) held() int {
	bytes, _ := unix.IoctlGetInt(o.fd, unix.SIOCOUTQ) // one that is not open holds nothing
	return bytes
}

func (s *Socket) endRound() {
	// What kept one from opening may pass, as an IPv6 address's check for duplicates does.
	maps.DeleteFunc(s.byCard, func(_ int, o *outlet) bool { return o.fd < 0 })
	for _, o := range s.byCard {
		copy(o.charges[1:], o.charges[:])
		o.charges[0] = 0
	}
	forgotten := 0
	maps.DeleteFunc(s.routed, func(ends, int) bool { forgotten++; return forgotten <= mostSilentCalls }) // routes change
}

// stuckCards are those that hold more than they were given in stuckRounds.
func (s *Socket) stuckCards() (stuck []int) {
	for card, o := range s.byCard {
		held := o.held()
		for _, charge := range o.charges {
			held -= charge
		}
		if held > 0 {
			stuck = append(stuck, card)
		}
	}
	slices.Sort(stuck)
	return stuck
}

//go:build !portable

package udp

import (
	"net/netip"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/cards"
)

// choosesCards is whether a socket can send by a card of its choice.
const choosesCards = true

func listCards() (all []card, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }() // nothing was sent
	if all, err = runningCards(); err != nil {
		return nil, err
	}
	for i, c := range all {
		if first := slices.IndexFunc(c.addresses, func(own netip.Prefix) bool { return own.Addr().Is4() }); first >= 0 {
			all[i].farEnd = farEnd(fd, c.name, c.addresses[first].Addr())
		}
		for _, own := range c.addresses {
			if !c.tunnel && isUnrouted(own) { // mobile data looks like a tunnel, and is left alone while the system avoids it
				all[i].unrouted = append(all[i].unrouted, own)
			}
		}
	}
	return all, nil
}

// farEnd is the peer that was configured with an address, which the standard library leaves out. It may be zero.
func farEnd(fd int, name string, own netip.Addr) netip.Addr {
	request, err := unix.NewIfreq(name)
	if err != nil || request.SetInet4Addr(own.AsSlice()) != nil || unix.IoctlIfreq(fd, unix.SIOCGIFDSTADDR, request) != nil {
		return netip.Addr{}
	}
	if far, err := request.Inet4Addr(); err == nil && netip.AddrFrom4([4]byte(far)) != own {
		return netip.AddrFrom4([4]byte(far))
	}
	return netip.Addr{}
}

// isUnrouted asks the routing table for a neighbour of an IPv4 address.
func isUnrouted(own netip.Prefix) bool {
	if !own.Addr().Is4() || own.IsSingleIP() || own.Addr().IsLoopback() {
		return false
	}
	neighbour := own.Addr().As4()
	neighbour[3] ^= 1
	return !own.Contains(cards.SourceFor(netip.AddrFrom4(neighbour)))
}

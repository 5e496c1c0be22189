//go:build !linux || portable

package udp

import (
	"encoding/binary"
	"net/netip"
)

func listCards() ([]card, error) { return cardsByLibrary() }

// broadcastRoute names the subnet's own broadcast address, since this socket cannot choose a card.
func broadcastRoute(_ int, own netip.Prefix) Route {
	ip := own.Addr().As4()
	binary.BigEndian.PutUint32(ip[:], binary.BigEndian.Uint32(ip[:])|^uint32(0)>>own.Bits())
	return Route{To: netip.AddrPortFrom(netip.AddrFrom4(ip), DiscoveryPort)}
}

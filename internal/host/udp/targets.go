package udp

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	// DefaultPort is where a node listens, and where a peer listed without a port is sought.
	DefaultPort = 7379
	// DiscoveryPort is where greetings are broadcast. All nodes on a machine share it.
	DiscoveryPort = 7378
)

// Targets are the addresses that a Radio greets.
type Targets struct {
	Listed, Broadcast []netip.AddrPort
}

// Resolve looks up a listed peer, given as host or host:port.
func Resolve(peer string) (netip.AddrPort, error) {
	if _, _, err := net.SplitHostPort(peer); err != nil {
		peer = net.JoinHostPort(peer, strconv.Itoa(DefaultPort))
	}
	found, err := net.ResolveUDPAddr("udp", peer)
	if err != nil {
		return netip.AddrPort{}, fmt.Errorf("peer %s: %w", peer, err)
	}
	address := unmap(found.AddrPort())
	if !address.IsValid() || address.Port() == 0 {
		return netip.AddrPort{}, fmt.Errorf("peer %s: want a host and a port", peer)
	}
	if card, err := net.InterfaceByName(found.Zone); err == nil {
		address = netip.AddrPortFrom(address.Addr().WithZone(strconv.Itoa(card.Index)), address.Port())
	}
	return address, nil
}

func unmap(address netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(address.Addr().Unmap(), address.Port())
}

// Broadcasts lists the broadcast address of each IPv4 network that a socket bound to local is on.
func Broadcasts(local netip.Addr) []netip.AddrPort {
	networks, err := net.InterfaceAddrs()
	if err != nil { // Android hides its interfaces
		return []netip.AddrPort{netip.AddrPortFrom(netip.AddrFrom4([4]byte{255, 255, 255, 255}), DiscoveryPort)}
	}
	var all []netip.AddrPort
	for _, network := range networks {
		prefix, err := netip.ParsePrefix(network.String())
		if err != nil || !prefix.Addr().Is4() || prefix.Bits() > 30 || !local.IsUnspecified() && local != prefix.Addr() {
			continue
		}
		ip := prefix.Addr().As4()
		binary.BigEndian.PutUint32(ip[:], binary.BigEndian.Uint32(ip[:])|^uint32(0)>>prefix.Bits())
		all = append(all, netip.AddrPortFrom(netip.AddrFrom4(ip), DiscoveryPort))
	}
	return all
}

// ListenForBroadcasts opens the shared socket on which greetings from the LAN arrive.
func ListenForBroadcasts() (*Socket, error) {
	shared := net.ListenConfig{Control: func(_, _ string, conn syscall.RawConn) error {
		var err error
		if controlErr := conn.Control(func(fd uintptr) {
			err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			if err == nil {
				err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEADDR, 1)
			}
		}); controlErr != nil {
			return controlErr
		}
		return err
	}}
	conn, err := shared.ListenPacket(context.Background(), "udp4", ":"+strconv.Itoa(DiscoveryPort))
	if err != nil {
		return nil, fmt.Errorf("finding peers on the LAN: %w", err)
	}
	return newSocket(conn.(*net.UDPConn))
}

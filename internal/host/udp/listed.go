package udp

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"

	"tidecast/internal/base/cards"
	"tidecast/internal/base/hostname"
)

const (
	// DefaultPort is where a node listens, and where a peer listed without a port is sought.
	DefaultPort = 7379
	// lookupTime is how often a name is looked up again, and retryTime the same until it first resolves.
	lookupTime, retryTime = 10 * time.Second, 2 * time.Second
)

// listing is a peer as the user gave it.
type listing struct {
	host      string
	port      uint16
	addresses []netip.AddrPort // the last that it had
	trouble   error            // why it has had none yet
}

// parseListing takes host or host:port. It refuses only what no lookup could mend.
func parseListing(peer string) (*listing, error) {
	host, port, err := net.SplitHostPort(strings.TrimSpace(peer))
	if err != nil {
		host, port = strings.Trim(peer, " []"), strconv.Itoa(DefaultPort)
	}
	number, err := strconv.ParseUint(port, 10, 16)
	_, notAddress := netip.ParseAddr(host)
	if err != nil || number == 0 || host == "" || notAddress != nil && strings.ContainsAny(host, ":/ ") {
		return nil, fmt.Errorf("peer %s: want a host, or a host and a port from 1 to 65535, as in 10.0.0.1:%d", peer, DefaultPort)
	}
	return &listing{host: host, port: uint16(number)}, nil
}

// CheckPeer says why a node would refuse to list a peer. It looks nothing up.
func CheckPeer(peer string) error {
	_, err := parseListing(peer)
	return err
}

// isFixed reports whether the listing is an address that needs no lookup.
func (l *listing) isFixed() bool {
	address, err := netip.ParseAddr(l.host)
	return err == nil && address.Zone() == ""
}

// lookUp finds all the host's addresses, since any of them may be the one that works.
func (l *listing) lookUp(ctx context.Context, way hostname.Way) ([]netip.AddrPort, error) {
	found, err := way.Lookup(ctx, l.host)
	if err != nil {
		return nil, l.failed(err)
	}
	_, givenZone, _ := strings.Cut(l.host, "%")
	var addresses []netip.AddrPort
	for _, address := range found {
		zone := cmp.Or(address.Zone(), givenZone)
		if _, err := strconv.Atoi(zone); err != nil && zone != "" {
			index, err := cards.Index(zone)
			if err != nil {
				return nil, fmt.Errorf("peer %s: %w", l.host, err)
			}
			zone = strconv.Itoa(index)
		}
		addresses = append(addresses, netip.AddrPortFrom(address.Unmap().WithZone(zone), l.port))
	}
	slices.SortFunc(addresses, netip.AddrPort.Compare)
	return addresses, nil
}

// failed leaves out a resolver's own words. They have a new port each time, which would make one trouble look like many.
func (l *listing) failed(lookup error) error {
	if failed, ok := errors.AsType[*net.DNSError](lookup); ok && !failed.IsNotFound {
		return fmt.Errorf("peer %s: lookup failed: no name server has given an answer", l.host)
	}
	return fmt.Errorf("peer %s: %w", l.host, lookup)
}

// Resolve looks up one address of a peer, given as host or host:port.
func Resolve(peer string) (netip.AddrPort, error) {
	l, err := parseListing(peer)
	if err != nil {
		return netip.AddrPort{}, err
	}
	addresses, err := l.lookUp(context.Background(), hostname.Way{})
	if err != nil {
		return netip.AddrPort{}, err
	}
	return addresses[0], nil
}

//go:build !portable

package udp

import (
	"net/netip"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// choosesCards is whether a socket can send by a card of its choice.
const choosesCards = true

// listCards falls back on the calls that Android still allows. They show only IPv4.
func listCards() (cards []card, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socket", err)
	}
	defer func() { _ = unix.Close(fd) }() // nothing was sent
	if cards, err = cardsByLibrary(); err != nil {
		if cards = cardsByIoctl(fd); len(cards) == 0 {
			return nil, err
		}
	}
	for i, c := range cards {
		if first := slices.IndexFunc(c.addresses, func(own netip.Prefix) bool { return own.Addr().Is4() }); first >= 0 {
			cards[i].farEnd = farEnd(fd, c.name, c.addresses[first].Addr())
		}
	}
	return cards, nil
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

// ifreq is the kernel's, as SIOCGIFCONF fills it in.
type ifreq struct {
	name    [unix.IFNAMSIZ]byte
	address unix.RawSockaddrInet4
	_       [unsafe.Sizeof(unix.Ifreq{}) - unix.IFNAMSIZ - unix.SizeofSockaddrInet4]byte
}

// cardsByIoctl gives a card once for each of its addresses.
func cardsByIoctl(fd int) (cards []card) {
	var entries [256]ifreq
	list := struct {
		bytes   int32
		entries *ifreq
	}{int32(unsafe.Sizeof(entries)), &entries[0]}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCGIFCONF, uintptr(unsafe.Pointer(&list))); errno != 0 {
		return nil
	}
	for _, entry := range entries[:uintptr(list.bytes)/unsafe.Sizeof(ifreq{})] {
		request, err := unix.NewIfreq(unix.ByteSliceToString(entry.name[:]))
		if err != nil || unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, request) != nil || request.Uint16()&unix.IFF_RUNNING == 0 {
			continue
		}
		if unix.IoctlIfreq(fd, unix.SIOCGIFINDEX, request) == nil {
			own := netip.PrefixFrom(netip.AddrFrom4(entry.address.Addr), 32)
			cards = append(cards, card{index: int(request.Uint32()), name: request.Name(), addresses: []netip.Prefix{own}})
		}
	}
	return cards
}

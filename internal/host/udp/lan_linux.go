//go:build !portable

package udp

import (
	"errors"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// broadcastRoute leaves by the card itself, so it needs no route, and no agreement on subnets or masks.
func broadcastRoute(card int, own netip.Prefix) Route {
	return Route{To: everyIPv4, Source: own.Addr(), Card: card}
}

// listCards falls back on the calls that Android still allows. They show only IPv4.
func listCards() ([]card, error) {
	cards, err := cardsByLibrary()
	if err == nil {
		return cards, nil
	}
	if cards, ioctlErr := cardsByIoctl(); ioctlErr == nil {
		return cards, nil
	}
	return nil, err
}

// ifreq is the kernel's, as SIOCGIFCONF fills it in.
type ifreq struct {
	name    [unix.IFNAMSIZ]byte
	address unix.RawSockaddrInet4
	_       [unsafe.Sizeof(unix.Ifreq{}) - unix.IFNAMSIZ - unix.SizeofSockaddrInet4]byte
}

// cardsByIoctl gives a card once for each of its addresses.
func cardsByIoctl() (cards []card, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, unix.Close(fd)) }()
	var entries [256]ifreq
	list := struct {
		bytes   int32
		entries *ifreq
	}{int32(unsafe.Sizeof(entries)), &entries[0]}
	if _, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), unix.SIOCGIFCONF, uintptr(unsafe.Pointer(&list))); errno != 0 {
		return nil, os.NewSyscallError("SIOCGIFCONF", errno)
	}
	for _, entry := range entries[:uintptr(list.bytes)/unsafe.Sizeof(ifreq{})] {
		request, err := unix.NewIfreq(unix.ByteSliceToString(entry.name[:]))
		if err != nil || unix.IoctlIfreq(fd, unix.SIOCGIFFLAGS, request) != nil || request.Uint16()&unix.IFF_RUNNING == 0 {
			continue
		}
		if unix.IoctlIfreq(fd, unix.SIOCGIFINDEX, request) == nil {
			own := netip.PrefixFrom(netip.AddrFrom4(entry.address.Addr), 32)
			cards = append(cards, card{int(request.Uint32()), request.Name(), []netip.Prefix{own}})
		}
	}
	return cards, nil
}

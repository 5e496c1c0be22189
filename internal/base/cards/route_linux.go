package cards

import (
	"encoding/binary"
	"math/bits"
	"net/netip"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// Route asks the routing table and its rules which card a datagram leaves by. from may be zero. It returns 0 if
// there is no route, or if the system will not say.
func Route(from, to netip.Addr) (card int) {
	if card, err := strconv.Atoi(to.Zone()); err == nil {
		return card
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_RAW|unix.SOCK_CLOEXEC, unix.NETLINK_ROUTE)
	if err != nil {
		return 0
	}
	defer func() { _ = unix.Close(fd) }() // it holds nothing
	if err := unix.Sendto(fd, routeQuestion(from, to), 0, &unix.SockaddrNetlink{Family: unix.AF_NETLINK}); err != nil {
		return 0
	}
	answer := make([]byte, 4096)
	size, _, _ := unix.Recvfrom(fd, answer, unix.MSG_DONTWAIT) // the kernel has answered during the send
	messages, _ := syscall.ParseNetlinkMessage(answer[:max(size, 0)])
	for _, m := range messages {
		attributes, _ := syscall.ParseNetlinkRouteAttr(&m) // an error's message has none
		for _, a := range attributes {
			if a.Attr.Type == unix.RTA_OIF {
				return int(binary.NativeEndian.Uint32(a.Value))
			}
		}
	}
	return 0
}

func routeQuestion(from, to netip.Addr) []byte {
	question := make([]byte, unix.SizeofNlMsghdr+unix.SizeofRtMsg)
	const familyAt, toLengthAt, fromLengthAt = unix.SizeofNlMsghdr, unix.SizeofNlMsghdr + 1, unix.SizeofNlMsghdr + 2
	add := func(kind uint16, lengthAt int, address netip.Addr) {
		question[lengthAt] = byte(address.BitLen())
		question = binary.NativeEndian.AppendUint16(question, uint16(unix.SizeofRtAttr+address.BitLen()/8))
		question = append(binary.NativeEndian.AppendUint16(question, kind), address.AsSlice()...)
	}
	if question[familyAt] = unix.AF_INET6; to.Is4() {
		question[familyAt] = unix.AF_INET
	}
	if add(unix.RTA_DST, toLengthAt, to); from.BitLen() == to.BitLen() {
		add(unix.RTA_SRC, fromLengthAt, from)
	}
	binary.NativeEndian.PutUint32(question, uint32(len(question)))
	binary.NativeEndian.PutUint16(question[4:], unix.RTM_GETROUTE)
	binary.NativeEndian.PutUint16(question[6:], unix.NLM_F_REQUEST)
	return question
}

// Confine has a socket send only by that card. The second way is for IPv4 datagrams before Linux 5.7, which refuses the first.
func Confine(socket syscall.RawConn, card int) error {
	return socket.Control(func(fd uintptr) {
		if unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BINDTOIFINDEX, card) != nil {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_IP, unix.IP_UNICAST_IF, int(bits.ReverseBytes32(uint32(card))))
		}
	})
}

package rebind

import (
	"net/netip"
	"syscall"
)

// AllowAbsent is a net.ListenConfig's Control. It lets a program start out of range of the network that gives it its address.
func AllowAbsent(_, address string, conn syscall.RawConn) error {
	if bound, err := netip.ParseAddrPort(address); err != nil || bound.Addr().IsUnspecified() {
		return nil // in IPv6 it would also let datagrams leave from an address that has gone
	}
	return conn.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_IP, syscall.IP_FREEBIND, 1) // without it, binding says what is wrong
	})
}

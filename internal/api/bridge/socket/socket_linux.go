package socket

import (
	"cmp"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// BindGroup binds the group's own address. The net package would bind every address, and let anybody send to the port.
func BindGroup(group *net.UDPAddr) (*net.UDPConn, error) {
	if group.IP.To4() == nil {
		return nil, errors.New("a multicast group must be IPv4, as ATAK's are")
	}
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(fd), group.String())
	defer func() { _ = file.Close() }() // the connection has a copy
	if err := cmp.Or(
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1), // a TAK client on this machine has the port too
		unix.Bind(fd, &unix.SockaddrInet4{Port: group.Port, Addr: [4]byte(group.IP.To4())}),
	); err != nil {
		return nil, err
	}
	socket, err := net.FilePacketConn(file)
	if err != nil {
		return nil, err
	}
	return socket.(*net.UDPConn), nil
}

// JoinGroup has the machine take a group's datagrams on one interface, until the membership is closed.
func JoinGroup(group net.IP, network int) (membership io.Closer, err error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	socket := os.NewFile(uintptr(fd), group.String())
	if err := unix.SetsockoptIPMreqn(fd, unix.IPPROTO_IP, unix.IP_ADD_MEMBERSHIP, &unix.IPMreqn{Multiaddr: [4]byte(group.To4()), Ifindex: int32(network)}); err != nil {
		return nil, errors.Join(err, socket.Close())
	}
	return socket, nil
}

// EnlargeBuffer gets as much of size as the system allows this user.
func EnlargeBuffer(socket *net.UDPConn, size int) {
	if control(socket, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, size) }) != nil {
		_ = socket.SetReadBuffer(size)
	}
}

// DroppedDatagrams counts those for which the socket's buffer had no room.
func DroppedDatagrams(socket *net.UDPConn) uint32 { return memoryOf(socket)[unix.SK_MEMINFO_DROPS] }

// UnreadDatagramBytes also counts the system's own bytes for each.
func UnreadDatagramBytes(socket *net.UDPConn) int {
	if UnreadBytes(socket) == 0 { // the count below may lag
		return 0
	}
	return int(memoryOf(socket)[unix.SK_MEMINFO_RMEM_ALLOC])
}

func memoryOf(socket syscall.Conn) (counters [unix.SK_MEMINFO_VARS]uint32) {
	size := uint32(unsafe.Sizeof(counters))
	_ = control(socket, func(fd int) error { // a kernel from before 2017 cannot tell
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&counters)), uintptr(unsafe.Pointer(&size)), 0)
		return errno
	})
	return counters
}

func UnreadBytes(socket syscall.Conn) (count int) {
	_ = control(socket, func(fd int) (err error) { // a socket that cannot tell has nothing to give
		count, err = unix.IoctlGetInt(fd, unix.SIOCINQ)
		return err
	})
	return count
}

// UnacceptedConnections is what a listener reports in place of its unacknowledged segments.
func UnacceptedConnections(listener *net.TCPListener) int { return int(TCPInfo(listener).Unacked) }

func PeerHasHungUp(connection *net.TCPConn) bool {
	state := TCPInfo(connection).State
	return state == unix.BPF_TCP_CLOSE_WAIT || state == unix.BPF_TCP_LAST_ACK || state == unix.BPF_TCP_CLOSE
}

func InflowOf(connection *net.TCPConn) Inflow {
	holds := memoryOf(connection)[unix.SK_MEMINFO_RMEM_ALLOC] > 0
	info := TCPInfo(connection)
	return Inflow{Received: info.Bytes_received, Segment: int(info.Rcv_mss), RoundTrip: time.Duration(info.Rtt) * time.Microsecond, HasGap: holds}
}

// CallAge is the longest that it can be since the first SYN of a connection over which nothing has been sent.
func CallAge(connection *net.TCPConn) (age time.Duration, known bool) {
	const tick = 10 * time.Millisecond // of the slowest kernel
	info := TCPInfo(connection)
	sinceHandshake, handshake := time.Duration(info.Last_data_sent)*time.Millisecond, time.Duration(info.Rtt)*time.Microsecond
	return sinceHandshake + handshake + 2*tick, info.Rtt > 0 && info.Total_retrans == 0
}

func AcknowledgeAtOnce(connection *net.TCPConn) {
	_ = control(connection, func(fd int) error { return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1) }) // it only saves time
}

func TCPInfo(socket syscall.Conn) (info unix.TCPInfo) {
	_ = control(socket, func(fd int) error { // a socket that is closed has nothing to tell
		told, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			info = *told
		}
		return err
	})
	return info
}

func control(socket syscall.Conn, call func(fd int) error) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	var callErr error
	err = raw.Control(func(fd uintptr) { callErr = call(int(fd)) })
	return cmp.Or(err, callErr)
}

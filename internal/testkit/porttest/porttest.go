// Package porttest gives a test an address that stays its own while nothing listens there: for a server that
// restarts, or that must be told its address before it starts. Any other server should listen on port 0.
//
// A port that the system chose will not do for those. Once it is closed, the system may give it to any socket.
package porttest

import (
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"syscall"
	"testing"
)

// The ports given out, and the locks above them, are below 32768, where systems begin to choose ports by themselves.
const firstPort, ports = 20000, 6000

// Reserve returns a loopback host:port, for both TCP and UDP, that no other test gets until this one has ended.
func Reserve(t testing.TB) string {
	t.Helper()
	start := rand.IntN(ports)
	for i := range ports {
		if address, ok := reserve(t, firstPort+(start+i)%ports); ok {
			return address
		}
	}
	t.Fatal("no port is free")
	return ""
}

// reserve holds a second port as the lock on the first, since every process sees it and it ends with its owner.
func reserve(t testing.TB, port int) (address string, ok bool) {
	lock, err := net.Listen("tcp", loopback(port+ports))
	if err != nil {
		return "", false
	}
	t.Cleanup(func() { _ = lock.Close() })
	return loopback(port), unused(loopback(port))
}

// unused reports whether the machine's other programs have left the address alone.
func unused(address string) bool {
	// A process that another test started just now would hold these sockets open for a moment longer.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	opened := func(socket io.Closer, err error) bool { return err == nil && socket.Close() == nil }
	return opened(net.Listen("tcp", address)) && opened(net.ListenPacket("udp", address))
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

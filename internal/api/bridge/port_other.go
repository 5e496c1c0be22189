//go:build !linux

package bridge

import (
	"errors"
	"io"
	"net"
)

var errNoMulticast = errors.New("a multicast group can be joined only on Linux")

func bindGroup(*net.UDPAddr) (*net.UDPConn, error) { return nil, errNoMulticast }

func joinGroup(net.IP, int) (io.Closer, error) { return nil, errNoMulticast }

func enlargeBuffer(socket *net.UDPConn, size int) { _ = socket.SetReadBuffer(size / 4) }

func droppedDatagrams(*net.UDPConn) uint32 { return 0 }

func unreadDatagramBytes(*net.UDPConn) int { return 0 }

func unreadBytes(*net.TCPConn) int { return 0 }

func unacceptedConnections(*net.TCPListener) int { return 0 }

func peerHasHungUp(*net.TCPConn) bool { return false }

func acknowledgeAtOnce(*net.TCPConn) {}

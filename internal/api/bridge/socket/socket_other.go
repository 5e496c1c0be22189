//go:build !linux

package socket

import (
	"errors"
	"io"
	"net"
	"time"
)

var errNoMulticast = errors.New("a multicast group can be joined only on Linux")

func BindGroup(*net.UDPAddr) (*net.UDPConn, error) { return nil, errNoMulticast }

func JoinGroup(net.IP, int) (io.Closer, error) { return nil, errNoMulticast }

func EnlargeBuffer(socket *net.UDPConn, size int) { _ = socket.SetReadBuffer(size / 4) }

func DroppedDatagrams(*net.UDPConn) uint32 { return 0 }

func UnreadDatagramBytes(*net.UDPConn) int { return 0 }

func UnreadBytes(*net.TCPConn) int { return 0 }

func UnacceptedConnections(*net.TCPListener) int { return 0 }

func PeerHasHungUp(*net.TCPConn) bool { return false }

func CallAge(*net.TCPConn) (time.Duration, bool) { return 0, false }

func AcknowledgeAtOnce(*net.TCPConn) {}

func InflowOf(*net.TCPConn) Inflow { return Inflow{} }

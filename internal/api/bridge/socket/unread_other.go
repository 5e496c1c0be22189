//go:build !linux

package socket

import "net"

func UnreadByPeer(*net.TCPConn) int { return 0 }

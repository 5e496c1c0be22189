//go:build !linux

package bridge

import "net"

func unreadByPeer(*net.TCPConn) int { return 0 }

//go:build !linux

package socket

import "net"

func UnreadByPeer(*net.TCPConn) int { return 0 }

func UnsentByPeer(*net.TCPConn) (count int, seen bool) { return 0, false }

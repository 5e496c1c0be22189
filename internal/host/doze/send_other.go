//go:build !linux || portable

package doze

import "net"

// Send is the connection's Write.
func Send(connection *net.TCPConn, data []byte, _ bool) (int, error) { return connection.Write(data) }

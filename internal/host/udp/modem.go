// Package udp is a node's socket, and the radio that it has on an ordinary network.
package udp

import (
	"net/netip"
	"time"

	"tidecast/internal/base/radio"
)

// MaxDatagram is the longest datagram that a Modem can send or be handed.
const MaxDatagram = 8192

// Sender is the node's socket as a Modem sees it.
type Sender interface {
	// SendTo copies one datagram to leave before the node next sleeps. It never blocks, and may lose it.
	SendTo(to netip.AddrPort, datagram []byte)
}

// Modem is a radio in real time: one that works by trading datagrams on the node's socket.
// It is called only from the node's loop, so it needs no lock, goroutine or clock.
type Modem interface {
	radio.Radio
	// Datagram hands over what arrived, valid only during the call. The modem may call node.
	Datagram(now time.Duration, from netip.AddrPort, datagram []byte, node radio.Listener)
	// Deadline is when Wake is next due, or math.MaxInt64. It is asked before every sleep.
	Deadline() time.Duration
	// Wake does what is due. The modem may call node.
	Wake(now time.Duration, node radio.Listener)
	// Close is the last call, when the node stops cleanly. What it sends still leaves.
	Close()
}

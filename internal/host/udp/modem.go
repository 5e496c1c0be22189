// Package udp is a node's socket, and the radio that it has on an ordinary network.
package udp

import (
	"net/netip"
	"sync"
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

// Modem is a radio that lies elsewhere, and is worked by trading datagrams with it.
// Its methods are those of a radio.Driver.
type Modem interface {
	radio.Radio
	radio.Speaker
	// Datagram hands over what arrived, valid only during the call. The modem may call node.
	Datagram(now time.Duration, from netip.AddrPort, datagram []byte, node radio.Listener)
	Deadline() time.Duration
	Wake(now time.Duration, node radio.Listener)
	// Emit hands the Sender what the modem has gathered, before the node sleeps.
	Emit()
	// Close is the last call, when the node stops cleanly. What it sends still leaves.
	Close()
}

// AttachModem gives a modem a socket at a host:port.
func AttachModem(address string, newModem func(Sender) Modem) radio.Attach {
	return func(loop radio.Loop, _ int) (radio.Driver, error) {
		socket, err := Listen(address)
		if err != nil {
			return nil, err
		}
		d := &modemDriver{Modem: newModem(socket), Socket: socket}
		d.reader.Go(func() { socket.feed(loop, d.hear) })
		return d, nil
	}
}

type modemDriver struct {
	Modem
	*Socket
	reader sync.WaitGroup
}

func (d *modemDriver) hear(now time.Duration, a *Arrival, node radio.Listener) {
	d.Datagram(now, a.From, a.Datagram, node)
}

func (d *modemDriver) Flush() {
	d.Emit()
	d.Socket.Flush()
}

func (d *modemDriver) Close() error {
	d.Modem.Close()
	d.Flush()
	defer d.reader.Wait()
	return d.Socket.Close()
}

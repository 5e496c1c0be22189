package medium

import (
	"net/netip"
	"time"

	"golang.org/x/sys/unix"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/cluster/tether"
)

// station is the air's side of one node. Each life of the node gets a socket of its own, so nothing
// of one life reaches the next.
type station struct {
	loop        *loop
	node, index int
	end         *air.End
	nextScan    time.Duration
	due         time.Duration // of the message that is being delivered
	socket      socket
	line        *tether.Line // nil until this life of the node has spoken
}

// Attach ends any earlier life of a node's radio, and returns where its next process finds the air.
func (m *Medium) Attach(node int) (netip.AddrPort, error) {
	fd, address, err := bind(netip.MustParseAddrPort("127.0.0.1:0"))
	if err == nil {
		s := m.byNode[node]
		s.loop.order(func() {
			s.unplug()
			s.socket, s.loop.polled[s.index].Fd = fd, int32(fd)
		})
	}
	return address, err
}

// Detach says that a node has died.
func (m *Medium) Detach(node int) { m.byNode[node].loop.order(m.byNode[node].unplug) }

// Pause says whether a node is frozen.
func (m *Medium) Pause(node int, paused bool) {
	s := m.byNode[node]
	s.loop.order(func() {
		if s.end != nil {
			s.end.Pause(paused)
		}
	})
}

func (s *station) unplug() {
	if polled := &s.loop.polled[s.index]; polled.Fd >= 0 {
		polled.Fd = -1
		_ = unix.Close(int(s.socket)) // its node is gone
	}
	if s.line != nil {
		s.end.Stop()
		s.line = nil
	}
}

func (s *station) read() {
	const most = 64 // a node that floods its socket must not stall the others' frames
	if s.line == nil {
		// The first to speak is the node; connecting shuts out everyone else.
		_, from, err := unix.Recvfrom(int(s.socket), make([]byte, 1), unix.MSG_PEEK)
		if err != nil || unix.Connect(int(s.socket), from) != nil {
			return
		}
		s.line = tether.NewLine(func(datagram []byte) { write(s.socket, datagram) }) // it fails only if the node has just died
		s.end.Start(s)
	}
	s.loop.read(s.socket, most, func(datagram []byte, sent time.Duration) {
		s.line.Receive(datagram, func(entry tether.Entry) { s.obey(sent, entry) })
	})
	s.loop.lost, s.line.Lost = s.loop.lost+s.line.Lost, 0
}

func (s *station) obey(sent time.Duration, entry tether.Entry) {
	switch peer := radio.Addr(entry.Peer); entry.Kind {
	case tether.Frame:
		s.end.SendAt(sent, peer, entry.Data)
	case tether.GroupFrame:
		s.end.SpeakAt(sent, peer, entry.Data)
	case tether.Beacon:
		s.end.SetBeacon(entry.Data)
	case tether.Dial:
		s.end.Dial(peer)
	case tether.Accept, tether.Decline:
		s.end.Answer(peer, entry.Kind == tether.Accept)
	case tether.Drop:
		s.end.Drop(peer)
	}
}

// The methods below make a station the radio.Listener of its end.

func (s *station) Scan(_ time.Duration, inReach []radio.Sighting) {
	s.line.Say(tether.ScanBegins, 0, nil)
	var data [1 + radio.MaxBeacon]byte
	for _, sighting := range inReach {
		s.line.Say(tether.Sighting, int(sighting.Peer), append(append(data[:0], byte(sighting.Signal)), sighting.Beacon...))
		if group := s.end.GroupOf(sighting.Peer); group != 0 {
			s.line.Say(tether.Group, int(sighting.Peer), order.AppendUint32(data[:0], uint32(group)))
		}
	}
	s.line.Say(tether.ScanEnds, 0, nil)
}

func (s *station) Asked(_ time.Duration, peer radio.Addr)  { s.line.Say(tether.Asked, int(peer), nil) }
func (s *station) Linked(_ time.Duration, peer radio.Addr) { s.line.Say(tether.Linked, int(peer), nil) }

func (s *station) Unlinked(_ time.Duration, peer radio.Addr) {
	s.line.Say(tether.Unlinked, int(peer), nil)
}

func (s *station) Receive(_ time.Duration, peer radio.Addr, frame []byte) {
	var due [8]byte
	s.line.Say(tether.Due, int(peer), order.AppendUint64(due[:0], uint64(s.due)))
	s.line.Say(tether.Frame, int(peer), frame)
}

func (s *station) Overhear(_ time.Duration, from radio.Addr, frame []byte) {
	s.line.Say(tether.GroupFrame, int(from), frame)
}

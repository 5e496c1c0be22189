package air

import (
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/scenario"
)

// Overhearer is a radio.Listener that takes group frames. Any other is given none.
type Overhearer interface {
	Overhear(now time.Duration, from radio.Addr, frame []byte)
}

// Speak sends one group frame in the cell that this node shares with a linked peer. Every node of that cell which is
// in reach may hear it, linked or not. With no such link or cell it is dropped, and nobody is told.
func (e *End) Speak(peer radio.Addr, frame []byte) {
	s := e.slot(nodeAt(peer))
	if s == nil || !s.carries() || s.channel == nil || s.channel.cell.Group.PPS == 0 || len(frame) > radio.MaxFrame {
		return
	}
	s.spoken++
	at := e.medium.Now() + e.rules.hop
	if hold := s.channel.cell.Group.Hold; hold > 0 {
		at = (at + hold - 1).Truncate(hold)
	}
	onward := e.rules.onward(e.rules.radio.Delay(), uint32(e.random.Uint64()))
	s.channel.offer(offer{Message: Message{At: at, From: e.node, Kind: Group, Frame: frame}, onward: onward})
}

// scatter gives carry a group frame for each node that hears it.
func (c *Channel) scatter(sent Message, carry func(*Message)) {
	for _, pair := range c.rules.world.Reach(int(sent.From)) {
		if c.cell.Has(pair.Peer) && c.cell.Hears(pair.Peer) && pair.Loss < 1 && scenario.Fraction(c.random.Uint64()) >= c.cell.Group.Loss {
			heard := sent
			heard.To = int32(pair.Peer)
			carry(&heard)
		}
	}
}

func (e *End) overhear(m *Message) {
	if listener, listens := e.listener.(Overhearer); listens && e.pair(m.From).PPS > 0 {
		listener.Overhear(e.medium.Now(), radio.Addr(m.From), m.Frame)
	}
}

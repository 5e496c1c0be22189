package air

import (
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/scenario"
)

// GroupOf implements radio.Speaker. Like a real radio, it cannot tell that a cell drops its group frames.
func (e *End) GroupOf(peer radio.Addr) int {
	c := e.rules.channels.between(e.node, nodeAt(peer))
	if c == nil || c.cell.Uplinks {
		return 0
	}
	return 1 + slices.Index(e.rules.channels, c)
}

// Speak sends one group frame in the cell that this node shares with a linked peer. Every node of that cell which is
// in reach may hear it, linked or not. With no such link or cell it is dropped, and nobody is told.
func (e *End) Speak(peer radio.Addr, frame []byte) { e.SpeakAt(e.medium.Now(), peer, frame) }

// SpeakAt is to Speak what SendAt is to Send.
func (e *End) SpeakAt(now time.Duration, peer radio.Addr, frame []byte) {
	s := e.slot(nodeAt(peer))
	if s == nil || !s.carries() || s.channel == nil || s.channel.cell.Group.PPS == 0 || len(frame) > radio.MaxFrame {
		return
	}
	s.spoken++
	at := now + e.rules.hop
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
	if listener, listens := e.listener.(radio.Overhearer); listens && e.pair(m.From).PPS > 0 {
		listener.Overhear(e.medium.Now(), radio.Addr(m.From), m.Frame)
	}
}

// Package air is the emulated radio's rules, with no I/O and no clock. Each node has an End, which
// reads no other end's state: ends exchange timed messages, through a simulator's queues or between
// boxes. A message that is late or lost costs a frame or a dial, and nothing more.
//
// A node's radio.Addr is its number. Times count from the start of the run.
package air

import (
	"math/rand/v2"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/world"
)

// Medium is the driver around an End.
type Medium interface {
	Now() time.Duration
	// Carry has Deliver called on end m.To at m.At, never from inside Carry. Messages from one end
	// that are due at the same time keep their order. m and its frame are valid only during the call.
	Carry(m *Message)
	// Held says that frames can now pass between node and peer, or no longer can. Both ends say so.
	Held(node, peer int, up bool)
}

// Rules is what all the ends of a run share.
type Rules struct {
	radio scenario.Radio
	seed  uint64
	world *world.World
	// hop is the least time that a message takes: the least latency of any pair, and the least air time.
	hop, latency time.Duration

	channels Channels
}

// NewRules returns the rules for a scenario. The driver advances the world, and passes each change to
// Changed on both its ends.
func NewRules(s *scenario.Scenario, w *world.World) *Rules {
	fastest := float64(world.FastestPPS)
	for _, link := range s.Links {
		fastest = max(fastest, link.PPS)
	}
	for _, point := range s.Radio.RateByRange {
		fastest = max(fastest, point.PPS)
	}
	for _, event := range s.Events {
		fastest = max(fastest, event.PPS)
	}
	for _, cell := range s.Cells {
		fastest = max(fastest, cell.PPS)
	}
	r := &Rules{radio: s.Radio, seed: s.Seed, world: w, latency: s.LeastLatency()}
	r.hop, r.channels = r.latency+charged(airTime(fastest), s.Radio.ByteShare, 0), r.newChannels(s)
	return r
}

// Channels is those that links share. There are none if all links are independent.
func (r *Rules) Channels() Channels { return r.channels }

// onward draws what a delay adds to the least latency.
func (r *Rules) onward(delay scenario.Delay, draw uint32) time.Duration {
	return delay.Latency - r.latency + time.Duration(float64(delay.Jitter)*float64(draw)/(1<<32))
}

// Lookahead is the least time that a message takes to another end.
func (r *Rules) Lookahead() time.Duration { return r.hop }

// End is one node's radio, across all its lives. It is a radio.Radio, and is not safe for concurrent use.
type End struct {
	rules    *Rules
	medium   Medium
	listener radio.Listener // nil while the node is down
	node     int32
	paused   bool
	random   rand.PCG
	out      Message // on its way to the medium

	slots    []slot
	asks     []ask
	lastLink uint64
	released []Traffic // of links let go since the last TakeTraffic
	beacon   []byte
}

// NewEnd returns the radio of a node that is down. Its links are numbered from above firstLink, which
// must rise past all earlier numbers if the end is made afresh during a run: the time will do.
func (r *Rules) NewEnd(node int, medium Medium, firstLink uint64) *End {
	e := &End{rules: r, medium: medium, node: int32(node), lastLink: firstLink, slots: make([]slot, 0, r.radio.MaxLinks)}
	e.random.Seed(scenario.Draw(r.seed, scenario.ForAir, uint64(node)), scenario.Draw(r.seed, scenario.ForAir, uint64(node), firstLink))
	return e
}

// Start begins a life of the node, with no links and no beacon.
func (e *End) Start(listener radio.Listener) {
	e.Stop()
	e.listener = listener
}

// Stop ends the node's life. Its queued frames are lost, and its peers' nodes are not told.
func (e *End) Stop() {
	for len(e.slots) > 0 {
		e.letGo(&e.slots[0], Silence)
	}
	e.listener, e.paused, e.asks, e.beacon = nil, false, e.asks[:0], e.beacon[:0]
}

// Pause says whether the node is frozen. A frozen node is not heard, asked or given scans. Its links
// stay, and what comes over them still goes to the listener, as it would to a socket.
func (e *End) Pause(paused bool) { e.paused = paused }

// Deliver acts on a message that is due. The listener may overwrite its frame.
func (e *End) Deliver(m *Message) {
	switch {
	case e.listener == nil:
	case m.Kind == Group:
		e.overhear(m)
	case m.Kind != Frame:
		e.signalled(m)
	default:
		if s := e.slot(m.From); s != nil && s.mine == m.ToLink && s.carries() {
			e.listener.Receive(e.medium.Now(), radio.Addr(m.From), m.Frame)
		}
	}
}

// Changed applies a change to one of this node's pairs. Frames already queued keep their times.
func (e *End) Changed(change world.Change) {
	s := e.slot(int32(change.A+change.B) - e.node)
	switch {
	case s == nil || s.state == dialing:
	case change.PPS == 0:
		e.sever(s)
	default:
		e.tune(s, change.PPS, change.Loss)
	}
}

func (e *End) carry(m Message) {
	e.out = m
	e.out.From = e.node
	e.medium.Carry(&e.out)
}

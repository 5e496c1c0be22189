package sim

import (
	"slices"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/protocol/core"
)

// socketFrames is how many inputs wait for a paused node, about as many as in a socket's buffer. It
// gets them, stale, when it wakes.
const socketFrames = 128

// antenna joins a node to its end of the air. It is the node's radio.Radio and the end's
// radio.Listener, and turns the run's time into the node's.
type antenna struct {
	*air.End
	host *host
}

func (a *antenna) SetBeacon(beacon []byte) {
	a.End.SetBeacon(beacon)
	a.host.markChanged()
}

func (a *antenna) GroupOf(peer radio.Addr) int {
	if a.host.sim.options.NoGroups {
		return 0
	}
	return a.End.GroupOf(peer)
}

func (a *antenna) Speak(peer radio.Addr, frame []byte) {
	if !a.host.sim.options.CopiesOnly {
		a.End.Speak(peer, frame)
	}
}

func (a *antenna) Scan(_ time.Duration, inReach []radio.Sighting) {
	a.host.node.Scan(a.host.clock(), inReach)
}

func (a *antenna) Asked(_ time.Duration, peer radio.Addr) {
	a.tell(func() { a.host.node.Asked(a.host.clock(), peer) })
}

func (a *antenna) Linked(_ time.Duration, peer radio.Addr) {
	a.tell(func() { a.host.node.Linked(a.host.clock(), peer) })
}

func (a *antenna) Unlinked(_ time.Duration, peer radio.Addr) {
	a.tell(func() { a.host.node.Unlinked(a.host.clock(), peer) })
}

func (a *antenna) Receive(_ time.Duration, peer radio.Addr, frame []byte) {
	a.hand((*core.Node).Receive, peer, frame)
}

func (a *antenna) Overhear(_ time.Duration, from radio.Addr, frame []byte) {
	a.hand((*core.Node).Overhear, from, frame)
}

func (a *antenna) hand(take func(*core.Node, time.Duration, radio.Addr, []byte), peer radio.Addr, frame []byte) {
	h := a.host
	if !h.paused {
		h.stirred = true
		take(h.node, h.clock(), peer, frame)
	} else if len(h.backlog) < socketFrames {
		kept := slices.Clone(frame)
		a.tell(func() { take(h.node, h.clock(), peer, kept) })
	}
}

func (a *antenna) tell(input func()) {
	if h := a.host; h.paused {
		h.backlog = append(h.backlog, input)
	} else {
		h.stirred = true
		input()
	}
}

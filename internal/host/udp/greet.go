package udp

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"tidecast/internal/base/radio"
)

const (
	roundTime = time.Second
	// firstRoundTime is short, so that a node sees the answers to its first calls without waiting.
	firstRoundTime = 100 * time.Millisecond
	// reachTime rides out two lost greetings.
	reachTime = 3*roundTime + roundTime/2
	// freshRounds is how far behind a dial's echo may be.
	freshRounds = 6
	// memoryTime outlasts any fresh dial, so a forgotten peer's dials cannot be replayed.
	memoryTime = 2 * freshRounds * roundTime
	maxPeers   = 16384
)

// peer is another radio of this site that was heard lately.
type peer struct {
	address      netip.AddrPort
	beacon       []byte
	round, dials uint32        // the highest heard
	heard        time.Duration // its last new greeting or dial
	calledUntil  time.Duration // it lists this node, and is owed greetings until then
}

// SetTargets replaces the addresses that are greeted.
func (r *Radio) SetTargets(targets Targets) { r.targets = targets }

// SetBeacon implements radio.Radio.
func (r *Radio) SetBeacon(beacon []byte) { r.beacon = append(r.beacon[:0], beacon...) }

func (r *Radio) greet(to netip.AddrPort, as kind) {
	r.send(to, message{kind: as, round: r.round, beacon: r.beacon})
}

func (r *Radio) greetAll(now time.Duration) {
	r.round++
	r.nextRound = now + roundTime
	if r.round == 1 {
		r.nextRound = now + firstRoundTime
	}
	for _, to := range r.targets.Listed {
		r.greet(to, kindCall)
	}
	for _, to := range r.targets.Broadcast {
		r.greet(to, kindHello)
	}
	for _, p := range r.peers {
		if now < p.calledUntil && !slices.Contains(r.targets.Listed, p.address) {
			r.greet(p.address, kindHello)
		}
	}
}

// meet finds or makes a peer's record. It returns nil if there is no room.
func (r *Radio) meet(now time.Duration, name radio.Addr, address netip.AddrPort) *peer {
	p := r.peers[name]
	if p == nil && len(r.peers) < maxPeers {
		p = &peer{address: address, heard: now}
		r.peers[name] = p
	}
	return p
}

func (r *Radio) hearGreeting(now time.Duration, from netip.AddrPort, m message) {
	p := r.meet(now, m.from, from)
	if p == nil || m.round < p.round {
		return
	}
	if m.round > p.round {
		p.address, p.round, p.heard = from, m.round, now
		p.beacon = append(p.beacon[:0], m.beacon...)
	}
	if m.kind == kindCall {
		if now >= p.calledUntil {
			r.greet(from, kindHello)
		}
		p.calledUntil = p.heard + reachTime
	}
}

// scan lists the peers in reach, and forgets those long gone.
func (r *Radio) scan(now time.Duration) []radio.Sighting {
	r.sightings = r.sightings[:0]
	for name, p := range r.peers {
		switch silence := now - p.heard; {
		case silence > memoryTime:
			delete(r.peers, name)
		case silence <= reachTime && p.round > 0:
			r.sightings = append(r.sightings, radio.Sighting{Peer: name, Signal: radio.NoSignal, Beacon: slices.Clone(p.beacon)})
		}
	}
	slices.SortFunc(r.sightings, func(a, b radio.Sighting) int { return cmp.Compare(a.Peer, b.Peer) })
	return r.sightings
}

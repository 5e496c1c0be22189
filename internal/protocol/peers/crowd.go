package peers

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"tidecast/internal/base/level"
	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

const (
	// A peer is forgotten once this many scans in a row have missed it.
	mostMissed = 3
	// A signal that differs by up to flicker steps is averaged in, over signalMemory scans.
	flicker, signalMemory = 1.5, 4
	// A measured rate holds while the signal stays within sameSignal steps.
	sameSignal = 0.7

	skipTime    = 1500 * time.Millisecond // after a refusal
	firstStrike = time.Second             // after a failed handshake; it doubles with each
	maxStrikes  = 5
	memory      = 10 * time.Minute
)

// peer is a member of the site, as the last scans found it.
type peer struct {
	beacon
	addr   radio.Addr
	missed int // scans since it was heard
	signal float64
	blind  bool    // the radio gives no signal, so the overlap stands in for it
	tried  bool    // its rate has been measured
	rate   float64 // what a link to it is expected to carry
	overlap
}

// history is what came of earlier dealings with a peer.
type history struct {
	rate       float64 // as last measured, or 0
	signal     float64 // when it was measured
	strikes    int     // failed handshakes in a row
	unanswered int     // dials and bids, since it last joined
	skipTo     time.Duration
	distrustTo time.Duration
	touched    time.Duration
}

// crowd is who is in reach.
type crowd struct {
	peers   []peer // in order of address
	history map[radio.Addr]*history
	rates   rates
}

func (c *crowd) scan(now time.Duration, inReach []radio.Sighting, key *beaconKey, self site.ID, levels level.Range) {
	for i := range c.peers {
		c.peers[i].missed++
	}
	var fresh []peer
	next := 0
	for _, sighting := range inReach {
		b, ok := parseBeacon(sighting.Beacon, key)
		if !ok || b.id == self || !b.levels.Overlaps(levels) {
			continue
		}
		signal, blind := float64(min(max(sighting.Signal, 0), topSignal)), sighting.Signal == radio.NoSignal
		if p := c.findFrom(&next, sighting.Peer); p != nil {
			p.sight(b, signal, blind)
		} else {
			fresh = append(fresh, peer{beacon: b, addr: sighting.Peer, signal: signal, blind: blind})
		}
	}
	c.peers = append(slices.DeleteFunc(c.peers, func(p peer) bool { return p.missed >= mostMissed }), fresh...)
	if len(fresh) > 0 {
		slices.SortFunc(c.peers, func(a, b peer) int { return cmp.Compare(a.addr, b.addr) })
	}
	c.compare()
	c.expectRates(now)
}

func (p *peer) sight(b beacon, signal float64, blind bool) {
	p.beacon, p.missed, p.blind = b, 0, blind
	if math.Abs(signal-p.signal) > flicker {
		p.signal = signal
	}
	p.signal += (signal - p.signal) / signalMemory
}

func (c *crowd) expectRates(now time.Duration) {
	for i := range c.peers {
		p := &c.peers[i]
		if p.blind {
			p.signal = topSignal * p.nearness()
		}
		p.rate, p.tried = c.rates.at(p.signal), false
	}
	maps.DeleteFunc(c.history, func(_ radio.Addr, h *history) bool { return now-h.touched > memory })
	for addr, h := range c.history {
		if p := c.find(addr); p != nil && h.rate > 0 && (p.blind || math.Abs(h.signal-p.signal) < sameSignal) {
			p.rate, p.tried = h.rate, true
		}
	}
}

// mates counts the peers that may be at the top rate.
func (c *crowd) mates() (count int) {
	for i := range c.peers {
		if p := &c.peers[i]; p.blind || math.Round(p.signal) == topSignal {
			count++
		}
	}
	return count
}

// find returns the peer at that address, or nil. It is valid until the next scan.
func (c *crowd) find(addr radio.Addr) *peer {
	i := sort.Search(len(c.peers), func(i int) bool { return c.peers[i].addr >= addr })
	if i == len(c.peers) || c.peers[i].addr != addr {
		return nil
	}
	return &c.peers[i]
}

// recall adds a peer that no scan has shown, unless it is known.
func (c *crowd) recall(p peer) *peer {
	i, known := slices.BinarySearchFunc(c.peers, p.addr, func(p peer, addr radio.Addr) int { return cmp.Compare(p.addr, addr) })
	if !known {
		c.peers = slices.Insert(c.peers, i, p)
	}
	return &c.peers[i]
}

// findFrom is find for addresses that mostly come in order. It moves next past them.
func (c *crowd) findFrom(next *int, addr radio.Addr) *peer {
	for ; *next < len(c.peers) && c.peers[*next].addr <= addr; *next++ {
		if c.peers[*next].addr == addr {
			return &c.peers[*next]
		}
	}
	return c.find(addr)
}

// about returns what is known of a peer, to be changed now.
func (c *crowd) about(now time.Duration, addr radio.Addr) *history {
	if c.history[addr] == nil {
		c.history[addr] = new(history)
	}
	c.history[addr].touched = now
	return c.history[addr]
}

func (c *crowd) remember(now time.Duration, addr radio.Addr, rate float64) {
	if p := c.find(addr); p != nil {
		h := c.about(now, addr)
		h.rate, h.signal = rate, p.signal
		c.rates.learn(p.signal, rate)
	}
}

// skip passes over a peer for a moment, so that another gets a turn.
func (c *crowd) skip(now time.Duration, addr radio.Addr) { c.about(now, addr).skipTo = now + skipTime }

// odds discounts a peer that keeps failing to answer. It may not hear this node, and must not always be tried
// first. It is still tried when there is no other.
func (c *crowd) odds(addr radio.Addr) float64 {
	if h := c.history[addr]; h != nil && h.unanswered > 1 {
		return 1 / float64(h.unanswered*h.unanswered)
	}
	return 1
}

// strike refuses all dealings with a peer for a while.
func (c *crowd) strike(now time.Duration, addr radio.Addr) {
	h := c.about(now, addr)
	h.distrustTo, h.strikes = now+firstStrike<<h.strikes, min(h.strikes+1, maxStrikes-1)
}

func (c *crowd) skips(now time.Duration, addr radio.Addr) bool {
	h := c.history[addr]
	return h != nil && now < max(h.skipTo, h.distrustTo)
}

// refusedLately reports that a peer's price has proved too hopeful, so that only a bid is worth its while.
func (c *crowd) refusedLately(now time.Duration, addr radio.Addr) bool {
	h := c.history[addr]
	return h != nil && h.unanswered > 0 && now < h.skipTo+restTime
}

func (c *crowd) distrusts(now time.Duration, addr radio.Addr) bool {
	h := c.history[addr]
	return h != nil && now < h.distrustTo
}

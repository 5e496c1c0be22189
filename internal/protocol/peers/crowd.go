package peers

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/base/site"
)

const (
	// The eight steps of signal strength span these rates, in packets a second.
	bottomRate, topRate = 40.0, 400.0
	signalStep          = (topRate - bottomRate) / 8

	skipTime    = 1500 * time.Millisecond // after a refusal
	firstStrike = time.Second             // after a failed handshake; it doubles with each
	maxStrikes  = 5
	memory      = 10 * time.Minute
)

// peer is a member of the site, as the last scan found it.
type peer struct {
	beacon
	addr   radio.Addr
	signal int
	rate   float64 // what a link to it is expected to carry
}

// history is what came of earlier dealings with a peer.
type history struct {
	rate       float64 // as last measured, or 0
	signal     int     // when it was measured
	strikes    int     // failed handshakes in a row
	skipTo     time.Duration
	distrustTo time.Duration
	touched    time.Duration
}

// crowd is who is in reach.
type crowd struct {
	peers   []peer // in order of address
	scanned time.Duration
	history map[radio.Addr]history
	// typical is the rate expected where there is no signal strength. It follows those measured.
	typical float64
}

func (c *crowd) scan(now time.Duration, inReach []radio.Sighting, key *beaconKey, self site.ID) {
	c.peers, c.scanned = c.peers[:0], now
	for _, sighting := range inReach {
		if b, ok := parseBeacon(sighting.Beacon, key); ok && b.id != self {
			c.peers = append(c.peers, peer{b, sighting.Peer, sighting.Signal, c.guess(sighting.Signal)})
		}
	}
	slices.SortFunc(c.peers, func(a, b peer) int { return cmp.Compare(a.addr, b.addr) })
	maps.DeleteFunc(c.history, func(_ radio.Addr, h history) bool { return now-h.touched > memory })
	for addr, h := range c.history {
		if p := c.find(addr); p != nil && h.rate > 0 && h.signal == p.signal {
			p.rate = h.rate
		}
	}
}

func (c *crowd) guess(signal int) float64 {
	if signal == radio.NoSignal {
		return c.typical
	}
	return bottomRate + signalStep*(float64(signal)+0.5)
}

// find returns the peer at that address, or nil. It is valid until the next scan.
func (c *crowd) find(addr radio.Addr) *peer {
	i := sort.Search(len(c.peers), func(i int) bool { return c.peers[i].addr >= addr })
	if i == len(c.peers) || c.peers[i].addr != addr {
		return nil
	}
	return &c.peers[i]
}

func (c *crowd) note(now time.Duration, addr radio.Addr, change func(*history)) {
	h := c.history[addr]
	change(&h)
	h.touched = now
	c.history[addr] = h
}

func (c *crowd) remember(now time.Duration, addr radio.Addr, rate float64) {
	c.typical += (rate - c.typical) / 8
	if p := c.find(addr); p != nil {
		c.note(now, addr, func(h *history) { h.rate, h.signal = rate, p.signal })
	}
}

// skip passes over a peer for a moment, so that another gets a turn.
func (c *crowd) skip(now time.Duration, addr radio.Addr) {
	c.note(now, addr, func(h *history) { h.skipTo = max(h.skipTo, now+skipTime) })
}

// strike refuses all dealings with a peer for a while.
func (c *crowd) strike(now time.Duration, addr radio.Addr) {
	c.note(now, addr, func(h *history) {
		h.distrustTo = now + firstStrike<<h.strikes
		h.skipTo = h.distrustTo
		h.strikes = min(h.strikes+1, maxStrikes-1)
	})
}

func (c *crowd) forgive(addr radio.Addr) {
	if h, ok := c.history[addr]; ok {
		h.strikes = 0
		c.history[addr] = h
	}
}

func (c *crowd) skips(now time.Duration, addr radio.Addr) bool {
	return now < c.history[addr].skipTo
}

func (c *crowd) distrusts(now time.Duration, addr radio.Addr) bool {
	return now < c.history[addr].distrustTo
}

package admit

import (
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

const (
	scanTime = time.Second
	// goneAfter is how many scans in a row must miss a peer, since a noisy radio misses some.
	goneAfter = 16
	// signalShift is the change of signal that noise of a step either way cannot make.
	signalShift = 3
)

// scans tells changes of the site from a radio's noise. The promises run from the last change, so a false
// one would put off a catch-up that is due. Nodes' own choices of links change no scan.
type scans struct {
	count uint64
	peers map[radio.Addr]sighted
}

type sighted struct {
	scan   uint64 // the last that had it
	signal int    // at its last change
}

// Scanned takes in who is in reach.
func (g *Gauge) Scanned(inReach []radio.Sighting) {
	s := &g.scans
	if s.count++; s.peers == nil {
		s.peers = map[radio.Addr]sighted{}
	}
	for _, seen := range inReach {
		peer, known := s.peers[seen.Peer]
		if !known || max(peer.signal-seen.Signal, seen.Signal-peer.signal) >= signalShift {
			peer.signal = seen.Signal
			noteChange(&g.Pulse, 0)
		}
		peer.scan = s.count
		s.peers[seen.Peer] = peer
	}
	if len(s.peers) == len(inReach) {
		return
	}
	for addr, peer := range s.peers {
		if s.count-peer.scan >= goneAfter {
			delete(s.peers, addr)
			noteChange(&g.Pulse, (goneAfter-1)*scanTime)
		}
	}
}

// noteChange records that the site changed that long ago, or up to a scan before, unless a later change is known.
func noteChange(own *wire.Pulse, ago time.Duration) {
	if stamp := own.Stamp - min(own.Stamp, uint64(ago/StampUnit)); stamp > own.Changed {
		made := uint64(own.Pace * (ago + scanTime).Seconds())
		own.Changed, own.ChangedHead = stamp, max(own.ChangedHead, own.Head-min(own.Head, made))
	}
}

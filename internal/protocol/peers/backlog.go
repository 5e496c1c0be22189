package peers

import "time"

const (
	// designRate is the stream that a site is built for, in packets a second.
	designRate = 300
	// demandMemory is how long a high pace is remembered.
	demandMemory = time.Minute

	// A difference in lag counts once it passes lagNoise seconds and lagDoubt of the larger lag, since
	// hops and decoding delay a healthy tablet too. It is at full pressure lagFull seconds later.
	lagNoise, lagDoubt, lagFull = 0.2, 0.2, 0.5
)

// backlog is this node's virtual queue, smoothed since packets decode in blocks.
type backlog struct {
	last   Stream
	lag    float64 // seconds of stream
	intake float64 // packets a second by which the prefix advances
	pace   float64 // the post's
	// demand is the highest pace of late. The post slows sharply at any trouble, and links that the
	// stream will need again must not look spare meanwhile.
	demand float64
}

// sample is called once a tick.
func (b *backlog) sample(s Stream) {
	smooth := func(value *float64, sample float64, over time.Duration) {
		*value += (sample - *value) * tick.Seconds() / over.Seconds()
	}
	ahead := func(a, b uint64) float64 { return float64(a - min(a, b)) }
	smooth(&b.intake, ahead(s.Prefix, b.last.Prefix)/tick.Seconds(), 2*time.Second)
	smooth(&b.pace, s.Pace, 2*time.Second)
	smooth(&b.lag, ahead(s.Head, s.Prefix)/max(s.Pace, b.pace, bottomRate), time.Second)
	smooth(&b.demand, 0, demandMemory)
	b.demand, b.last = max(b.demand, b.pace), s
}

// catchingUp reports whether the backlog is draining fast enough for the links not to be its cause.
// Outrunning a post that has slowed down to let it drain proves nothing.
func (b *backlog) catchingUp() bool {
	const margin = 1.2
	if b.last.HoldingBack {
		return b.intake > margin*max(b.demand, designRate)
	}
	return b.intake > margin*b.pace+1/tick.Seconds()
}

// pressure is the backlog difference between this node and a peer with that lag, from 0 to 1.
func (b *backlog) pressure(peerLag float64) float64 {
	if b.catchingUp() {
		return 0
	}
	return min(1, max(0, (1-lagDoubt)*b.lag-peerLag-lagNoise)/lagFull)
}

// Package hush keeps a crowd quiet. Each node works out its share of the channel, and spends a fixed part of that on frames
// without data. So all of them together take that part of the channel, however many they are.
// journal/quiet-crowds.md has the measurements.
package hush

import (
	"math"
	"time"

	"tidecast/internal/base/assume"
	"tidecast/internal/base/radio"
)

const (
	// LeastCrowd is the fewest peers on one network that make a crowd. Fewer find out link by link that they share it.
	LeastCrowd = 4
	// A node leaves its crowd once that has been in doubt for so long, with no full channel. A light load shows nothing.
	memory = 40 * time.Second
	// shareMemory is the seconds in which a share follows what a full channel brings.
	shareMemory = 10.0

	// budget is the part of its share that a node spends. Its radio's greetings take the rest of a tenth.
	budget = 0.08
	// A frame without data takes about bareCost of a full one's air, headers included. The links of a node weigh usualWeight in all, on average.
	bareCost, usualWeight = 140.0 / radio.MaxFrame, 3
	// A link whose ends both overhear the stream carries no acks or marks, and has overheardWeight of its usual part.
	overheardWeight = 0.25
	// A link that has nothing to tell rests for lazyGaps.
	lazyGaps = 4
	// MostGap keeps the post's word well within what takeovers and freshness allow.
	MostGap = time.Second
	// MostRest bounds how long a dead neighbour can go unnoticed.
	MostRest = 8 * time.Second
)

// Reading is what a node has measured lately. Rates are in packets a second.
type Reading struct {
	Peers   int     // that its radio has on one network with it
	Unsure  bool    // the radio names no crowd, so Peers is all in reach, and the state lasts only while Jammed
	Jammed  bool    // its links to those show a jammed channel, or their far ends have just found one
	Full    bool    // their frames wait behind others'
	Doubted bool    // one of its own links may be what limits the stream, or the neighbour nearer the post is not crowded
	Copies  float64 // that come to this node alone, or that the post sends each neighbour
	Intake  float64 // those, and what it overhears
}

// Crowd is a node's view of its channel.
type Crowd struct {
	until time.Duration
	share float64 // full frames a second
	peers int
}

// Update takes in a reading that covers the time elapsed.
func (c *Crowd) Update(now, elapsed time.Duration, r Reading) {
	c.peers = r.Peers
	guess, was := assume.Channel/float64(r.Peers), c.On(now)
	if r.Jammed || was && (r.Full || !r.Doubted) {
		c.until = now + memory
	}
	if r.Unsure && !r.Jammed {
		c.until = 0
	}
	if !was {
		c.share = guess
	}
	// An overheard frame is paid for once by the whole crowd.
	seen := r.Copies + max(r.Intake-r.Copies, 0)/float64(r.Peers)
	if !r.Full {
		seen = max(seen, c.share, min(guess, 1.25*c.share))
	}
	c.share += (seen - c.share) * elapsed.Seconds() / (shareMemory + elapsed.Seconds())
}

// On reports that the node is in a crowd which can fill its channel.
func (c *Crowd) On(now time.Duration) bool { return now < c.until }

// Share is the node's part of the channel, in full frames a second.
func (c *Crowd) Share() float64 { return c.share }

// Spacing is the least time before a frame without data, and the longest that the link may rest. It is for a link that
// carries the word of that many tablets to the post, or of none. The square root makes the whole way shortest for the air that it takes.
func (c *Crowd) Spacing(tablets float64, overheard bool) (gap, rest time.Duration) {
	weight := math.Sqrt(min(max(tablets, 1), float64(c.peers)))
	if overheard {
		weight *= overheardWeight
	}
	seconds := min(bareCost*usualWeight/(budget*c.share*weight), MostRest.Seconds())
	spaced := time.Duration(seconds * float64(time.Second))
	if gap = min(spaced, MostGap); tablets > 0 {
		return gap, gap
	}
	return gap, min(lazyGaps*spaced, MostRest)
}

// Urgent is what is left of a gap for a message that cannot wait. Only the post and its witnesses send many of those, however large the crowd.
func (c *Crowd) Urgent(gap time.Duration) time.Duration {
	const linkEnds = 8
	return min(gap*linkEnds/time.Duration(max(c.peers, linkEnds)), MostGap/2)
}

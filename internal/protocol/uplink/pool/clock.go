package pool

import (
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/tagged"
)

const (
	// Neighbours hear at once of a gain, but at most every tellGap, and otherwise every driftGap.
	tellGap, driftGap = time.Second, 5 * time.Minute
	// jump is the least difference that counts. The wall clock and the node's are not read at one instant, and each such
	// error would otherwise be gained for good.
	jump = time.Second
)

// clock is the wall clock plus an offset that only grows. It is never below what it has read or heard, so setting the wall clock
// back changes nothing, and one greeting repairs a tablet that has lost its disk.
type clock struct {
	wall            func() time.Time
	reading, offset packet.Clock
	readAt          time.Duration
	run             uint32
	// isGreeted says that this run has heard a neighbour's clock, and hasHeard that any run on this disk has.
	isGreeted, hasHeard bool

	savedOffset    packet.Clock
	untold         packet.Clock // what it has gained since its neighbours were told
	toldAt, tellAt time.Duration
}

func span(d time.Duration) packet.Clock { return packet.Clock{Low: uint64(max(d, 0).Microseconds())} }

func isAhead(a, b packet.Clock) bool { return a.Compare(b.Add(span(jump))) > 0 }

func (c *clock) read(now time.Duration) packet.Clock {
	passed := max(now-c.readAt, 0).Truncate(time.Microsecond)
	c.reading, c.readAt = c.reading.Add(span(passed)), c.readAt+passed
	if wall := packet.ClockAt(c.wall()); isAhead(wall.Add(c.offset), c.reading) {
		c.gain(wall.Add(c.offset))
	} else if isAhead(c.reading, wall.Add(c.offset)) {
		c.offset = c.reading.Sub(wall)
	}
	return c.reading
}

func (c *clock) gain(to packet.Clock) {
	if c.untold, c.reading = c.untold.Add(to.Sub(c.reading)), to; c.untold.Compare(span(jump/4)) > 0 {
		c.tellAt = min(c.tellAt, c.toldAt+tellGap)
	}
}

// raise is for a reading that this member has made itself, and hear for any other.
func (c *clock) raise(now time.Duration, to packet.Clock) {
	to = to.Max(c.read(now))
	c.offset = c.offset.Add(to.Sub(c.reading))
	c.gain(to)
}

func (c *clock) hear(now time.Duration, other packet.Clock) { c.raise(now, c.read(now).Hear(other)) }

func (c *clock) stamp(now time.Duration) packet.Stamp {
	c.reading = c.read(now).Next()
	return packet.Stamp{Clock: c.reading, Run: c.run}
}

// draftStamp has no Run, so it orders nothing by itself. It has that beside the reading instead.
func (c *clock) draftStamp(now time.Duration, nonce uint32) packet.Stamp {
	return packet.Stamp{Clock: packet.Clock{High: uint64(nonce)<<32 | uint64(c.run), Low: c.stamp(now).Clock.Low}}
}

// placeOfDraft undoes draftStamp, or gives zero once the drafts that it was drawn among have been stamped again.
func (c *clock) placeOfDraft(drawn packet.Stamp) packet.Stamp {
	if c.isGreeted || uint32(drawn.Clock.High) != c.run || drawn.Clock.Low > c.reading.Low {
		return packet.Stamp{}
	}
	return packet.Stamp{Clock: packet.Clock{High: c.reading.High, Low: drawn.Clock.Low}, Run: c.run}
}

// savedClock is a clock on the disk. A message has only its reading.
type savedClock struct {
	reading, offset packet.Clock
	hasHeard        bool
}

func (s *savedClock) fields() tagged.List {
	return tagged.List{&s.reading.High, &s.reading.Low, &s.offset.High, &s.offset.Low, &s.hasHeard}
}

func (c *clock) record(now time.Duration) []byte {
	reading := c.read(now)
	c.savedOffset = c.offset
	return (&savedClock{reading, c.offset, c.hasHeard}).fields().Append(nil)
}

func (c *clock) restore(now time.Duration, record []byte) {
	var saved savedClock
	saved.fields().Read(record)
	c.raise(now, saved.reading.Max(packet.ClockAt(c.wall()).Add(saved.offset)))
	c.hasHeard, c.savedOffset = c.hasHeard || saved.hasHeard, saved.offset
}

// Hear has the node's clock pass a stamp.
func (p *Pool) Hear(now time.Duration, stamp packet.Stamp) { p.clock.hear(now, stamp.Clock) }

func (p *Pool) greet(now time.Duration, port control.Port, urgency control.Urgency) {
	p.Outbox.Tell(port, 0, (&savedClock{reading: p.clock.read(now)}).fields().Append([]byte{kindClock}), urgency)
	p.clock.tellAt = min(p.clock.tellAt, now+driftGap)
}

func (p *Pool) tellClock(now time.Duration) {
	c, urgency := &p.clock, control.Idle
	if c.read(now); c.untold.Compare(span(jump/4)) > 0 {
		urgency = control.Soon
	}
	c.untold, c.toldAt, c.tellAt = packet.Clock{}, now, control.Never
	for port, n := range p.neighbours {
		if n != nil {
			p.greet(now, control.Port(port), urgency)
		}
	}
	if isAhead(c.offset, c.savedOffset) {
		p.journal.Note(now, clockKey, c.record(now))
	}
}

func (p *Pool) heardClock(now time.Duration, fields []byte) {
	var other savedClock
	other.fields().Read(fields)
	if p.clock.hear(now, other.reading); !p.clock.isGreeted {
		everHeard := p.clock.hasHeard
		p.clock.isGreeted, p.clock.hasHeard = true, true
		p.journal.Note(now, clockKey, p.clock.record(now))
		p.stampDrafts(now, everHeard)
	}
}

package wire

import (
	"encoding/binary"
	"math"

	"tidecast/internal/base/site"
)

const (
	pulseHoldingBack = 1 << iota
	pulseCatchingUp
	pulseImpaired
)

// Pulse.Changed travels as its age in units of changeUnit, with its head. From oldestChange on, it arrives as 0.
const changeUnit, oldestChange = 32, 127

// Pulse is the running values that neighbours pass on.
type Pulse struct {
	// From the post outwards; the highest Stamp is the newest.
	Stamp       uint64
	Head        uint64  // packets made
	Pace        float64 // packets a second
	MinRate     float64 // tablets slower than this may fall behind
	HoldingBack bool

	// Changed is the newest Stamp at which any node saw the site change, and ChangedHead the Head then.
	// They spread in every direction.
	Changed, ChangedHead uint64

	// The sender's own.
	Depth      uint64 // hops from the post
	Prefix     uint64
	Intake     float64 // packets a second that it is gaining
	CatchingUp bool
	Impaired   bool // it cannot keep up for its own reasons

	// Towards the post: the worst at or beyond the sender.
	Lag       uint64 // packets, among tablets that are current
	Laggard   site.ID
	Echo      uint64  // the newest Stamp that the laggard had
	Queue     uint64  // packets that wait for one link
	Drain     float64 // the laggard's intake
	Ceiling   float64 // the lowest pace that a tablet in catch-up asks for, or 0
	Straggler site.ID
	Reach     float64 // the straggler's intake
}

// Append appends the pulse as it travels.
func (p *Pulse) Append(b []byte) []byte {
	b = append(b, flagIf(p.HoldingBack, pulseHoldingBack)|flagIf(p.CatchingUp, pulseCatchingUp)|flagIf(p.Impaired, pulseImpaired))
	for _, v := range [...]uint64{
		p.Stamp, p.Head, fromRate(p.Pace), fromRate(p.MinRate), p.Depth, p.Stamp - min(p.Echo, p.Stamp), p.Queue,
		p.Head - min(p.Prefix, p.Head), fromRate(p.Intake), p.Lag, uint64(p.Laggard), fromRate(p.Drain), fromRate(p.Ceiling),
		min(p.Stamp/changeUnit-p.Changed/changeUnit, oldestChange),
	} {
		b = binary.AppendUvarint(b, v)
	}
	if p.Stamp/changeUnit-p.Changed/changeUnit < oldestChange {
		b = binary.AppendUvarint(b, p.Head/changeUnit-p.ChangedHead/changeUnit)
	}
	if p.Ceiling > 0 {
		b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(p.Straggler)), fromRate(p.Reach))
	}
	return b
}

func (p *Pulse) read(r *Reader) {
	flags := r.Byte()
	p.HoldingBack, p.CatchingUp, p.Impaired = flags&pulseHoldingBack != 0, flags&pulseCatchingUp != 0, flags&pulseImpaired != 0
	p.Stamp, p.Head, p.Pace, p.MinRate = r.Uvarint(), r.Uvarint(), toRate(r.Uvarint()), toRate(r.Uvarint())
	p.Depth, p.Echo, p.Queue = r.Uvarint(), p.Stamp-min(r.Uvarint(), p.Stamp), r.Uvarint()
	p.Prefix = p.Head - min(r.Uvarint(), p.Head)
	p.Intake, p.Lag, p.Laggard = toRate(r.Uvarint()), r.Uvarint(), site.ID(r.Uvarint())
	p.Drain, p.Ceiling, p.Straggler, p.Reach = toRate(r.Uvarint()), toRate(r.Uvarint()), 0, 0
	age := r.Uvarint()
	if p.Changed, p.ChangedHead = 0, 0; age < oldestChange {
		p.Changed, p.ChangedHead = unitsBefore(p.Stamp, age), unitsBefore(p.Head, r.Uvarint())
	}
	if p.Ceiling > 0 {
		p.Straggler, p.Reach = site.ID(r.Uvarint()), toRate(r.Uvarint())
	}
}

// Rates travel in eighths of a packet a second, rounded up so that a small one is not 0.
func fromRate(pps float64) uint64 { return uint64(math.Ceil(pps * 8)) }
func toRate(v uint64) float64     { return float64(v) / 8 }

func unitsBefore(v, units uint64) uint64 {
	return (v/changeUnit - min(units, v/changeUnit)) * changeUnit
}

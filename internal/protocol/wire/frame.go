// Package wire turns the body of a sealed frame to and from bytes. The handshake fixes the version.
//
//	flags     1 byte
//	epoch     4 bytes: the history in which the pulse, report and data are meant
//	ack       which of the peer's frames arrived, and when
//	pulse     the stream as this node sees it; left out when a message needs the room
//	report    length, then the scheduler's backlogs
//	messages  length, then (party, length, bytes) for each
//	data      the rest: a packet or a mixture, or nothing
//
// All but the messages and the data is state that any later frame replaces.
package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"tidecast/internal/base/site"
)

const (
	flagPulse = 1 << iota
	flagAckNow
	flagHoldingBack
	flagCatchingUp
	flagAck
	flagAckSoon
	flagInTrain
	flagImpaired
)

const (
	// AckSpan is how many frames before the highest Ack.Missing describes.
	AckSpan = 49
	// WasteSpan is how many frames up to the highest Ack.Wasted describes.
	WasteSpan = 28
	holdUnit  = 256 * time.Microsecond
	// Pulse.Changed travels as its age in units of changeUnit, with its head. From oldestChange on, it arrives as 0.
	changeUnit, oldestChange = 32, 127
)

// Ack is a receiver's account of the frames sent to it.
type Ack struct {
	Highest uint16        // low bits of the highest frame number received
	At      uint32        // when it arrived, in microseconds on the receiver's clock
	Held    time.Duration // from then until this ack left
	Pending uint64        // frames just before Highest that may only be late
	Missing uint64        // bit i: frame Highest-Skipped-1-i has not arrived
	Run     uint64        // frames before those of Missing that all arrived
	Wasted  uint64        // bit i: frame Highest-i taught the receiver nothing
}

// Skipped is how many frames just before Highest go undescribed, so that Missing reaches past the
// pending ones on a link that reorders by many frames.
func (a *Ack) Skipped() uint64 { return a.Pending - min(a.Pending, AckSpan/4) }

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

// Frame is a decoded body. Its slices point into the bytes it came from.
type Frame struct {
	Epoch            uint32
	AckNow, AckSoon  bool // the sender wants an ack at once, or without waiting for a heartbeat
	HasAck, HasPulse bool
	InTrain          bool // it left back to back with others, to measure the link
	Ack              Ack
	Pulse            Pulse
	Report           []byte
	Messages         []byte
	Data             []byte
}

// ErrMalformed is returned for a body that is cut short.
var ErrMalformed = errors.New("malformed frame")

func flagIf(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

// AppendState appends all that comes before the messages.
func (f *Frame) AppendState(b []byte) []byte {
	b = append(b, flagIf(f.HasPulse, flagPulse)|flagIf(f.AckNow, flagAckNow)|flagIf(f.HasAck, flagAck)|
		flagIf(f.AckSoon, flagAckSoon)|flagIf(f.InTrain, flagInTrain)|
		flagIf(f.Pulse.HoldingBack, flagHoldingBack)|flagIf(f.Pulse.CatchingUp, flagCatchingUp)|
		flagIf(f.Pulse.Impaired, flagImpaired))
	b = binary.LittleEndian.AppendUint32(b, f.Epoch)
	if a := &f.Ack; f.HasAck {
		b = binary.LittleEndian.AppendUint16(b, a.Highest)
		b = binary.LittleEndian.AppendUint32(b, a.At)
		for _, v := range [...]uint64{uint64(a.Held / holdUnit), a.Pending, a.Missing, a.Run, a.Wasted} {
			b = binary.AppendUvarint(b, v)
		}
	}
	if p := &f.Pulse; f.HasPulse {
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
	}
	return appendSection(b, f.Report)
}

// AppendCargo appends the messages and the data.
func (f *Frame) AppendCargo(b []byte) []byte {
	return append(appendSection(b, f.Messages), f.Data...)
}

// Decode fills f from a body.
func (f *Frame) Decode(body []byte) error {
	r := NewReader(body)
	flags := r.Byte()
	f.HasPulse, f.AckNow, f.HasAck = flags&flagPulse != 0, flags&flagAckNow != 0, flags&flagAck != 0
	f.AckSoon, f.InTrain, f.Epoch = flags&flagAckSoon != 0, flags&flagInTrain != 0, r.Uint32()
	if f.HasAck {
		f.Ack = Ack{
			Highest: r.Uint16(), At: r.Uint32(),
			Held:    time.Duration(min(r.Uvarint(), math.MaxUint32)) * holdUnit,
			Pending: r.Uvarint(), Missing: r.Uvarint(), Run: r.Uvarint(), Wasted: r.Uvarint(),
		}
	}
	if p := &f.Pulse; f.HasPulse {
		p.HoldingBack, p.CatchingUp, p.Impaired = flags&flagHoldingBack != 0, flags&flagCatchingUp != 0, flags&flagImpaired != 0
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
	f.Report, f.Messages = r.Section(), r.Section()
	f.Data = r.Bytes(r.Len())
	if !r.OK() {
		return ErrMalformed
	}
	return nil
}

// Rates travel in eighths of a packet a second, rounded up so that a small one is not 0.
func fromRate(pps float64) uint64 { return uint64(math.Ceil(pps * 8)) }
func toRate(v uint64) float64     { return float64(v) / 8 }

func unitsBefore(v, units uint64) uint64 {
	return (v/changeUnit - min(units, v/changeUnit)) * changeUnit
}

func appendSection(b, section []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(section))), section...)
}

// MessageOverhead is the most that AppendMessage adds to a message.
const MessageOverhead = 3

// AppendMessage adds one party's message to a frame's Messages.
func AppendMessage(b []byte, party uint8, message []byte) []byte {
	return appendSection(append(b, party), message)
}

// Pad brings a frame's Messages to within MessageOverhead of size, with a message for no party.
func Pad(b []byte, size int) []byte {
	const nobody = 0xff
	if spare := size - len(b) - MessageOverhead; spare > 0 {
		return append(binary.AppendUvarint(append(b, nobody), uint64(spare)), make([]byte, spare)...)
	}
	return b
}

// Message takes one message from a Reader over a frame's Messages.
func (r *Reader) Message() (party uint8, message []byte) { return r.Byte(), r.Section() }

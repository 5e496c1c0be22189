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
)

const (
	flagPulse = 1 << iota
	flagAckNow
	flagAck
	flagAckSoon
	flagInTrain
)

const (
	// AckSpan is how many frames before the highest Ack.Missing describes.
	AckSpan = 49
	// WasteSpan is how many frames up to the highest Ack.Wasted describes.
	WasteSpan = 28
	holdUnit  = 256 * time.Microsecond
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
		flagIf(f.AckSoon, flagAckSoon)|flagIf(f.InTrain, flagInTrain))
	b = binary.LittleEndian.AppendUint32(b, f.Epoch)
	if a := &f.Ack; f.HasAck {
		b = binary.LittleEndian.AppendUint16(b, a.Highest)
		b = binary.LittleEndian.AppendUint32(b, a.At)
		for _, v := range [...]uint64{uint64(a.Held / holdUnit), a.Pending, a.Missing, a.Run, a.Wasted} {
			b = binary.AppendUvarint(b, v)
		}
	}
	if f.HasPulse {
		b = f.Pulse.Append(b)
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
	if f.HasPulse {
		f.Pulse.read(&r)
	}
	f.Report, f.Messages = r.Section(), r.Section()
	f.Data = r.Bytes(r.Len())
	if !r.OK() {
		return ErrMalformed
	}
	return nil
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

package wire

import (
	"encoding/binary"
	"math"
	"time"
)

// Tick is the unit of an ack's times.
const Tick = 128 * time.Microsecond

// TickBits is how many bits of a time travel. The rest of a time in an Ack mean nothing.
const TickBits = 24

// Run is consecutive frames that did not arrive, or that arrived and taught the receiver nothing.
type Run struct {
	Back   uint64 // how far the newest of them is before Ack.Highest
	Frames uint64
	Wasted bool
}

// Ack is a receiver's account of the frames sent to it.
type Ack struct {
	Highest uint16        // low bits of the highest frame number received
	Held    time.Duration // from its arrival until this ack left
	Span    uint64        // how many frames up to Highest are described
	Open    uint64        // how many of the newest of those may only be late
	Runs    []Run         // newest first; all other frames of the span arrived and were of use
	Times   []uint32      // in ticks on the receiver's clock, of the arrivals before the open frames, newest first
}

const (
	runWasted = 1 << iota
	runOfMany
	runFlagBits = iota
)

func (r Run) append(b []byte, described uint64) []byte {
	b = binary.AppendUvarint(b, (r.Back-described)<<runFlagBits|uint64(flagIf(r.Wasted, runWasted)|flagIf(r.Frames > 1, runOfMany)))
	if r.Frames > 1 {
		b = binary.AppendUvarint(b, r.Frames)
	}
	return b
}

func appendTime(b []byte, at, later uint32) []byte {
	return binary.AppendVarint(b, int64(TicksBetween(at, later)))
}

// Trim leaves out the oldest times, and then the oldest runs, until the ack takes at most room bytes.
func (a *Ack) Trim(room int) {
	const longestHeader = 2 + 5 + 2 + 2 + 2 + 1
	var scratch [2 * binary.MaxVarintLen64]byte
	room -= longestHeader
	described, later := uint64(0), uint32(0)
	for i, run := range a.Runs {
		if room -= len(run.append(scratch[:0], described)); room < 0 {
			a.Span, a.Runs = run.Back, a.Runs[:i]
			break
		}
		described = run.Back + run.Frames
	}
	for i, at := range a.Times {
		if room -= len(appendTime(scratch[:0], at, later)); room < 0 {
			a.Times = a.Times[:i]
			break
		}
		later = at
	}
}

func (a *Ack) append(b []byte) []byte {
	b = binary.LittleEndian.AppendUint16(b, a.Highest)
	for _, v := range [...]uint64{min(uint64(a.Held/Tick), math.MaxUint32), a.Span, a.Open, uint64(len(a.Runs)), uint64(len(a.Times))} {
		b = binary.AppendUvarint(b, v)
	}
	described := uint64(0)
	for _, run := range a.Runs {
		b, described = run.append(b, described), run.Back+run.Frames
	}
	later := uint32(0)
	for _, at := range a.Times {
		b, later = appendTime(b, at, later), at
	}
	return b
}

func (a *Ack) read(r *Reader) {
	a.Highest, a.Held = r.Uint16(), time.Duration(min(r.Uvarint(), math.MaxUint32))*Tick
	a.Span, a.Open, a.Runs, a.Times = r.Uvarint(), r.Uvarint(), a.Runs[:0], a.Times[:0]
	runs, times := r.Uvarint(), r.Uvarint()
	for described := uint64(0); runs > 0 && r.OK(); runs-- {
		head := r.Uvarint()
		run := Run{Back: described + min(head>>runFlagBits, math.MaxUint16), Frames: 1, Wasted: head&runWasted != 0}
		if head&runOfMany != 0 {
			run.Frames = min(r.Uvarint(), math.MaxUint16)
		}
		a.Runs, described = append(a.Runs, run), run.Back+run.Frames
	}
	for at := uint32(0); times > 0 && r.OK(); times-- {
		zigzag := uint32(r.Uvarint())
		at = (at - (zigzag>>1 ^ -(zigzag & 1))) & (1<<TickBits - 1)
		a.Times = append(a.Times, at)
	}
}

// TicksBetween is the time from one of an ack's times to another.
func TicksBetween(from, to uint32) int32 { return int32((to-from)<<(32-TickBits)) >> (32 - TickBits) }

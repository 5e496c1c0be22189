package packet

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"math"
	"math/bits"
	"time"
)

// Clock is a reading of a clock that never goes back: microseconds since 1970, plus all that it has been put forward.
// It has 128 bits, and one message may add at most 2⁶⁴, so nobody can run it out.
type Clock struct{ High, Low uint64 }

// ClockAt is the reading at that wall time, of a clock that was never put forward. Before 1970 it is zero.
func ClockAt(wall time.Time) Clock { return Clock{Low: uint64(max(wall.UnixMicro(), 0))} }

// Compare is positive if c is the later.
func (c Clock) Compare(other Clock) int {
	return cmp.Or(cmp.Compare(c.High, other.High), cmp.Compare(c.Low, other.Low))
}

// Add stops at the last reading.
func (c Clock) Add(other Clock) Clock {
	low, carry := bits.Add64(c.Low, other.Low, 0)
	high, carry := bits.Add64(c.High, other.High, carry)
	if carry != 0 {
		return Clock{math.MaxUint64, math.MaxUint64}
	}
	return Clock{high, low}
}

// Sub stops at zero.
func (c Clock) Sub(other Clock) Clock {
	low, borrow := bits.Sub64(c.Low, other.Low, 0)
	high, borrow := bits.Sub64(c.High, other.High, borrow)
	if borrow != 0 {
		return Clock{}
	}
	return Clock{high, low}
}

// Next is the least reading above c.
func (c Clock) Next() Clock { return c.Add(Clock{Low: 1}) }

// Max is the later of the two.
func (c Clock) Max(other Clock) Clock {
	if other.Compare(c) > 0 {
		return other
	}
	return c
}

// Hear is c after a message with that reading. It is no lower than either, unless that would add more than 2⁶⁴.
func (c Clock) Hear(other Clock) Clock {
	if most := c.Add(Clock{High: 1}); other.Compare(most) > 0 {
		return most
	}
	return c.Max(other)
}

// Append writes c so that CutClock finds its end. That takes 9 bytes for a clock that is about right.
func (c Clock) Append(to []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(to, c.High), c.Low)
}

func (f *fields) clock() Clock { return Clock{f.number(), f.number()} }

// Stamp says when an update was made. Its author gives it once, and nothing changes it on the way. The zero value is no stamp, and below all others.
type Stamp struct {
	Clock Clock
	// Run is a random name for the author's program from its start to its end. It parts equal clocks.
	Run uint32
}

// stampSize is a stamp's length at a fixed width, and runSize that of its run.
const stampSize, runSize = 16 + runSize, 4

// StampAt is the lowest stamp that a right clock gives at that time.
func StampAt(wall time.Time) Stamp { return Stamp{Clock: ClockAt(wall)} }

// Time undoes StampAt. It is too late by as much as the author's clock was put forward, so it is no time to show. It stops in the year 9999.
func (s Stamp) Time() time.Time {
	const last = 253_402_300_799_999_999
	if s.Clock.Compare(Clock{Low: last}) > 0 {
		s.Clock.Low = last
	}
	return time.UnixMicro(int64(s.Clock.Low)).UTC()
}

// Next is above s, whatever run either is given.
func (s Stamp) Next() Stamp { return Stamp{s.Clock.Next(), s.Run} }

// Compare is positive if s is the later.
func (s Stamp) Compare(other Stamp) int {
	return cmp.Or(s.Clock.Compare(other.Clock), cmp.Compare(s.Run, other.Run))
}

// IsZero reports that s is no stamp.
func (s Stamp) IsZero() bool { return s == Stamp{} }

// Append writes s so that CutStamp finds its end. That takes 13 bytes if its clock is about right.
func (s Stamp) Append(to []byte) []byte {
	return binary.BigEndian.AppendUint32(s.Clock.Append(to), s.Run)
}

func (f *fields) stamp() Stamp { return Stamp{f.clock(), uint32(f.fixed(runSize))} }

// String is 40 hexadecimal digits: 32 of the clock, and 8 of the run. So texts sort as their stamps do.
func (s Stamp) String() string {
	return fmt.Sprintf("%016x%016x%08x", s.Clock.High, s.Clock.Low, s.Run)
}

// MarshalText is String.
func (s Stamp) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText undoes MarshalText.
func (s *Stamp) UnmarshalText(text []byte) error {
	raw, err := hex.AppendDecode(nil, text)
	if err != nil || len(raw) != stampSize {
		return fmt.Errorf("%.48q is not a stamp, which is %d hexadecimal digits", text, hex.EncodedLen(stampSize))
	}
	in := fields{rest: raw}
	*s = Stamp{Clock{in.fixed(8), in.fixed(8)}, uint32(in.fixed(runSize))}
	return nil
}

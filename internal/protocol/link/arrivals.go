// Package link keeps account of one neighbour's frames: which arrived, which were lost, how fast the
// link is and when it is free. It never chooses what they carry.
package link

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

const (
	// remembered is how many frames back a receiver accounts for.
	remembered = 2048
	// ackEvery bounds the frames between acks, so that one lost ack leaves none undescribed.
	ackEvery = 20
	// AckDelay is the longest that a frame with cargo waits for its ack.
	AckDelay      = 40 * time.Millisecond
	maxReorder    = 100 * time.Millisecond
	reorderMemory = 4 // seconds
)

type gap struct {
	number  uint64
	noticed time.Duration
}

// Arrivals is the receiving half of a link.
type Arrivals struct {
	highest uint64
	at      time.Duration // when highest arrived
	wasted  uint64
	gaps    []gap         // frames below highest that have not arrived, in order
	gapAt   time.Duration // when the last one opened
	told    uint64        // gaps up to here have been reported as lost
	reorder time.Duration // how late a frame has lately been, behind one sent after it
	owed    int           // frames with cargo since the last ack
	ackBy   time.Duration // valid while owed > 0
}

// Note records a frame, and reports whether it is the newest so far, whose state counts.
func (a *Arrivals) Note(now time.Duration, number uint64) bool {
	if number <= a.highest {
		if i := slices.IndexFunc(a.gaps, func(g gap) bool { return g.number == number }); i >= 0 {
			a.reorder = min(max(a.reorder, (now-a.gaps[i].noticed)*5/4), maxReorder)
			a.gaps = slices.Delete(a.gaps, i, i+1)
		}
		return false
	}
	for n := max(a.highest+1, number-min(number, remembered)); n < number; n++ {
		a.gaps = append(a.gaps, gap{n, now})
	}
	if number > a.highest+1 {
		a.reorder -= time.Duration(float64(a.reorder) * min((now-a.gapAt).Seconds()/reorderMemory, 1.0/32))
		a.gapAt = now
	}
	for len(a.gaps) > 0 && a.gaps[0].number+remembered < number {
		a.gaps = a.gaps[1:]
	}
	a.wasted <<= number - a.highest
	a.highest, a.at = number, now
	return true
}

// Wasted records that a frame's data taught this node nothing.
func (a *Arrivals) Wasted(number uint64) { a.wasted |= 1 << (a.highest - number) }

// Owe asks for an ack by the given time.
func (a *Arrivals) Owe(now, by time.Duration) {
	if a.owed == 0 || by < a.ackBy {
		a.ackBy = by
	}
	if a.owed++; a.owed >= ackEvery {
		a.ackBy = now
	}
}

// AckDue is when an ack must leave. A loss is reported as soon as the frame cannot just be late.
func (a *Arrivals) AckDue() time.Duration {
	due := control.Never
	if a.owed > 0 {
		due = a.ackBy
		for i := len(a.gaps) - 1; i >= 0 && a.gaps[i].number > a.told; i-- {
			due = min(due, a.gaps[i].noticed+a.reorder)
		}
	}
	return due
}

// Ack describes what has arrived, for a frame that leaves now. It is false before the first arrival.
func (a *Arrivals) Ack(now time.Duration, ack *wire.Ack) bool {
	*ack = wire.Ack{
		Highest: uint16(a.highest), At: uint32(a.at / time.Microsecond), Held: now - a.at,
		Wasted: a.wasted & (1<<wire.WasteSpan - 1),
	}
	for i := len(a.gaps) - 1; i >= 0 && now < a.gaps[i].noticed+a.reorder; i-- {
		ack.Pending = a.highest - a.gaps[i].number
	}
	skipped := ack.Skipped()
	ack.Run = remembered - min(wire.AckSpan+skipped, remembered)
	for _, g := range slices.Backward(a.gaps) {
		back := a.highest - g.number
		if back > skipped+wire.AckSpan {
			ack.Run = back - skipped - wire.AckSpan - 1
			break
		}
		if back > skipped {
			ack.Missing |= 1 << (back - skipped - 1)
		}
	}
	a.told, a.owed = a.highest-ack.Pending, 0
	if ack.Pending > 0 {
		a.Owe(now, now+a.reorder)
	}
	return a.highest > 0
}

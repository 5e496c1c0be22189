// Package link keeps account of one neighbour's frames: which arrived, which were lost, how fast the
// link is and when it is free. It never chooses what they carry.
package link

import (
	"slices"
	"sort"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/wire"
)

const (
	// remembered is how many frames back a receiver accounts for.
	remembered = 2048
	// ackEvery is the most frames that wait for one ack.
	ackEvery = 32
	// An ack times the frames since the last, up to mostTimes, and leastTimes in case that was lost.
	leastTimes, mostTimes = 3, 40
	// lullFrames is how many frames could have come, at the pace of late, while an ack waits.
	lullFrames = 4 * ackEvery
	// AckDelay is the longest that a frame marked wire.WantSoon waits for its ack.
	AckDelay = 40 * time.Millisecond
	// An ack is worth its bytes beside data once rideEvery frames wait for it, or one has for rideDelay.
	rideEvery, rideDelay = 12, 100 * time.Millisecond
	// lossGap is the least time from an ack to one that leaves only to tell of a loss.
	lossGap = 25 * time.Millisecond
	// The longest that a frame has come behind a later one is remembered for one or two reorderMemory.
	// One frame is believed up to plainReorder, or up to the wait for it. So only many can put off the news of losses for long.
	plainReorder, reorderMemory = 80 * time.Millisecond, 15 * time.Second
)

// ackWait is how long an ack may wait, by what the frame wants.
var ackWait = [...]time.Duration{wire.WantLater: Heartbeat, wire.WantSoon: AckDelay, wire.WantNow: 0}

// flaw is a frame that has not arrived, or was wasted.
type flaw struct {
	number  uint64
	wasted  bool
	noticed time.Duration
	awaited bool // it may have had cargo
}

// Arrivals is the receiving half of a link.
type Arrivals struct {
	highest   uint64
	at        time.Duration          // when highest arrived
	times     [remembered / 2]uint32 // when the latest frames arrived or were missed, in ticks, by number
	flaws     []flaw                 // after confirmed, in order
	told      uint64                 // the fates up to here have been sent
	confirmed uint64                 // and up to here the peer has them
	wanted    uint64                 // the highest frame that wanted an ack
	toldAt    time.Duration
	doubtAt   time.Duration // when the first gap after told was noticed; valid while doubt
	doubt     bool

	reorder      [2]time.Duration // the greatest lateness in this period and the last
	reorderSince time.Duration

	// Frames that want an ack are timed in lots of lullFrames.
	flow             int
	flowAt, flowTook time.Duration

	owed          int           // frames that want an ack, since the last
	owedAt, ackBy time.Duration // valid while owed > 0
}

func (a *Arrivals) find(number uint64) (int, bool) {
	i := sort.Search(len(a.flaws), func(i int) bool { return a.flaws[i].number >= number })
	return i, i < len(a.flaws) && a.flaws[i].number == number
}

// Note records a frame, and reports whether it is the newest so far. awaiting is as wire.Frame has it.
func (a *Arrivals) Note(now time.Duration, number uint64, want wire.Want, awaiting bool) (newest bool) {
	if want != wire.WantNothing {
		a.owe(now, now+min(ackWait[want], a.lull(now)))
		a.wanted = max(a.wanted, number)
	}
	if number <= a.highest {
		a.cameLate(now, number)
		return false
	}
	awaiting = awaiting || want != wire.WantNothing
	if number > a.highest+1 {
		if now-a.reorderSince > reorderMemory {
			a.reorder, a.reorderSince = [2]time.Duration{0, a.reorder[0]}, now
		}
		if !a.doubt && awaiting {
			a.doubt, a.doubtAt = true, now
		}
	}
	forgotten := number - min(number, remembered)
	for n := max(a.highest, forgotten) + 1; n < number; n++ {
		a.flaws = append(a.flaws, flaw{number: n, noticed: now, awaited: awaiting})
		a.Date(n, now)
	}
	a.Date(number, now)
	a.highest, a.at = number, now
	a.Confirmed(forgotten)
	return true
}

// cameLate learns from a frame that was overtaken, even if the peer has long been told that it was lost.
func (a *Arrivals) cameLate(now time.Duration, number uint64) {
	var late time.Duration
	if i, found := a.find(number); found {
		late = now - a.flaws[i].noticed
		a.flaws = slices.Delete(a.flaws, i, i+1)
		a.findDoubt()
	} else if number+uint64(len(a.times)) > a.highest {
		late = time.Duration(wire.TicksBetween(a.times[number%uint64(len(a.times))], uint32(now/wire.Tick))) * wire.Tick
	}
	a.reorder[0] = max(a.reorder[0], min(late, max(a.lateness(), plainReorder)))
	a.Date(number, now)
}

// Date says when a frame arrived, which may be before it was noted.
func (a *Arrivals) Date(number uint64, at time.Duration) {
	if number+uint64(len(a.times)) > a.highest {
		a.times[number%uint64(len(a.times))] = uint32(at / wire.Tick)
	}
}

// Wasted records that a frame's data taught this node nothing.
func (a *Arrivals) Wasted(number uint64) {
	if i, found := a.find(number); !found && number > a.confirmed {
		a.flaws = slices.Insert(a.flaws, i, flaw{number: number, wasted: true})
	}
}

// Confirmed says that the peer has an ack which told the fates up to that frame.
func (a *Arrivals) Confirmed(number uint64) {
	if number > a.confirmed {
		i, _ := a.find(number + 1)
		a.flaws, a.confirmed = slices.Delete(a.flaws, 0, i), number
	}
}

func (a *Arrivals) owe(now, by time.Duration) {
	if a.owed++; a.owed == 1 {
		a.owedAt, a.ackBy = now, by
	}
	if a.ackBy = min(a.ackBy, by); a.owed >= ackEvery {
		a.ackBy = now
	}
}

// lull is how long an ack may wait for more frames. When a quick flow stops, its sender may be waiting for one.
func (a *Arrivals) lull(now time.Duration) time.Duration {
	if a.flow == 0 {
		a.flowAt = now
	}
	if a.flow++; a.flow == lullFrames {
		a.flow, a.flowTook = 0, now-a.flowAt
	}
	if a.flowTook == 0 || now-a.flowAt > Heartbeat {
		return Heartbeat
	}
	return a.flowTook
}

func (a *Arrivals) findDoubt() {
	first, _ := a.find(a.told + 1)
	i := slices.IndexFunc(a.flaws[first:], func(f flaw) bool { return f.awaited })
	if a.doubt = i >= 0; a.doubt {
		a.doubtAt = a.flaws[first+i].noticed
	}
}

// lateness is how long a missing frame may yet come.
func (a *Arrivals) lateness() time.Duration {
	return max(a.reorder[0], a.reorder[1]) * 5 / 4
}

// AckDue is when an ack must leave. A loss is reported as soon as the frame cannot just be late.
func (a *Arrivals) AckDue() time.Duration {
	due := control.Never
	if a.owed > 0 {
		due = a.ackBy
	}
	if a.doubt {
		due = min(due, max(a.doubtAt+a.lateness(), a.toldAt+lossGap))
	}
	return due
}

// AckRides reports whether a frame of data that leaves now should carry an ack. A report is read against
// the fates of the frames before it, so those go with it until the peer has them.
func (a *Arrivals) AckRides(now time.Duration, withReport bool) bool {
	return a.owed >= rideEvery || a.owed > 0 && (a.ackBy-now <= AckDelay || now-a.owedAt >= rideDelay) ||
		a.doubt && now >= a.doubtAt+a.lateness() || a.highest > a.told && now-a.toldAt >= Heartbeat ||
		withReport && a.wanted > a.confirmed
}

// Unconfirmed reports whether an ack could tell the peer anything.
func (a *Arrivals) Unconfirmed() bool { return a.highest > a.confirmed || a.owed > 0 }

// Ack describes what has arrived, for a frame that leaves now.
// With repeat, it times a few frames again. Once that frame is known to have arrived, told is for Confirmed.
func (a *Arrivals) Ack(now time.Duration, ack *wire.Ack, repeat bool) (told uint64) {
	*ack = wire.Ack{Highest: uint16(a.highest), Held: now - a.at, Span: a.highest - a.confirmed, Runs: ack.Runs[:0], Times: ack.Times[:0]}
	for _, f := range slices.Backward(a.flaws) {
		back := a.highest - f.number
		if !f.wasted && f.number > a.told && now < f.noticed+a.lateness() {
			ack.Open = back + 1
		}
		if last := len(ack.Runs) - 1; last >= 0 && ack.Runs[last].Wasted == f.wasted && ack.Runs[last].Back+ack.Runs[last].Frames == back {
			ack.Runs[last].Frames++
		} else {
			ack.Runs = append(ack.Runs, wire.Run{Back: back, Frames: 1, Wasted: f.wasted})
		}
	}
	told = a.highest - ack.Open
	oldest := max(a.confirmed, a.highest-min(ack.Span, uint64(len(a.times))))
	for n := told; n > oldest && len(ack.Times) < mostTimes && (n > a.told || repeat && len(ack.Times) < leastTimes); n-- {
		if i, found := a.find(n); !found || a.flaws[i].wasted {
			ack.Times = append(ack.Times, a.times[n%uint64(len(a.times))])
		}
	}
	a.told, a.toldAt, a.owed = told, now, 0
	if a.findDoubt(); ack.Open > 0 && a.wanted > told {
		a.owe(now, now+Heartbeat) // an open frame that does come must be told of too
	}
	return told
}

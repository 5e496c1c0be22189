package medium

import (
	"slices"
	"time"
)

// Health is how well the air kept time since it was last asked.
type Health struct {
	// Late is how far behind its ticks the air was, for all but the worst hundredth of the time, or the
	// same for the messages from other boxes if that is more.
	Late time.Duration
	// Stalled is the time for which it was more than StallAfter behind.
	Stalled time.Duration
	// Delayed is the share of other boxes' messages that came more than StallAfter late.
	Delayed float64
	// Lost counts datagrams from nodes and other boxes that never came.
	Lost      uint64
	PeerBoxes int
	Unheard   []int // those of them that have fallen silent
}

// StallAfter is the lateness that a link with two or three frames queued no longer hides.
const StallAfter = 10 * time.Millisecond

const mostLate = 999 // ticks

// lateness holds how often a tick began at least each whole number of ticks late. One that is 3 late
// also stands for those that it missed, which were 2 and 1 late.
type lateness struct {
	ticks [mostLate + 1]uint32
	// messages counts those from other boxes, by the ticks after their time at which they came.
	messages [mostLate + 1]uint32
}

func (l *lateness) add(late time.Duration) {
	for i := range min(int(late/tick)+1, len(l.ticks)) {
		l.ticks[i]++
	}
}

// TakeHealth returns the air's health over the period since the last call.
func (m *Medium) TakeHealth(period time.Duration) Health {
	return ask(m, func() Health {
		health := Health{Lost: m.lost}
		var worse time.Duration
		var messages, later float64
		for _, count := range m.lateness.messages {
			messages += float64(count)
		}
		for i := len(m.lateness.ticks) - 1; i > 0; i-- {
			late := time.Duration(i) * tick
			worse += time.Duration(m.lateness.ticks[i]) * tick
			later += float64(m.lateness.messages[i])
			if worse > period/100 || later > messages/100 {
				health.Late = max(health.Late, late)
			}
			if late > StallAfter {
				health.Stalled, health.Delayed = worse, later/max(messages, 1)
			}
		}
		m.lateness, m.lost = lateness{}, 0
		if m.trunk != nil {
			for box, p := range m.trunk.peers {
				if p.needed {
					health.PeerBoxes++
				}
				if p.needed && p.unheard {
					health.Unheard = append(health.Unheard, box)
				}
			}
			slices.Sort(health.Unheard)
		}
		return health
	})
}

package medium

import "time"

// Health is how well the air kept time since it was last asked.
type Health struct {
	// Late is how far behind its ticks the air was, for all but the worst hundredth of the time, or the
	// same for the messages from other loops and boxes if that is more.
	Late time.Duration
	// Stalled is the time for which it was more than StallAfter behind.
	Stalled time.Duration
	// Delayed is the share of those messages that came more than StallAfter late.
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
	// messages counts those from other loops and boxes, by the ticks after their time at which they came.
	messages [mostLate + 1]uint32
}

func (l *lateness) add(late time.Duration) {
	for i := range min(int(late/tick)+1, len(l.ticks)) {
		l.ticks[i]++
	}
}

func (l *lateness) addMessage(late time.Duration) { l.messages[min(max(late, 0)/tick, mostLate)]++ }

// TakeHealth returns the air's health over the period since the last call. Its lateness is that of its worst loop.
func (m *Medium) TakeHealth(period time.Duration) (health Health) {
	for _, l := range m.loops {
		health = ask(l, func() Health { return l.addHealth(health, period) })
	}
	return health
}

func (l *loop) addHealth(health Health, period time.Duration) Health {
	var worse time.Duration
	var messages, later float64
	for _, count := range l.lateness.messages {
		messages += float64(count)
	}
	for i := len(l.lateness.ticks) - 1; i > 0; i-- {
		late := time.Duration(i) * tick
		worse += time.Duration(l.lateness.ticks[i]) * tick
		later += float64(l.lateness.messages[i])
		if worse > period/100 || later > messages/100 {
			health.Late = max(health.Late, late)
		}
		if late > StallAfter {
			health.Stalled, health.Delayed = max(health.Stalled, worse), max(health.Delayed, later/max(messages, 1))
		}
	}
	health.Lost += l.lost
	l.lateness, l.lost = lateness{}, 0
	if l.index == 0 && l.trunk != nil {
		for box := range l.trunk.peers {
			if p := &l.trunk.peers[box]; p.needed {
				if health.PeerBoxes++; p.unheard {
					health.Unheard = append(health.Unheard, box)
				}
			}
		}
	}
	return health
}

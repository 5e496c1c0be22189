package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// queue is a mesh reduced to its smallest cut, whose lag and intake reach the post a second late.
type queue struct {
	now             time.Duration
	pacer           *Pacer
	backlog, intake float64
	echoes          []wire.Pulse
	spread          bool // the backlog lies along many cuts, so that no link shows it
}

// run offers all that the post will take, and returns the rate that crossed and the longest backlog in seconds.
func (q *queue) run(cut float64, span time.Duration) (rate, longest float64) {
	const step = 5 * time.Millisecond
	for end := q.now + span; q.now < end; {
		q.now += step
		admitted := q.pacer.Allowance(q.now)
		q.pacer.Spend(q.now, admitted, 1000)
		crossed := min(q.backlog+float64(admitted), cut*step.Seconds())
		q.backlog += float64(admitted) - crossed
		smooth(&q.intake, crossed/step.Seconds(), step.Seconds(), 1)
		rate, longest = rate+crossed/span.Seconds(), max(longest, q.backlog/cut)
		if q.now%Period == 0 {
			pulse := wire.Pulse{Lag: uint64(q.backlog), Drain: q.intake}
			if !q.spread {
				pulse.Queue = pulse.Lag
			}
			q.echoes = append(q.echoes, pulse)
			q.pacer.Update(q.now, &q.echoes[max(len(q.echoes)-int(time.Second/Period), 0)], 400, 1600)
		}
	}
	return rate, longest
}

func TestThePaceFindsTheCutWithinAMinuteOfEachChange(t *testing.T) {
	for spread, cuts := range map[bool][]float64{false: {700, 40, 700, 120, 300, 40, 1200}, true: {700, 120, 300, 40, 1200}} {
		q := queue{pacer: NewPacer(0, 0), spread: spread}
		for _, cut := range cuts {
			q.run(cut, time.Minute)
			if rate, longest := q.run(cut, 20*time.Second); rate < 0.95*cut || longest > 3 {
				t.Errorf("spread %v: a cut of %v carried %.0f a second, with up to %.1f s waiting", spread, cut, rate, longest)
			}
		}
	}
}

func TestLagPassesOnlyTowardsThePostAndExpires(t *testing.T) {
	g := NewGauge(0, 5, 3)
	g.Heard(0, 0, &wire.Pulse{Stamp: 1, Pace: 300, Depth: 2, Lag: 900, Laggard: 1}, false)
	g.Heard(0, 1, &wire.Pulse{Depth: 3, Lag: 800, Laggard: 2}, false)
	g.Heard(0, 2, &wire.Pulse{Depth: 4, Lag: 70, Laggard: 3}, false)
	if p := g.Pulse; p.Depth != 3 || p.Lag != 70 || p.Laggard != 3 {
		t.Fatalf("depth %d, lag %d of tablet %d", p.Depth, p.Lag, p.Laggard)
	}
	if g.Advance(staleAfter, 0, 0, false, false); g.Pulse.Lag != 0 {
		t.Errorf("a silent neighbour's lag of %d is still passed on", g.Pulse.Lag)
	}
}

package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// funnel is a mesh reduced to its smallest cut, whose news reaches the post a second late.
type funnel struct {
	now     time.Duration
	pacer   *Pacer
	pulse   wire.Pulse
	backlog float64
	news    []wire.Worst
	// spread hides the queue and the shortfall, as when the backlog lies along many cuts.
	spread bool
	// metered, unless 0, is the rate of the post's link as its meter knows it: the most that the link has carried.
	metered float64
}

// run offers all that the post will take, and returns the rate that crossed and the longest backlog in seconds.
func (f *funnel) run(cut float64, span time.Duration) (rate, longest float64) {
	const step = 10 * time.Millisecond
	for end := f.now + span; f.now < end; {
		f.now += step
		admitted := f.pacer.Allowance(f.now)
		f.pacer.Spend(f.now, admitted, 1000)
		crossed := min(f.backlog+float64(admitted), cut*step.Seconds())
		f.backlog += float64(admitted) - crossed
		f.pulse.Head += uint64(admitted)
		rate, longest = rate+crossed/span.Seconds(), max(longest, f.backlog/cut)
		if f.now%Period != 0 {
			continue
		}
		worst := wire.Worst{Lag: uint64(f.backlog), Held: f.pulse.Head - uint64(f.backlog), Echo: f.pulse.Stamp}
		if !f.spread {
			worst.Queue, worst.Shortfall = f.backlog/cut, max(1-cut/f.pulse.Pace, 0)
		}
		f.news = append(f.news, worst)
		f.pulse.Worst = f.news[max(len(f.news)-int(time.Second/Period), 0)]
		total := 1600.0
		if f.metered > 0 {
			f.metered = min(max(f.metered, f.pulse.Pace), cut)
			total = f.metered
		}
		f.pacer.Update(f.now, &f.pulse, total)
	}
	return rate, longest
}

func TestThePaceFindsTheCutWithinAMinuteOfEachChange(t *testing.T) {
	for spread, cuts := range map[bool][]float64{false: {700, 40, 700, 120, 300, 40, 1200}, true: {700, 120, 300, 40, 1200}} {
		f := funnel{pacer: NewPacer(0, 0, NewGovernor()), spread: spread}
		for _, cut := range cuts {
			f.pulse.Changed = f.pulse.Stamp
			f.run(cut, time.Minute)
			if rate, longest := f.run(cut, 20*time.Second); rate < 0.95*cut || longest > 3 {
				t.Errorf("spread %v: a cut of %v carried %.0f a second, with up to %.1f s waiting", spread, cut, rate, longest)
			}
		}
	}
}

func TestAFasterPathIsFoundThoughNoScanChanges(t *testing.T) {
	f := funnel{pacer: NewPacer(0, 0, NewGovernor()), metered: 50}
	f.run(50, time.Minute)
	f.run(300, 30*time.Second)
	if rate, _ := f.run(300, 20*time.Second); rate < 0.95*300 {
		t.Errorf("half a minute after the cut rose from 50 to 300, it carried %.0f a second", rate)
	}
}

func TestThePostRisesSlowlyOnlyWhileAReturnCouldBeOwed(t *testing.T) {
	r := restraint{base: 40}
	for range 45 * time.Second / Period {
		if r.made += r.most() * Period.Seconds(); r.made < 45*40 && r.most() > 3.2*40 {
			t.Fatalf("the pace may be %.0f when a tablet on 40 a second lacks %.0f", r.most(), r.made)
		}
	}
	if r.most() < 1600 {
		t.Errorf("the pace is held at %.0f after 45 s", r.most())
	}
}

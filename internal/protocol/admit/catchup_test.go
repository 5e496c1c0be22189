package admit

import (
	"math"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

func stamps(seconds float64) uint64 { return uint64(seconds / stampUnit.Seconds()) }

// ask takes in 400 packets a second for that long, and returns the last ceiling.
func (c *catchUp) ask(seconds float64, lag, ahead uint64, pulse *wire.Pulse) (ceiling float64) {
	for range int(seconds / Period.Seconds()) {
		c.gained = 400 * Period.Seconds()
		ceiling = c.update(Period.Seconds(), lag, ahead, pulse, nil)
	}
	return ceiling
}

func TestATabletAsksForWhatClearsItsBacklogInTime(t *testing.T) {
	const small = 400 * (1 - leastShare - leastGain/400)
	for name, c := range map[string]struct {
		lag, ahead           uint64
		calm, measured, want float64
	}{
		"half the time left":         {10_000, 0, aim - 50, 3, 200},
		"too long to clear":          {100_000, 0, 3, 3, small},
		"most of it held already":    {100_000, 90_000, aim - 50, 3, 200},
		"the time is up":             {1000, 0, 60, 3, small},
		"time to spare for a look":   {2000, 0, 3, 1, 0},
		"no time to spare":           {18_000, 0, 3, 0.5, 400 * (1 - 45/(aim-3))},
		"never a halt, even so late": {18_000, 0, 20, 3, 400 * keptShare},
		"hopelessly late":            {18_000, 0, 40, 3, small},
	} {
		tablet := catchUp{active: true}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(100 - c.calm), Pace: 300}
		if got := tablet.ask(c.measured, c.lag, c.ahead, pulse); math.Abs(got-c.want) > 1 {
			t.Errorf("%s: it asked for a pace of %.0f, want %.0f", name, got, c.want)
		}
	}
}

func TestTheBacklogThatCountsIsTheOneAtTheChange(t *testing.T) {
	for madeSince, want := range map[uint64]float64{0: 374.5, 2000: 400 * (1 - 50/(aim-2))} {
		tablet := catchUp{active: true}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(98), Head: 50_000, ChangedHead: 50_000 - madeSince, Pace: 300}
		if got := tablet.ask(3, 50*400, 0, pulse); math.Abs(got-want) > 1 {
			t.Errorf("with %d of its backlog made since the change it asked for %.0f, want %.0f", madeSince, got, want)
		}
	}
}

func TestOnlyAChangeOfTheSiteRestartsTheTime(t *testing.T) {
	g := NewGauge(0, 5, 2)
	scan := func(at float64, inReach ...radio.Sighting) uint64 {
		g.Heard(time.Duration(at)*time.Second, 0, &wire.Pulse{Stamp: stamps(at)}, false)
		g.Scanned(inReach)
		return g.Pulse.Changed
	}
	a, b := radio.Sighting{Peer: 1, Signal: 7}, radio.Sighting{Peer: 2, Signal: 3}
	scan(1, a, b)
	if g.Heard(time.Second, 1, &wire.Pulse{}, false); scan(2, b, a) != stamps(1) {
		t.Error("a new link, or a scan in another order, counted as a change")
	}
	if b.Signal--; scan(3, a, b) != stamps(3) || scan(4, a) != stamps(4) {
		t.Error("a weaker signal or a lost peer did not count as a change")
	}
	if g.Heard(5*time.Second, 1, &wire.Pulse{Stamp: stamps(5), Changed: stamps(5)}, false); scan(6, a) != stamps(5) {
		t.Error("a change that a neighbour saw was not taken over")
	}
}

func TestASlowTabletThatWasNeverAwayKeepsSteering(t *testing.T) {
	var c catchUp
	if c.ask(1, 3000, 0, &wire.Pulse{Pace: 300, Intake: 40}); c.active {
		t.Error("it stopped steering the post")
	}
	if c.ask(1, 3000, 0, &wire.Pulse{Pace: 300, Intake: 40, MinRate: 100}); !c.active {
		t.Error("it holds the post back, though it may fall behind")
	}
}

func TestATabletLevelWithOneNearerThePostFollowsIt(t *testing.T) {
	for name, c := range map[string]struct {
		theirs           wire.Pulse
		catchingUp, asks bool
	}{
		"far ahead":             {wire.Pulse{Depth: 3, Prefix: 9000}, true, true},
		"far behind":            {wire.Pulse{Depth: 3, CatchingUp: true}, true, true},
		"level and catching up": {wire.Pulse{Depth: 3, Prefix: 5050, CatchingUp: true}, true, false},
		"level and current":     {wire.Pulse{Depth: 3, Prefix: 5050}, false, false},
	} {
		g := NewGauge(0, 5, 1)
		c.theirs.Stamp, c.theirs.Head, c.theirs.Pace = stamps(100), 9000, 300
		for now := Period; now < 3*time.Second; now += Period {
			g.Heard(now, 0, &c.theirs, false)
			for range 10 {
				g.Gained()
			}
			g.Advance(now, 5000, 0, false, false)
		}
		if p := g.Pulse; p.CatchingUp != c.catchingUp || p.Ceiling > 0 != c.asks {
			t.Errorf("beside one that is %s: catching up %t, with a ceiling of %.0f", name, p.CatchingUp, p.Ceiling)
		}
	}
}

func TestThePostRisesSlowlyOnlyWhileAReturnCouldBeOwed(t *testing.T) {
	var h hold
	pulse, capacity, made := &wire.Pulse{Changed: 1}, 40.0, 0.0
	for range 40 * time.Second / Period {
		capacity = h.apply(Period.Seconds(), capacity, pulse)
		if made += capacity * Period.Seconds(); made < 45*40 && capacity > 3.2*40 {
			t.Fatalf("the capacity is %.0f when a tablet on 40 a second lacks %.0f", capacity, made)
		}
		capacity *= 2
	}
	if capacity < 2*1600 {
		t.Errorf("the capacity is held at %.0f after 40 s", capacity/2)
	}
}

package admit

import (
	"math"
	"testing"
	"time"

	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

func stamps(seconds float64) uint64 { return uint64(seconds / StampUnit.Seconds()) }

// ask takes in 400 packets a second for that long, under a load of as much, and returns the last ceiling.
func (c *catchUp) ask(seconds float64, lag, ahead uint64, pulse *wire.Pulse) (ceiling float64) {
	for range int(seconds / Period.Seconds()) {
		c.gained, c.load.rate = 400*Period.Seconds(), 400
		ceiling, _ = c.update(Period.Seconds(), lag, Own{Ahead: ahead}, pulse, nil)
	}
	return ceiling
}

func TestATabletSlowsThePostNoSoonerAndNoMoreThanThePromiseNeeds(t *testing.T) {
	const shrinking, latest = 370.5, aim - 25/(1-keptShare) // the latest that 25 s of backlog can wait
	for name, c := range map[string]struct {
		lag, ahead           uint64
		calm, measured, want float64
	}{
		"time to spare":                  {10_000, 0, 3, 10, 400 * (keptShare + ((1-keptShare)*(aim-3)-25)/braking)},
		"most of it held already":        {100_000, 90_000, latest - longestRead/(1-keptShare), 10, 400 * keptShare},
		"the latest moment is near":      {10_000, 0, latest - 1, 10, 400 * (keptShare + (1-keptShare)/braking)},
		"the latest moment":              {10_000, 0, latest, 10, 40},
		"never a halt, even so late":     {18_000, 0, 20, 10, 20},
		"too long, and may soon be gone": {100_000, 0, 3, 10, 0},
		"too long, and here to stay":     {100_000, 0, 6, 46, shrinking},
		"too long, amid changes":         {100_000, 0, 3, 46, 0},
		"too long, amid endless changes": {100_000, 0, 3, 121, shrinking},
		"too long, and due to shrink":    {100_000, 0, 46, 10, shrinking},
		"too long, and still linking":    {100_000, 0, 46, 3, 0},
		"the time is up":                 {1000, 0, 60, 10, shrinking},
		"hopelessly late":                {18_000, 0, 46, 10, shrinking},
	} {
		tablet := catchUp{active: true}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(100 - c.calm), Pace: 300}
		if got := tablet.ask(c.measured, c.lag, c.ahead, pulse); math.Abs(got-c.want) > 2 {
			t.Errorf("%s: it asked for a pace of %.0f, want %.0f", name, got, c.want)
		}
	}
}

func TestAShortBacklogShrinksEarlyOnlyBehindAPostThatIsOverloadedAnyway(t *testing.T) {
	for _, overloaded := range []bool{true, false} {
		tablet := catchUp{active: true}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(90), Pace: 300, HoldingBack: overloaded}
		if got := tablet.ask(10, 4000, 0, pulse); got < 370 || got < 400 != overloaded {
			t.Errorf("overloaded %v: with an intake of 400 it asked for a pace of %.0f", overloaded, got)
		}
	}
}

func TestTheBacklogThatCountsIsTheOneAtTheChange(t *testing.T) {
	for madeSince, want := range map[uint64]float64{0: 0, 2000: 400 * keptShare / 2} {
		tablet := catchUp{active: true}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(98), Head: 50_000, ChangedHead: 50_000 - madeSince, Pace: 300}
		if got := tablet.ask(10, 50*400, 0, pulse); math.Abs(got-want) > 1 {
			t.Errorf("with %d of its backlog made since the change it asked for %.0f, want %.0f", madeSince, got, want)
		}
	}
}

// A new term forgets what readers wait for, so for a second the tablet seems to lack little.
func TestALongBacklogIsNotTakenForShortBecauseItIsAwaitedLate(t *testing.T) {
	tablet := catchUp{active: true}
	pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(98), Head: 50_000, ChangedHead: 50_000, Pace: 300}
	tablet.ask(1, 1000, 0, pulse)
	if got := tablet.ask(9, 65*400, 0, pulse); got != 0 {
		t.Errorf("it asked for a pace of %.0f, for a backlog that no pace would clear in time", got)
	}
}

func TestAnOverloadedPostAddsNothingToAShortBacklogThatNoNewLinkCanHelp(t *testing.T) {
	tablet := catchUp{active: true}
	pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(93), Pace: 1200, HoldingBack: true}
	if got := tablet.ask(1, 2000, 0, pulse); got < 370 || got > 400 {
		t.Errorf("with an intake of 400 it asked for a pace of %.0f", got)
	}
}

func TestOnlyAChangeOfTheSiteRestartsTheTime(t *testing.T) {
	g, second := NewGauge(0, 5, 2), 0.0
	scan := func(inReach ...radio.Sighting) (changedAt float64) {
		second++
		g.Heard(time.Duration(second)*time.Second, 0, &wire.Pulse{Stamp: stamps(second)}, false)
		g.Scanned(inReach)
		return math.Round(SecondsBetween(0, g.Pulse.Changed))
	}
	a, b := radio.Sighting{Peer: 1, Signal: 7}, radio.Sighting{Peer: 2, Signal: 3}
	scan(a, b)
	if g.Heard(time.Second, 1, &wire.Pulse{Depth: 9}, false); scan(b, a) != 1 {
		t.Error("a new link, or a scan in another order, counted as a change")
	}
	if b.Signal = 5; scan(a) != 1 || scan(b) != 1 || scan(a, b) != 1 {
		t.Error("a missed sighting or a flickering signal counted as a change")
	}
	if b.Signal = 0; scan(a, b) != 6 || scan(a, b, radio.Sighting{Peer: 3}) != 7 {
		t.Error("a much weaker signal or a new peer did not count as a change")
	}
	for range longestGap - 1 {
		scan(a, b)
	}
	if at := scan(a, b); at != 8 {
		t.Errorf("a peer that was gone at 8 s was taken to have gone at %v", at)
	}
	if g.Heard(23*time.Second, 1, &wire.Pulse{Depth: 9, Stamp: stamps(22), Changed: stamps(22)}, false); scan(a, b) != 22 {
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
		for now := Period; now < 10*time.Second; now += Period {
			g.Heard(now, 0, &c.theirs, false)
			for range 10 {
				g.Gained(1)
			}
			g.Advance(now, 5000)
			g.Update(now, Own{})
		}
		if p := g.Pulse; p.CatchingUp != c.catchingUp || p.Ceiling > 0 != c.asks {
			t.Errorf("beside one that is %s: catching up %t, with a ceiling of %.0f", name, p.CatchingUp, p.Ceiling)
		}
	}
}

func TestAGapThatGetsNothingDoesNotBringThePostToAHalt(t *testing.T) {
	var tablet catchUp
	pulse, pace := &wire.Pulse{Stamp: stamps(1000), Pace: 50}, 50.0
	for range 5 * time.Minute / Period {
		tablet.gained = pace * Period.Seconds()
		if ceiling, _ := tablet.update(Period.Seconds(), 0, Own{Awaited: 100_000, Inflow: 400}, pulse, nil); ceiling > 0 {
			pace = min(ceiling, 50)
		}
	}
	if pace < 24 || pace > 26 {
		t.Errorf("the pace ended at %.1f", pace)
	}
}

func TestATabletThatWaitedForItsCardDatesTheChangeFromItsStart(t *testing.T) {
	for waited, want := range map[float64]float64{16: 16, 100: attachTime.Seconds()} {
		var tablet catchUp
		tablet.ask(waited, 0, 0, &wire.Pulse{})
		pulse := &wire.Pulse{Stamp: stamps(200), Pace: 40}
		tablet.away = true
		tablet.ask(Period.Seconds(), 1000, 0, pulse)
		if got := SecondsBetween(pulse.Changed, pulse.Stamp); math.Abs(got-want) > 0.2 {
			t.Errorf("first in touch %g s after its start, it dated the change %.1f s back, want %g", waited, got, want)
		}
	}
}

func TestABacklogIsNotGivenUpWhileNewLinksAreSlow(t *testing.T) {
	for lag, want := range map[uint64]float64{3000: 80, 30_000: 0} {
		tablet, ceiling := catchUp{active: true, links: 2}, 0.0
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(100), Pace: 400}
		for range int(3 / Period.Seconds()) {
			tablet.gained = 42 * Period.Seconds()
			ceiling, _ = tablet.update(Period.Seconds(), lag, Own{Inflow: 50}, pulse, nil)
		}
		if ceiling != want {
			t.Errorf("lacking %d on two links that bring 42 a second so far, it asked for a pace of %.0f, want %.0f", lag, ceiling, want)
		}
	}
}

// The backlog is just short by the tablet's links, and long by an average that includes their slow start.
func TestABacklogIsNotMadeLongWhileLinksGetGoing(t *testing.T) {
	const inflow, offered = 281, 450
	tablet, lag, head := catchUp{active: true}, 44.7*inflow, 50_000.0
	for at, dt := 0.0, Period.Seconds(); at < 60; at += dt {
		pulse := &wire.Pulse{Stamp: stamps(100 + at), Changed: stamps(100), Head: uint64(head), ChangedHead: 50_000, Pace: offered}
		tablet.gained = min(0.7+at/30, 0.97) * inflow * dt
		lag -= tablet.gained
		pace, _ := tablet.update(dt, uint64(lag), Own{Inflow: inflow}, pulse, nil)
		if !tablet.active {
			return
		}
		if !Lower(pace, offered) {
			pace = offered
		}
		lag, head = lag+pace*dt, head+pace*dt
	}
	t.Errorf("after a minute it lacks %.0f packets", lag)
}

func TestABacklogThatTheLiveRunJumpsKeepsThePostSlow(t *testing.T) {
	var tablet catchUp
	pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(96), Head: 1400, Pace: 700, Intake: 40}
	ask := func(lag, awaited uint64) float64 {
		tablet.gained = 40 * Period.Seconds()
		ceiling, _ := tablet.update(Period.Seconds(), lag, Own{Awaited: awaited, Inflow: 700}, pulse, nil)
		return ceiling
	}
	for lag := uint64(700); lag < 2100; lag += 20 {
		if ceiling := ask(lag, 0); ceiling != 0 {
			t.Fatalf("while the window held it, it asked for a pace of %.0f", ceiling)
		}
	}
	if ceiling := ask(0, 2100); !Lower(ceiling, 5) {
		t.Errorf("with 52 s of its intake to fetch, it asked for a pace of %.0f", ceiling)
	}
}

func TestAShortBacklogStaysShortThroughNoiseInItsLinksRates(t *testing.T) {
	tablet := catchUp{active: true}
	pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(100), Pace: 80}
	for _, inflow := range []float64{80, 69} {
		for range 5 * time.Second / Period {
			tablet.gained = 72 * Period.Seconds()
			tablet.update(Period.Seconds(), 3340, Own{Inflow: inflow}, pulse, nil)
		}
		if !tablet.short {
			t.Errorf("it took 42 s of its links for a long backlog when they read %g", inflow)
		}
	}
}

func TestOnlyATabletWithNoBetterLinksToComeBrakesAtOnce(t *testing.T) {
	for name, c := range map[string]struct {
		slots  int
		calm   float64
		brakes bool
	}{"no other peers": {0, 1, true}, "peers to spare": {4, 1, false}, "they did not help": {4, warmUp + 1, true}} {
		tablet := catchUp{active: true, links: 1, slots: c.slots}
		pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(100 - c.calm), Pace: 600}
		var got float64
		for range time.Second / Period {
			tablet.gained = 400 * Period.Seconds()
			got, _ = tablet.update(Period.Seconds(), 24_000, Own{Inflow: 530}, pulse, nil)
		}
		if Lower(got, 600) != c.brakes {
			t.Errorf("%s: it asked for a pace of %.0f", name, got)
		}
	}
}

func TestALeapOfThePaceDoesNotMakeALongLagLookCurrent(t *testing.T) {
	tablet := catchUp{active: true}
	tablet.ask(2, 9000, 0, &wire.Pulse{Pace: 400})
	if tablet.ask(1, 9000, 0, &wire.Pulse{Pace: 20_000}); !tablet.active {
		t.Error("the post would wait for all of its 22 s")
	}
}

func TestATabletThatThePostWaitedForLeavesTheWindowOnlyWithACeiling(t *testing.T) {
	var tablet catchUp
	var ceiling float64
	pulse := &wire.Pulse{Stamp: stamps(100), Changed: stamps(80), Pace: 40, HoldingBack: true}
	for at := Period; at <= 10*time.Second; at += Period {
		tablet.gained = 40 * Period.Seconds()
		ceiling, _ = tablet.update(Period.Seconds(), 0, Own{Awaited: 9000, Inflow: 40, Yielding: at > 9*time.Second}, pulse, nil)
	}
	if !tablet.active || !Lower(ceiling, 40) {
		t.Errorf("behind a link of 40 it asked for a pace of %.0f", ceiling)
	}
}

func TestABacklogIsNotMadeLongWhileItsReadersPlaceIsUnknown(t *testing.T) {
	tablet := catchUp{active: true, links: 1}
	ask := func(from, to float64, lag uint64, unplaced bool) (ceiling float64) {
		for at := from; at < to; at += Period.Seconds() {
			tablet.gained = 40 * Period.Seconds()
			pulse := &wire.Pulse{Stamp: stamps(100 + at), Changed: stamps(100), Head: 6500, ChangedHead: 6500, Pace: 400}
			ceiling, _ = tablet.update(Period.Seconds(), lag, Own{Inflow: 40, Unplaced: unplaced}, pulse, nil)
		}
		return ceiling
	}
	if ceiling := ask(0, 5, 6500, true); !Lower(ceiling, 41) {
		t.Errorf("behind a link of 40 it asked for a pace of %.0f", ceiling)
	}
	if ask(5, 6, 1400, false); !tablet.short {
		t.Error("its reader lacks 35 s, and it took that for a long backlog")
	}
}

func TestACrowdLetsNoLongBacklogGrow(t *testing.T) {
	const intake, pace = 30, 200
	for _, inCrowd := range []bool{true, false} {
		tablet, ceiling := catchUp{active: true}, 0.0
		for at := 0.0; at < 12; at += Period.Seconds() {
			made := uint64(pace * at)
			pulse := &wire.Pulse{Stamp: stamps(100 + at), Changed: stamps(100), Head: 5000 + made, ChangedHead: 5000, Pace: pace, Intake: intake}
			tablet.gained, tablet.load.rate = intake*Period.Seconds(), pace
			ceiling, _ = tablet.update(Period.Seconds(), 3000+made-uint64(intake*at), Own{InCrowd: inCrowd}, pulse, nil)
		}
		if Lower(ceiling, intake) != inCrowd {
			t.Errorf("in a crowd %v: with an intake of %d it asked for a pace of %.0f", inCrowd, intake, ceiling)
		}
	}
}

func TestAGapThatAJumpLeftIsOwedWithinTheMinute(t *testing.T) {
	const pace = 700
	for lagBefore, short := range map[uint64]bool{2 * pace: true, 0: false} {
		var tablet catchUp
		for at := 0.0; at < 6; at += Period.Seconds() {
			pulse := &wire.Pulse{Stamp: stamps(120 + at), Changed: stamps(100), Head: 20_000 + uint64(pace*at), ChangedHead: 6000, Pace: pace, Intake: pace}
			lag, self := lagBefore, Own{Inflow: pace}
			if at > 3 {
				lag, self.Awaited = 0, 2*pace
			}
			tablet.gained = pace * Period.Seconds()
			tablet.update(Period.Seconds(), lag, self, pulse, nil)
		}
		if tablet.short != short {
			t.Errorf("it lacked %d packets before it had a gap, and that is due: %v", lagBefore, tablet.short)
		}
	}
}

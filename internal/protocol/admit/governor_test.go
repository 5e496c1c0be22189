package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

const second = time.Second

// What can the cut carry?

func TestThePaceFindsTheCutWithinAMinuteOfEachChange(t *testing.T) {
	for spread, cuts := range map[bool][]float64{false: {700, 40, 700, 120, 300, 40, 1200}, true: {700, 120, 300, 40, 1200}} {
		f := newFunnel()
		f.spread = spread
		for _, cut := range cuts {
			f.change().run(flatOut, cut, time.Minute)
			if o := f.run(flatOut, cut, 20*second); o.crossed < 0.95*cut || o.backlog > 3*cut {
				t.Errorf("spread %v: a cut of %v carried %.0f a second, with up to %.1f s waiting", spread, cut, o.crossed, o.backlog/cut)
			}
		}
	}
}

func TestAFasterPathIsFoundThoughNoScanChanges(t *testing.T) {
	f := newFunnel()
	f.metered, f.total = true, 50
	f.run(flatOut, 50, time.Minute)
	f.run(flatOut, 300, 30*second)
	if o := f.run(flatOut, 300, 20*second); o.crossed < 0.95*300 {
		t.Errorf("half a minute after the cut rose from 50 to 300, it carried %.0f a second", o.crossed)
	}
}

func TestAPostInAnotherSpeakersCrowdFindsTheCut(t *testing.T) {
	f := newFunnel()
	f.overhears, f.total = true, 0
	f.tamper = func(worst *wire.Worst) { worst.Inflow = 200 }
	f.run(flatOut, 100, time.Minute)
	if o := f.run(flatOut, 100, 20*second); o.crossed < 95 {
		t.Errorf("a cut of 100 carried %.0f a second", o.crossed)
	}
}

func TestALateSearchOnAFullChannelTakesSmallSteps(t *testing.T) {
	c := cut{peak: 100, tested: true}
	c.search(reading{Post: Post{ChannelFull: true}, dt: Period.Seconds(), pressed: true, calm: 58, queue: 0.6, carried: 100, bound: 200}, 0.8)
	if c.rate > 110 {
		t.Errorf("it plans for %.0f a second, on a channel that 100 fill", c.rate)
	}
}

func TestASearchAnswersNoLessThanItHasSeenCarried(t *testing.T) {
	f := newFunnel()
	f.run(flatOut, 400, time.Minute)
	c := &f.pacer.governor.(*governor).cut
	for f.change().run(flatOut, 400, 5500*time.Millisecond); !c.found; {
		f.run(flatOut, 150, Period) // a plan past the cut jams the mesh
	}
	if c.rate < 0.95*400 {
		t.Errorf("it took a cut of 400 for one of %.0f", c.rate)
	}
}

func TestAWaitForThePostsDiskIsNotTakenForTheCut(t *testing.T) {
	f := newFunnel()
	f.late = 100 * time.Millisecond
	f.run(flatOut, 600, time.Minute)
	f.run(100, 600, 10*second)
	f.change().run(100, 600, time.Minute)
	f.diskGap = 2 * second
	if f.run(flatOut, 600, 1900*time.Millisecond); f.pacer.governor.(*governor).cut.peak < 0.9*600 {
		t.Error("the mesh has had nothing to carry, and its peak fell")
	}
}

func TestAnIdleMeshLeavesTheEstimateAsItIs(t *testing.T) {
	for _, cut := range []float64{60, 900} {
		f := newFunnel()
		f.run(flatOut, cut, time.Minute)
		for range 5 {
			f.run(1, cut, 40*second)
			if o := f.run(flatOut, cut, 4*second); o.crossed < 0.9*cut || o.backlog > cut {
				t.Fatalf("a storm crossed a cut of %v at %.0f a second, with %.0f waiting", cut, o.crossed, o.backlog)
			}
		}
	}
}

func TestTheEstimateGoesWithTheTabletThatSetIt(t *testing.T) {
	f := newFunnel()
	f.run(flatOut, 300, time.Minute)
	f.change().run(flatOut, 100, 15*second)
	f.backlog = 0
	f.change().run(flatOut, 300, 3*second)
	if o := f.run(flatOut, 300, 5*second); o.crossed < 0.9*300 {
		t.Errorf("3 s after a slow tablet left, %.0f a second crossed a cut of 300", o.crossed)
	}
}

func lan() *funnel {
	f := newFunnel()
	f.late, f.total, f.spread = 0, 300_000, true
	return f
}

func TestThePaceFillsALANInTwoSeconds(t *testing.T) {
	f := lan()
	if f.run(flatOut, 50_000, 2*second); f.pacer.Limit() < 30_000 {
		t.Errorf("the limit is %.0f", f.pacer.Limit())
	}
}

func TestARadioBetweenTwoLANsIsNotFlooded(t *testing.T) {
	if o := lan().run(flatOut, 400, time.Minute); o.backlog > 3*400 {
		t.Errorf("%.0f packets waited before a cut of 400", o.backlog)
	}
}

// How far behind may a tablet be?

func TestAShortDipWaitsBeforeItAndCostsNobodyElse(t *testing.T) {
	for cut, lasts := range map[float64]time.Duration{40: 2 * second, 150: 4 * second, 250: 12 * second} {
		f := newFunnel()
		f.run(300, 600, time.Minute)
		if o := f.change().run(300, cut, lasts); o.admitted < 0.99*300 {
			t.Errorf("through %v at %v the post admitted %.0f of 300 a second", lasts, cut, o.admitted)
		}
		if f.change().run(300, 600, 10*second); f.pile+f.backlog > 10 {
			t.Errorf("10 s after %v at %v, %.0f packets still waited", lasts, cut, f.pile+f.backlog)
		}
	}
}

func TestACutThatFellUnderALoadThatFittedIsNotFlooded(t *testing.T) {
	for _, load := range []float64{60, 100, 160} {
		f := newFunnel()
		f.late = 400 * time.Millisecond
		f.run(200, 400, 10*second)
		f.change().run(15, 40, 70*second)
		if o := f.run(load, 40, 30*second); o.backlog > 4.5*40 {
			t.Errorf("offered %v a second, a cut of 40 had %.1f s waiting", load, o.backlog/40)
		}
	}
}

func TestALastingFallIsPaidBackGentlyAndInTime(t *testing.T) {
	f := newFunnel()
	f.run(300, 600, time.Minute)
	f.change().run(300, 150, 10*second)
	for range 4 {
		if o := f.run(300, 150, 10*second); o.admitted < 0.8*150 {
			t.Errorf("at %v the post admitted %.0f a second to a cut of 150", f.now, o.admitted)
		}
	}
	f.run(300, 150, 10*second)
	if o := f.run(300, 150, 20*second); o.backlog > 3*150 || o.crossed < 0.95*150 {
		t.Errorf("a minute after the fall %.0f packets waited, and %.0f a second crossed", o.backlog, o.crossed)
	}
}

func TestAnOverloadGetsNoCreditSoThatOrdersOvertakeAtThePost(t *testing.T) {
	if o := newFunnel().run(120, 60, 30*second); o.backlog > 5*60 {
		t.Errorf("%.1f s waited before the cut", o.backlog/60)
	}
}

func TestTheWindowCountsWhatReadersLack(t *testing.T) {
	f := newFunnel()
	f.run(100, 300, 2*time.Minute)
	stuck := f.pulse.Head
	f.tamper = func(w *wire.Worst) { w.Lag = f.pulse.Head - stuck }
	f.run(100, 300, 30*second)
	if lacks := f.pulse.Head - stuck; lacks > 1200 {
		t.Errorf("the post went on until readers lacked %d packets, since the ranks kept up", lacks)
	}
}

// Is a tablet too far behind for that?

func TestACeilingTeachesNothingOfTheCut(t *testing.T) {
	f := newFunnel()
	f.run(flatOut, 300, time.Minute)
	f.tamper = func(w *wire.Worst) { w.Ceiling = 25 }
	if f.run(flatOut, 300, 2*second); f.run(flatOut, 300, 20*second).admitted > 26 {
		t.Error("the ceiling was passed")
	}
	f.tamper = nil
	if f.run(flatOut, 300, 2*second); f.run(flatOut, 300, 2*second).admitted < 0.95*300 {
		t.Errorf("just after the ceiling lifted the limit is %.0f", f.pacer.Limit())
	}
}

func TestATabletThatBecomesCurrentIsTakenForTheCut(t *testing.T) {
	f := newFunnel()
	f.run(flatOut, 600, time.Minute)
	f.tamper = func(w *wire.Worst) { w.Ceiling, w.Reach = 4, 40 }
	f.run(flatOut, 600, 5*second)
	f.tamper = nil
	if o := f.run(flatOut, 40, 20*second); o.backlog > 3*40 || o.crossed < 0.85*40 {
		t.Errorf("it was left %.0f packets behind, and got %.0f a second", o.backlog, o.crossed)
	}
}

func TestOnlyAFewMayBeLeftBehindAndOnlyWhileTheSiteChanges(t *testing.T) {
	for _, c := range []struct {
		behind float64
		calm   time.Duration
		want   bool
	}{{1, 3 * second, true}, {5, 3 * second, false}, {1, time.Minute, false}} {
		f := newFunnel()
		f.run(300, 600, time.Minute)
		f.tamper = func(w *wire.Worst) { w.Behind = c.behind }
		if f.change().run(300, 600, c.calm); f.pulse.Lenient != c.want {
			t.Errorf("with %v of 20 behind, %v after a change, lenient is %t", c.behind, c.calm, f.pulse.Lenient)
		}
	}
}

func TestThePostRisesSlowlyOnlyWhileAReturnCouldBeOwed(t *testing.T) {
	r, most := restraint{base: 40, tablets: 5}, 0.0
	for range 40 * time.Second / Period {
		if most = r.follow(min(most, 3200)*Period.Seconds(), 4); r.made < 45*40 && most > 3.2*40 {
			t.Fatalf("the pace may be %.0f when a tablet on 40 a second lacks %.0f", most, r.made)
		}
	}
	if most < 3200 {
		t.Errorf("the pace is held at %.0f after 40 s", most)
	}
}

func TestThePostRisesAtOnceWhenTheCutDoesAndNoTabletHasGone(t *testing.T) {
	f := newFunnel()
	f.run(300, 600, time.Minute)
	f.change().run(300, 40, 25*second)
	f.change().run(300, 600, 4*second)
	if o := f.run(300, 600, 5*second); o.crossed < 300 {
		t.Errorf("4 s after a cut of 40 became 600, %.0f a second crossed", o.crossed)
	}
}

func TestNoLimitOfThePostsOwnGoesUnderTheLeastRate(t *testing.T) {
	f := newFunnel()
	f.pacer.MinRate = 600
	f.tamper = func(w *wire.Worst) { w.Tablets = 2 } // most of the roster is away
	if o := f.run(flatOut, 40, 30*second); o.admitted < 0.98*600 {
		t.Errorf("with a least rate of 600 the post admitted %.0f a second", o.admitted)
	}
}

func TestACableThatReadsFastUntilItIsLoadedIsNotFlooded(t *testing.T) {
	f := lan()
	f.tamper = func(w *wire.Worst) { w.Narrowest = 100_000 }
	f.run(1, 40, time.Minute)
	if o := f.run(flatOut, 40, 20*second); o.backlog > 8*40 {
		t.Errorf("%.0f packets waited before a cut of 40", o.backlog)
	}
}

func TestASearchEndsThoughEveryStormIsShort(t *testing.T) {
	const cut = 400
	f := newFunnel()
	f.late = 2 * second
	for storm := range 8 {
		o := f.run(flatOut, cut, 7*second)
		if storm >= 4 && (o.admitted > headroom*cut || o.crossed < 0.9*cut) {
			t.Errorf("in storm %d the post admitted %.0f a second, and %.0f crossed a cut of %d", storm, o.admitted, o.crossed, cut)
		}
		f.run(1, cut, 13*second)
	}
}

func TestAPeakThatReadHighDoesNotSetThePlan(t *testing.T) {
	c := cut{peak: 43}
	if c.conclude(reading{bound: 700, shortfall: 1 - 39.0/46}, 46); c.rate < 39 || c.rate > headroom*39 {
		t.Errorf("39 of a plan of 46 was met, and links are to plan for %.1f", c.rate)
	}
}

func TestThePostDoesNotSlowForTheLengthOfTheWay(t *testing.T) {
	if slowed := slowing(reading{trip: 8}, 300); slowed != 0 {
		t.Errorf("with nothing waiting anywhere, the post slows by %.0f%%", 100*slowed)
	}
}

func TestAStallDoesNotEndASearch(t *testing.T) {
	r := reading{calm: 70, pressed: true, trip: 2, carried: 7, shortfall: 0.14}
	c := cut{former: 50, peak: 7, rate: 8, spell: 60, steady: 1}
	if c.overshot(r) {
		t.Error("a second after the peak fell from 50 to 7, that was taken for the cut")
	}
	if c.steady = 10; !c.overshot(r) {
		t.Error("ten seconds later, the search still went on")
	}
}

func TestLinksAreLessPatientOnlyAtTheStartOfAStorm(t *testing.T) {
	for name, test := range map[string]struct{ before, pressedFor, want float64 }{
		"a storm has begun":            {4, 2, stormPatience},
		"it has gone on":               {4, 8, 1},
		"the load rose slowly to that": {250, 2, 1},
	} {
		c := cut{found: true, rate: 300, peak: 300, mark: 300}
		r := reading{dt: Period.Seconds(), calm: 100, running: 100, bound: 1000, trip: 1, queue: quietQueue, made: test.before, carried: test.before}
		for range 10 * second / Period {
			c.follow(r, 0, 0)
		}
		r.pressed, r.made, r.carried = true, 300, 300
		for range int(test.pressedFor / r.dt) {
			c.follow(r, 0, 0)
		}
		if got := patience(r, &c); got != test.want {
			t.Errorf("%s: patience is %g, want %g", name, got, test.want)
		}
	}
}

func TestABetterLinkForTheTabletThatWasTheCutIsUsedAtOnce(t *testing.T) {
	f, inflow := newFunnel(), 350.0
	f.late = 100 * time.Millisecond
	f.tamper = func(w *wire.Worst) { w.Inflow, w.Queue = inflow, w.Queue+quietQueue/2 }
	f.run(flatOut, inflow, time.Minute)
	inflow = 700
	f.run(flatOut, inflow, 5*second)
	if o := f.run(flatOut, inflow, 2*second); o.crossed < 0.95*inflow {
		t.Errorf("5 s after its links came to bring 700 a second, %.0f crossed", o.crossed)
	}
}

func TestACollapseIsNotTakenForAMendedLoop(t *testing.T) {
	c := cut{peak: 330, best: 700, leapDue: true}
	if c.leap(reading{pressed: true, calm: calmTime, bound: 720, carried: 40}); c.leaping > 0 {
		t.Errorf("links are to plan for %.0f, though the cut has just fallen to 40", c.guess)
	}
}

func TestABacklogThatComesInLumpsLeavesTheNarrowestLinkAsThePeak(t *testing.T) {
	c := cut{peak: 60}
	for range 3 * second / Period {
		c.followPeak(reading{dt: Period.Seconds(), busy: true, narrowest: 39}, 2, 5)
	}
	if c.peak != 39 {
		t.Errorf("the peak is %.0f", c.peak)
	}
}

func TestNoMoreThanTheSurgeGoesInAfterAChange(t *testing.T) {
	const usual, flow = 1200, 700
	for extra, want := range map[float64]float64{mostSurge / 2: 1, mostSurge + 1: 0} {
		d := ride{on: true, lasting: flow}
		rate, got := d.follow(reading{running: 100, changed: true, trip: 1.0 * usual / flow, outstanding: usual + extra}, 0, flow)
		if got != want || want == 0 && rate > 0 {
			t.Errorf("with %g packets more than usual on their way, %.2f of the rate goes in", extra, got)
		}
	}
}

func TestATabletThatBecomesCurrentAtTheKnownCutStartsNoSearch(t *testing.T) {
	f := newFunnel()
	f.run(flatOut, 40, 2*time.Minute)
	f.tamper = func(w *wire.Worst) { w.Ceiling, w.Reach = 30, 40 }
	f.run(flatOut, 40, 5*second)
	f.tamper = nil
	if f.run(flatOut, 40, 2*second); f.pulse.Pace > gentle*40 {
		t.Errorf("links plan for %.0f on a cut of 40", f.pulse.Pace)
	}
}

func TestANewPostDoesNotRaceAheadOfASlowTabletThatHasJustGone(t *testing.T) {
	f := newFunnel()
	f.late = 100 * time.Millisecond
	f.run(flatOut, 40, 3*second)
	f.backlog, f.tamper = 0, func(w *wire.Worst) { w.Tablets-- }
	if o := f.run(flatOut, 400, 10*second); o.admitted > 4*40 {
		t.Errorf("the post admitted %.0f a second", o.admitted)
	}
}

func TestLinksThatQueueUnderALoadThatFitsAreGivenSlack(t *testing.T) {
	for queue, most := range map[float64]float64{0.6: 0.85, 1: 0.76} {
		f := newFunnel()
		f.run(flatOut, 100, time.Minute)
		f.tamper = func(w *wire.Worst) { w.Queue = queue }
		if f.run(60, 100, 30*second); 60/f.pulse.Pace > most {
			t.Errorf("with %g s queued, links that thin are %.0f%% full", queue, 100*60/f.pulse.Pace)
		}
	}
}

package admit

import (
	"testing"

	"tidecast/internal/protocol/wire"
)

// Each tablet returns lacking 40 s of its intake of 400, which no post that went on could leave time for.
func TestThePostIsNotSlowedWhereTheLoadFits(t *testing.T) {
	for name, c := range map[string]struct {
		load    float64
		waiting bool
		self    Own
		slowed  bool
	}{
		"half of its intake":                  {load: 200, self: Own{Inflow: 410}},
		"70% of its links":                    {load: 287, self: Own{Inflow: 410}},
		"85% of its links":                    {load: 349, self: Own{Inflow: 410}, slowed: true},
		"flat out on a narrower cut":          {load: 200, waiting: true, self: Own{Inflow: 410}, slowed: true},
		"poor links, with better to be had":   {load: 600, self: Own{Inflow: 410, BestInflow: 1600}},
		"good links behind a narrow crossing": {load: 600, self: Own{Inflow: 1600, BestInflow: 1600}, slowed: true},
		"slow, among current tablets":         {load: 600, self: Own{Inflow: 1600, BestInflow: 1600, CurrentInflow: 1600}},
		"slow, with one current tablet near":  {load: 600, self: Own{Inflow: 1600, BestInflow: 1600, CurrentInflow: 400}, slowed: true},
	} {
		tablet, lag, head, pace, slowed := catchUp{active: true}, 16_000.0, 50_000.0, c.load, false
		for at, dt := 0.0, Period.Seconds(); at < deadline; at += dt {
			tablet.gained = 400 * dt
			lag, head = lag+(pace-400)*dt, head+pace*dt
			pulse := &wire.Pulse{
				Stamp: stamps(100 + at), Changed: stamps(100), Head: uint64(head), ChangedHead: 50_000,
				Pace: headroom * pace, Intake: 400, HoldingBack: c.waiting || pace < c.load,
			}
			if pace, _ = tablet.update(dt, uint64(max(lag, 0)), c.self, pulse, nil); !Lower(pace, c.load) {
				pace = c.load
			}
			slowed = slowed || pace < c.load
		}
		if slowed != c.slowed {
			t.Errorf("%s: it slowed the post: %v", name, slowed)
		}
		if c.slowed && c.load < 400 && tablet.active {
			t.Errorf("%s: it still lacks %.0f packets", name, lag)
		}
	}
}

func TestALoadThatBeginsAfterTheReturnIsSeenUnderACeiling(t *testing.T) {
	var l load
	pulse, dt := &wire.Pulse{}, Period.Seconds()
	for at := 0.0; at < 6; at += dt {
		if at > 3 {
			pulse.Pace, pulse.Head = 400, pulse.Head+uint64(400*dt)
		}
		l.follow(dt, pulse, 500)
	}
	if l.fitsIn(400, Own{}) > 0 {
		t.Errorf("it took a load of 400 for one of %.0f", l.rate)
	}
}

// The post is offered 200 a second throughout, and can take in 300.
func TestAPauseOfThePostAndItsPileLeaveTheLoadAsItWas(t *testing.T) {
	for _, pause := range []float64{3.3, 10, 30} {
		var l load
		pulse, head, dt := &wire.Pulse{Pace: 210}, 0.0, Period.Seconds()
		for at := 0.0; at < 120; at += dt {
			if at < 10 || at > 10+pause {
				head = min(head+300*dt, 200*at)
				pulse.Stamp, pulse.Head, pulse.HoldingBack = stamps(at)+1, uint64(head), head < 200*at
			}
			if l.follow(dt, pulse, 0); at > 5 && (l.rate < 190 || l.rate > 210 || l.waiting > 0.1) {
				t.Fatalf("paused for %g s: at %.1f s the load reads %.0f, and offers wait %.2f of the time", pause, at, l.rate, l.waiting)
			}
		}
	}
}

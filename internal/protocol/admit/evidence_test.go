package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// Each tablet returns lacking 40 s of its intake of 400, under a load of 390 that no post could keep up and have it current in time.
func TestATabletSlowsThePostOnlyOnEvidenceThatItsLinksAreFull(t *testing.T) {
	for name, c := range map[string]struct {
		self    Own
		late    time.Duration // in each second
		rated   float64       // its links, before it was late
		leader  *wire.Pulse
		trouble Trouble
	}{
		"full links":                    {self: Own{Inflow: 410, Supply: 410}},
		"a full crossing":               {self: Own{Inflow: 1600, Supply: 410}},
		"a little late":                 {self: Own{Inflow: 410, Supply: 410}, late: 100 * time.Millisecond},
		"starved":                       {self: Own{Inflow: 600, Supply: 600}, late: 500 * time.Millisecond, trouble: Starved},
		"starved from its start":        {self: Own{Inflow: 410, Supply: 410}, late: 500 * time.Millisecond},
		"starved, on full links":        {self: Own{Inflow: 410, Supply: 410}, late: 500 * time.Millisecond, rated: 410},
		"starved, on links talked down": {self: Own{Inflow: 410, Supply: 410}, late: 500 * time.Millisecond, rated: 600, trouble: Starved},
		"starved, with more to be had":  {self: Own{Inflow: 410, Supply: 410, CurrentInflow: 700}, late: 500 * time.Millisecond, rated: 410, trouble: Starved},
		"starved, in a crowd":           {self: Own{Inflow: 410, InCrowd: true}, late: 500 * time.Millisecond, rated: 410, trouble: Starved},
		"links with room":               {self: Own{Inflow: 1600, Supply: 1600}, trouble: Slack},
		"a gap, on links with room":     {self: Own{Inflow: 1600, Supply: 1600, Awaited: 1}, trouble: Slack},
		"one link, with more to be had": {self: Own{Inflow: 410, Supply: 410, CurrentInflow: 1600}, trouble: Slack},
		"level with one that is behind": {self: Own{Inflow: 410}, leader: &wire.Pulse{CatchingUp: true}, trouble: Following},
	} {
		for _, c.self.WaitsForAll = range []bool{false, true} {
			tablet, lag, head, slowed := catchUp{away: true, evidence: evidence{rated: c.rated}}, 16_000.0, 50_000.0, false
			for at, dt := 0.0, Period.Seconds(); at < 50; at += dt {
				tablet.gained, tablet.evidence.missed = 400*dt, time.Duration(float64(c.late)*dt)
				lag, head = lag-10*dt, head+390*dt
				pulse := &wire.Pulse{Stamp: stamps(100 + at), Changed: stamps(100), Head: uint64(head), ChangedHead: 50_000, Pace: 410, Intake: 400, HoldingBack: true}
				ceiling, _ := tablet.update(dt, uint64(lag), c.self, pulse, c.leader)
				slowed = slowed || at > linking+1 && Lower(ceiling, 390)
			}
			if tablet.trouble != c.trouble || slowed != (c.trouble == NoTrouble || c.self.WaitsForAll) {
				t.Errorf("%s, where the post waits for all (%t): its trouble is %d, and it slowed the post: %t", name, c.self.WaitsForAll, tablet.trouble, slowed)
			}
		}
	}
}

func TestOneFreezeIsNotStarvation(t *testing.T) {
	for _, c := range []struct {
		frozen, every time.Duration
		starved       bool
	}{
		{1500 * time.Millisecond, time.Minute, false},
		{30 * time.Millisecond, 50 * time.Millisecond, false},
		{280 * time.Millisecond, 400 * time.Millisecond, true},
		{1500 * time.Millisecond, 2 * time.Second, true},
	} {
		g, starved := NewGauge(0, 1, 4), false
		for now, due := time.Duration(0), time.Duration(0); now < 30*time.Second; now += time.Millisecond {
			if now%c.every < c.frozen {
				continue
			}
			if g.Woke(now, due); g.Advance(now, 0) {
				g.Update(now, Own{})
			}
			due, starved = now+time.Millisecond, starved || g.catchUp.evidence.starved
		}
		if starved != c.starved {
			t.Errorf("frozen for %v of every %v, it was starved: %t", c.frozen, c.every, starved)
		}
	}
}

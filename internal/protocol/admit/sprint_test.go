package admit

import (
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// lan offers all that the post will take, over fast links with a cut somewhere among them. It returns the last
// limit and the largest backlog.
func lan(cut float64, span time.Duration) (limit, most float64) {
	const step = 5 * time.Millisecond
	pacer, pulse, backlog := NewPacer(0, 0, NewGovernor()), wire.Pulse{}, 0.0
	pacer.Update(step, &pulse, 300_000) // the post is up before its publisher
	for now := 2 * step; now <= span; now += step {
		admitted := pacer.Allowance(now)
		pacer.Spend(now, admitted, 1000)
		backlog = max(backlog+float64(admitted)-cut*step.Seconds(), 0)
		most = max(most, backlog)
		if pulse.Head += uint64(admitted); now%Period == 0 {
			pulse.Worst = wire.Worst{Lag: uint64(backlog), Held: pulse.Head - uint64(backlog), Echo: pulse.Stamp}
			pacer.Update(now, &pulse, 300_000)
		}
	}
	return pacer.Limit(), most
}

func TestThePaceFillsALANInTwoSeconds(t *testing.T) {
	if limit, _ := lan(50_000, 2*time.Second); limit < 30_000 {
		t.Errorf("the limit is %.0f", limit)
	}
}

func TestARadioBetweenTwoLANsIsNotFlooded(t *testing.T) {
	if _, most := lan(400, time.Minute); most > 3*400 {
		t.Errorf("%.0f packets waited before a cut of 400", most)
	}
}

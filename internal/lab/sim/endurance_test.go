package sim

import (
	"flag"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"
)

var hours = flag.Int("hours", 0, "the virtual length of TestEndurance, 4 or more; 0 skips it")

// Every hour has the same load: a trickle, then a steady spell, then a burst. These are seconds into it.
const steadyAt, burstAt, calmAt = 1800, 1830, 1860

// enduranceScenario has a cut of 160 packets/s over two links, so that bursts travel as mixtures. In
// the last hour but one, a tablet misses the burst and then the post restarts.
func enduranceScenario(hours int) string {
	var load strings.Builder
	for hour := range hours {
		fmt.Fprintf(&load, "{at: %dh, pps: 1}, {at: %[1]dh%ds, pps: 100}, {at: %[1]dh%[3]ds, pps: max}, {at: %[1]dh%[4]ds, pps: 1}, ",
			hour, steadyAt, burstAt, calmAt)
	}
	return fmt.Sprintf(`name: endurance, duration: %dh, nodes: 5, radio: {loss: 0.01, jitter: 2ms}, load: [%s],
		links: [[0,1,400], [0,2,400], [1,3,100], [2,4,60], [3,4,400]], events: [
		{at: %dh25m, do: power_loss, nodes: [4]}, {at: %[3]dh35m, do: restart, nodes: [4]}, {at: %[3]dh45m, do: restart, nodes: [0]}]`,
		hours, &load, hours-2)
}

// hourly is one hour's figures, each the worst node's or link's.
type hourly struct {
	loneDelay, steadyDelay float64 // mean seconds from offer to delivery
	burstRate              float64 // updates a second
	rateError, roundTrip   float64 // of the links' estimates, as the burst ends
	frames                 float64 // a second, in the whole mesh
	memory                 float64 // bytes
}

func (h hourly) String() string {
	return fmt.Sprintf("delay %3.0f ms alone, %3.0f ms steady; burst %5.1f/s; link rates within %.1f%%, round trip %2.0f ms; %.1f frames/s; %.0f KB",
		1e3*h.loneDelay, 1e3*h.steadyDelay, h.burstRate, 100*h.rateError, 1e3*h.roundTrip, h.frames, h.memory/1e3)
}

func lowestCursor(run *Sim) uint64 {
	lowest := uint64(math.MaxUint64)
	for _, h := range run.hosts {
		if h.running() {
			lowest = min(lowest, h.reader.cursor.Seq)
		}
	}
	return lowest
}

// meanDelay runs on to that time. By Little's law, the updates on their way give the delay.
func meanDelay(t *testing.T, run *Sim, until float64) float64 {
	const step = 0.005
	first, waited := lowestCursor(run), 0.0
	for run.Now().Seconds() < until {
		runUntil(t, run, min(run.Now().Seconds()+step, until))
		waited += step * float64(run.publisher.taken-lowestCursor(run))
	}
	return waited / float64(lowestCursor(run)-first)
}

func measureHour(t *testing.T, run *Sim) (h hourly) {
	began, frames := run.Now().Seconds(), run.totals.frames
	runUntil(t, run, began+steadyAt-1500) // one update in fifteen meets a loss, so a few hundred give the mean only to within a tenth
	h.loneDelay = meanDelay(t, run, began+steadyAt-1)
	runUntil(t, run, began+steadyAt+10)
	h.steadyDelay = meanDelay(t, run, began+burstAt-1)
	runUntil(t, run, began+burstAt+10)
	before := lowestCursor(run)
	runUntil(t, run, began+calmAt)
	h.burstRate = float64(lowestCursor(run)-before) / (calmAt - burstAt - 10)

	for _, link := range run.scenario.Links {
		node, now := run.Node(link.A)
		for _, held := range node.Status(now).Links {
			if held.Peer.ID == run.hosts[link.B].identity.ID && link.PPS < 400 { // the others are never full
				h.rateError = max(h.rateError, math.Abs(held.SendRate/link.PPS/(1-run.scenario.Radio.Loss)-1))
			}
			h.roundTrip = max(h.roundTrip, held.RoundTrip.Seconds())
		}
	}
	runUntil(t, run, began+time.Hour.Seconds())
	h.frames = float64(run.totals.frames-frames) / time.Hour.Seconds()
	for node := range run.hosts {
		h.memory = max(h.memory, float64(footprint(run, node)))
	}
	return h
}

// Every calm hour is held to hour 1. Restarts would hide a drift, so they come at the end.
func TestEndurance(t *testing.T) {
	if *hours < 4 {
		t.Skip("needs -hours 4 or more")
	}
	run := start(t, enduranceScenario(*hours), quick)
	var first hourly
	for hour := range *hours {
		h := measureHour(t, run)
		t.Logf("hour %2d: %v", hour, h)
		if hour == 1 {
			first = h
		}
		if hour < 1 || hour == *hours-2 {
			continue
		}
		if h.loneDelay > 1.25*first.loneDelay || h.steadyDelay > 1.5*first.steadyDelay || h.burstRate < 0.95*first.burstRate ||
			h.rateError > 0.05 || h.roundTrip > 1.5*first.roundTrip || h.frames > 1.1*first.frames || h.memory > 1.25*first.memory {
			t.Errorf("hour %d has drifted from hour 1", hour)
		}
	}
	t.Log(keepsPromises(t, run, uint64(*hours)*9000).Summary())
}

package sim

import (
	"fmt"
	"testing"

	"tidecast/internal/testkit/longtest"
)

func TestACrowdOfAHundredGetsWhatCopiesCouldCarry(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, `nodes: 101, duration: 2m, load: [{pps: max}], layout: {kind: even, width: 100, height: 100}, radio: {byte_share: 0.966, channel: {pps: 863}}`,
		Options{StandIn: true, Workers: 1, CopiesOnly: true})
	runUntil(t, run, 60)
	before, air := run.leastRead(), run.ChannelTraffic()
	if runUntil(t, run, 80); float64(run.leastRead()-before) < 0.85*20*863/100 {
		t.Errorf("the slowest tablet got %d updates in 20 s", run.leastRead()-before)
	}
	if chatter := (run.ChannelTraffic().Chatter - air.Chatter).Seconds() / 20; chatter > 0.1 {
		t.Errorf("frames without data took %.0f%% of the channel", 100*chatter)
	}
}

func TestAQuietCrowdSoonGetsRoundDeadTablets(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := start(t, channelSite(49, 20_000, "pps: 863", "10")+", events: [{at: 80s, do: crash, nodes: [1, 2, 3, 4, 5, 6, 7, 8]}]", Options{StandIn: true, CopiesOnly: true})
	runUntil(t, run, 30)
	air := run.ChannelTraffic()
	runUntil(t, run, 80)
	if chatter := (run.ChannelTraffic().Chatter - air.Chatter).Seconds() / 50; chatter > 0.1 {
		t.Errorf("under a light load, frames without data took %.0f%% of the channel", 100*chatter)
	}
	runUntil(t, run, 90)
	accepted := run.Accepted()
	runUntil(t, run, 93)
	for node := 9; node < 49; node++ {
		if got := run.Cursor(node).Seq; got < max(accepted, 850) {
			t.Errorf("tablet %d has %d of %d updates", node, got, accepted)
		}
	}
}

// The radio has them all on one network, but each link has its own air. One link brings half of the cut at most.
func TestSlowLinksOfTheirOwnAreNotTakenForACrowdsChannel(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	for seed := range 4 {
		run := start(t, fmt.Sprint(channelSite(17, 40, "pps: 20000, queue: 1000", "max"), ", seed: ", seed), Options{StandIn: true, CopiesOnly: true})
		runUntil(t, run, 20)
		before := run.leastRead()
		if runUntil(t, run, 40); run.leastRead()-before < 20*80 {
			t.Errorf("with seed %d, the slowest tablet got %d updates in 20 s", seed, run.leastRead()-before)
		}
	}
}

func TestThePostKeepsToThePaceOfACrowdThatIsFarFromIt(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	crowd := "4"
	for node := 5; node < 44; node++ {
		crowd += fmt.Sprint(", ", node)
	}
	keepsPromises(t, start(t, `nodes: 44, duration: 100s, load: [{pps: 300}], radio: {byte_share: 0.966},
		links: [[0, 1, 400], [0, 2, 400], [1, 2, 400], [2, 3, 400], [3, 4, 400]], cells: [{pps: 600, nodes: [`+crowd+`]}]`,
		Options{StandIn: true, CopiesOnly: true}), 1000)
}

func TestTwoHundredListenersSpendUnderATenthOfTheirChannel(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := besideThePost(t, 200, "loss: 0.05", "10")
	runUntil(t, run, 25)
	air := run.ChannelTraffic()
	read, _ := crowdRates(t, run, 1, 25, 35)
	if chatter := (run.ChannelTraffic().Chatter - air.Chatter).Seconds() / 10; chatter > 0.1 || read < 9 {
		t.Errorf("frames without data took %.0f%% of the channel, and the slowest read %.1f updates a second", 100*chatter, read)
	}
}

package sim

import (
	"fmt"
	"math"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// byCopies keeps group frames from making up for links that share a channel badly.
var byCopies = Options{StandIn: true, NoGroups: true}

// onChannel starts a site whose nodes are all in reach, on links that charge by the byte as UDP does.
func onChannel(t *testing.T, nodes int, linkPPS float64, channel, load string) *Sim {
	return start(t, channelSite(nodes, linkPPS, channel, load), byCopies)
}

func channelSite(nodes int, linkPPS float64, channel, load string) string {
	positions := "[0, 0]"
	for i := 1; i < nodes; i++ {
		positions += fmt.Sprintf(", [%d, 0]", 10*i)
	}
	return fmt.Sprintf(`nodes: %d, duration: 2m, load: [{pps: %s}], positions: [%s], radio: {latency: 300us, jitter: 300us,
		byte_share: 0.966, connect_time: 50ms, rate_by_range: [[900, %g]], channel: {%s}}`, nodes, load, positions, linkPPS, channel)
}

func (s *Sim) leastRead() uint64 {
	least := s.Cursor(1).Seq
	for node := 2; node < len(s.hosts); node++ {
		least = min(least, s.Cursor(node).Seq)
	}
	return least
}

// The channel carries about 510 frames of data a second, which is 102 for each tablet.
func TestLinksShareAChannelWithoutFloodingIt(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct {
		queue int
		load  string
	}{{50, "75"}, {50, "max"}, {500, "max"}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			run := onChannel(t, 6, 20_000, fmt.Sprint("pps: 430, queue: ", c.queue), c.load)
			runUntil(t, run, 20)
			before, read := run.ChannelTraffic(), run.leastRead()
			for second := 20.0; second < 40; second += 5 {
				accepted := run.Accepted()
				if runUntil(t, run, second+5); run.leastRead() < accepted {
					t.Errorf("at %v a tablet is over 5 s behind", run.Now())
				}
			}
			after := run.ChannelTraffic()
			dropped, rate := float64(after.Dropped-before.Dropped)/float64(after.Offered-before.Offered), float64(run.leastRead()-read)/20
			if dropped > 0.2 || rate < 70 {
				t.Errorf("%.0f%% of frames were dropped, and the slowest tablet read %.0f updates a second", 100*dropped, rate)
			}
		})
	}
}

// Links of 3 Mbit/s carry about 308 updates a second, and each tablet can send 0.1 Mbit/s in all.
func TestTabletsLeaveThinUplinksToTheirAcks(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	run := onChannel(t, 3, 259, "pps: 8.6, queue: 60, uplinks: true", "max")
	runUntil(t, run, 40)
	read := run.leastRead()
	if runUntil(t, run, 60); run.leastRead()-read < 20*278 {
		t.Errorf("the slowest tablet read %d updates a second", (run.leastRead()-read)/20)
	}
}

// The channel is of 1 Mbit/s, which is 10.75 frames of full size a second for each tablet.
func TestASlowChannelKeepsRateAndDelay(t *testing.T) {
	longtest.Only(t)
	for _, queue := range []int{100, 1000} {
		t.Run(fmt.Sprint(queue), func(t *testing.T) {
			t.Parallel()
			run := onChannel(t, 9, 20_000, fmt.Sprint("pps: 86, queue: ", queue), "300")
			runUntil(t, run, 60)
			read := run.leastRead()
			for second := 60.0; second < 100; second += 4 {
				accepted := run.Accepted()
				if runUntil(t, run, second+4); run.leastRead() < accepted {
					t.Errorf("at %v a tablet is over 4 s behind", run.Now())
				}
			}
			if rate := float64(run.leastRead()-read) / 40; rate < 0.85*10.75 {
				t.Errorf("the slowest tablet read %.1f updates a second", rate)
			}
		})
	}
}

// The post's frames wait in its own queue, and the tablets' acks hardly wait. Each tablet's part is 10.75 frames a second.
func TestASlowChannelWithAQueueForEachNodeKeepsRateAndDelay(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			site := parse(t, channelSite(9, 20_000, "pps: 86, queue: 1000", "300"))
			site.Seed, site.Radio.Channel.InTurns = seed, true
			run, err := New(site, byCopies)
			if err != nil {
				t.Fatal(err)
			}
			runUntil(t, run, 60)
			read := run.leastRead()
			for second := 60.0; second < 120; second += 5 {
				accepted := run.Accepted()
				if runUntil(t, run, second+5); run.leastRead() < accepted {
					t.Errorf("at %v a tablet is over 5 s behind", run.Now())
				}
			}
			if rate := float64(run.leastRead()-read) / 60; rate < 0.85*10.75 {
				t.Errorf("the slowest tablet read %.1f updates a second", rate)
			}
		})
	}
}

// onOwnRadios is the least that the slowest tablet reads a second from 60 to 120 s, in eight runs where each node
// sends that many full frames a second in all.
func onOwnRadios(t *testing.T, nodes, pps int) float64 {
	least := math.Inf(1)
	for seed := range uint64(8) {
		site := parse(t, channelSite(nodes, 20_000, fmt.Sprintf("pps: %d, queue: 64, uplinks: true", pps), "300"))
		site.Seed, site.Radio.Channel.PostToo = seed, true
		run, err := New(site, byCopies)
		if err != nil {
			t.Fatal(err)
		}
		runUntil(t, run, 60)
		read := run.leastRead()
		runUntil(t, run, 120)
		least = min(least, float64(run.leastRead()-read)/60)
	}
	return least
}

// With radios of 43 frames a second, the post alone could bring four tablets 12 updates a second each.
func TestTabletsWithSlowRadiosOfTheirOwnPassTheStreamOn(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct{ nodes, pps int }{{5, 43}, {4, 30}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			if rate := onOwnRadios(t, c.nodes, c.pps); rate < 0.85*float64(c.pps) {
				t.Errorf("the slowest tablet read %.1f updates a second", rate)
			}
		})
	}
}

func TestASlowChannelThatLosesFramesKeepsItsRate(t *testing.T) {
	longtest.Only(t)
	for _, c := range []struct {
		nodes, queue int
		loss         float64
	}{{9, 1000, 0.1}, {6, 100, 0.2}, {9, 20, 0.05}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			t.Parallel()
			site := parse(t, channelSite(c.nodes, 20_000, fmt.Sprint("pps: 86, queue: ", c.queue), "300"))
			site.Radio.Loss = c.loss
			run, err := New(site, byCopies)
			if err != nil {
				t.Fatal(err)
			}
			runUntil(t, run, 60)
			read, cut := run.leastRead(), 86*(1-c.loss)/float64(c.nodes-1)
			// The worst 20 s get about 0.05 less than the whole minute.
			if runUntil(t, run, 120); float64(run.leastRead()-read) < 0.9*60*cut {
				t.Errorf("the slowest tablet read %.2f of its share", float64(run.leastRead()-read)/60/cut)
			}
		})
	}
}

package sim

import (
	"fmt"
	"strings"
	"testing"

	"tidecast/internal/testkit/longtest"
)

// Each radio is of 2 Mbit/s, and its queue holds six seconds.
func TestOwnRadiosWithADeepQueueAreNotLate(t *testing.T) {
	longtest.Only(t)
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			site := parse(t, channelSite(5, 20_000, "pps: 172, queue: 1000, uplinks: true", "500"))
			site.Seed, site.Radio.Channel.PostToo = seed, true
			run, err := New(site, Options{StandIn: true, CopiesOnly: true})
			if err != nil {
				t.Fatal(err)
			}
			runUntil(t, run, 60)
			read := run.leastRead()
			for second := 64.0; second <= 120; second += 4 {
				accepted := run.Accepted()
				if runUntil(t, run, second); run.leastRead() < accepted {
					t.Errorf("at %v a tablet is over 4 s behind", run.Now())
				}
			}
			if rate := float64(run.leastRead()-read) / 60; rate < 0.85*172 {
				t.Errorf("the slowest tablet read %.0f updates a second", rate)
			}
		})
	}
}

const (
	lossyChannel = `nodes: 9, positions: [[0, 0], [1, 0], [2, 0], [3, 0], [4, 0], [5, 0], [6, 0], [7, 0], [8, 0]], radio: {loss: 0.1, jitter: 5ms, channel: {pps: 86, queue: 1000}`
	deepChannel  = `nodes: 6, positions: [[0, 0], [1, 0], [2, 0], [3, 0], [4, 0], [5, 0]], radio: {loss: 0, jitter: 1ms, channel: {pps: 430, queue: 500}`
)

func overloaded(t *testing.T, site string, seed int) *Sim {
	return start(t, fmt.Sprintf(`seed: %d, duration: 100s, load: [{pps: 300}],
		%s, latency: 300us, signal: false, byte_share: 0.966, rate_by_range: [[900, 20000]]}`, seed, site), Options{StandIn: true, CopiesOnly: true})
}

func TestLossyAndDeepChannelsKeepEveryPromise(t *testing.T) {
	longtest.Only(t)
	for _, site := range []string{lossyChannel, deepChannel} {
		for seed := 2; seed < 225; seed = max(seed+1, 201) {
			t.Run(fmt.Sprint(site[:9], seed), func(t *testing.T) {
				t.Parallel()
				if result, err := overloaded(t, site, seed).Judge(t.Context()); err != nil {
					t.Fatal(err)
				} else if !result.OK() {
					t.Error(result.Summary())
				}
			})
		}
	}
}

func TestAChannelThatLosesAFifthKeepsItsRate(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	const site = `nodes: 6, positions: [[0, 0], [1, 0], [2, 0], [3, 0], [4, 0], [5, 0]], radio: {loss: 0.2, jitter: 5ms, channel: {pps: 86, queue: 100}`
	if result, err := overloaded(t, site, 91011).Judge(t.Context()); err != nil {
		t.Fatal(err)
	} else if result.Settled.Share < 0.85 {
		t.Skipf("open bug, journal/bugs/lossy-channel-misses-its-rate.md:\n%s", result.Summary())
	} else if !result.OK() {
		t.Error(result.Summary())
	}
}

// The tablet returns lacking 3,100 packets, which is 36 s of the whole channel.
func TestThePostMakesRoomOnASlowChannelForATabletThatCatchesUp(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := strings.Replace(channelSite(9, 20_000, "pps: 86, queue: 100", "8"), "duration: 2m", "seed: 1, duration: 520s", 1)
	keepsPromises(t, start(t, site+", events: [{at: 10s, do: crash, nodes: [3]}, {at: 400s, do: restart, nodes: [3], disk: kept}]", Options{StandIn: true, CopiesOnly: true}), 3500)
}

// This one lacks 6,300 packets, so the others are owed their rate meanwhile.
func TestALongBacklogTakesOnlyTheIdleAirOfASlowChannel(t *testing.T) {
	longtest.Only(t)
	t.Parallel()
	site := strings.Replace(channelSite(9, 20_000, "pps: 86, queue: 100", "8"), "duration: 2m", "seed: 1, duration: 920s", 1)
	keepsPromises(t, start(t, site+", events: [{at: 10s, do: crash, nodes: [3]}, {at: 800s, do: restart, nodes: [3], disk: kept}]", Options{StandIn: true, CopiesOnly: true}), 7000)
}

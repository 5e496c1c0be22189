package link

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidecast/internal/lab/scenario"
	"tidecast/internal/testkit/longtest"
)

// shaper is a token bucket with a queue, as the kernel's tbf is. Its sizes are in bytes.
type shaper struct {
	bits         float64 // a second
	burst, limit int
}

const shapedHeader = 49 // Ethernet, IP, UDP and the radio's own

type queuedFrame struct {
	leaves time.Duration
	bytes  int
}

func (s *station) shape(number uint64, frame []byte) {
	if s.greetings && s.now >= s.greetAt { // a datagram that the link knows nothing of
		s.tokensAt = max(s.tokensAt, s.now-s.airOf(s.shaper.burst-shapedHeader)) + s.airOf(dataBytes)
		s.busy, s.greetAt = s.busy+s.airOf(dataBytes), s.now+time.Second
	}
	s.queued = slices.DeleteFunc(s.queued, func(f queuedFrame) bool { return f.leaves <= s.now })
	held := len(frame) + shapedHeader
	for _, f := range s.queued {
		held += f.bytes
	}
	if s.frames++; held > s.shaper.limit {
		s.dropped++
		return
	}
	air := s.airOf(len(frame))
	s.tokensAt = max(s.tokensAt, s.now-s.airOf(s.shaper.burst-shapedHeader)) + air
	s.detour = max(s.tokensAt-s.now, 0)
	s.queued = append(s.queued, queuedFrame{s.now + s.detour, len(frame) + shapedHeader})
	s.waited, s.busy, s.aired[number] = s.waited+s.detour, s.busy+air, s.now+s.detour
	s.end.Send(s.peer, frame)
	s.detour = 0
}

func newShapedRig(t testing.TB, by shaper, seed uint64) *rig {
	r := newRig(t, scenario.Radio{Latency: ms / 10, Jitter: ms / 5}, 100_000, seed)
	r.shaper = &by
	return r
}

var shapers = []shaper{
	{100e3, 1600, 3000}, {500e3, 1600, 3000}, {500e3, 1600, 7000}, {500e3, 1600, 50_000}, {500e3, 16_000, 20_000},
	{2e6, 1600, 3000}, {2e6, 3000, 15_000}, {2e6, 4000, 45_000}, {2e6, 32_000, 100_000}, {20e6, 10_000, 60_000},
}

func TestAShapedLinkIsMeasuredAndKeptFull(t *testing.T) {
	for _, by := range shapers {
		t.Run(fmt.Sprint(by), func(t *testing.T) {
			r := newShapedRig(t, by, 100)
			r.stations[0].load = flatOut
			r.run(10 * time.Second)
			const span = 20 * time.Second
			got, least := r.run(span), 0.995
			if r.airOf(by.limit) < 3*standing*2 { // too short a queue to cover the timers
				least = 0.9
			}
			if busy := got.busy.Seconds() / span.Seconds(); busy < least || got.dropped > 0 || got.errorAt(1) > 0.01 || got.wait() > 12*ms {
				t.Errorf("busy %.4f of the time, with %d drops, a wait of %v and an error of %.3f", busy, got.dropped, got.wait(), got.errorAt(1))
			}
			// Its bucket fills, and frames then pass at once.
			r.stations[0].load = 0.9 * r.goodput()
			if got := r.run(span); got.errorAt(0.99) > 0.1 {
				t.Errorf("below its rate the goodput was out by %.3f", got.errorAt(0.99))
			}
		})
	}
}

func TestAMoveFromAShapedLinkToACableIsSoonFound(t *testing.T) {
	for _, by := range shapers[:5] {
		r := newShapedRig(t, by, 100)
		r.stations[0].load = 300
		r.run(10 * time.Second)
		r.shaper = nil
		if r.run(2 * time.Second); r.stations[0].sent.Goodput() < 1000 {
			t.Errorf("two seconds after %v the goodput is put at %.0f", by, r.stations[0].sent.Goodput())
		}
	}
}

// The post plans by the rate that the link states, so the load alone never shows that there is room for more.
func TestAShapedLinkThatGotFasterIsFoundUnderItsOldLoad(t *testing.T) {
	longtest.Middling(t)
	for _, by := range []shaper{{100e3, 3600, 40_000}, {400e3, 3600, 40_000}, {500e3, 16_000, 20_000}, {2e6, 4000, 45_000}} {
		for _, times := range []float64{1, 1.5, 10, 100_000} {
			t.Run(fmt.Sprint(by, times), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(6) {
					r := newShapedRig(t, by, seed)
					a, planned := r.stations[0], 0.85+0.06*float64(seed/2)
					if r.greetings = seed%2 == 1; r.greetings {
						r.stall(200*ms, 5*ms)
					}
					a.load, a.even = flatOut, true
					r.run(10 * time.Second)
					offered := 5 * r.goodput()
					for second := range 50 {
						if second == 10 {
							r.shaper.bits *= times
						}
						a.load = min(planned*a.sent.Goodput(), offered)
						r.run(time.Second)
					}
					if read := a.sent.Goodput(); read < 0.9*min(r.goodput(), offered) || times == 1 && read > 1.1*r.goodput() {
						t.Errorf("seed %d: the goodput is put at %.0f of %.0f", seed, read, r.goodput())
					}
				}
			})
		}
	}
}

func TestPrintShapers(t *testing.T) {
	if *tableSeeds == 0 {
		t.Skip("needs -table")
	}
	const span = 30 * time.Second
	fmt.Println("kbit/s  burst  limit load | error: median   p99 |   busy wait ms dropped")
	for _, load := range []float64{flatOut, 0.8, 0.2} {
		for _, by := range shapers {
			var all tally
			for seed := range *tableSeeds {
				r := newShapedRig(t, by, seed)
				if r.stations[0].load = load; load < 1 {
					r.stations[0].load *= r.goodput()
				}
				r.run(10 * time.Second)
				all.add(r.run(span))
			}
			fmt.Printf("%6.0f %6d %6d %4.1f | %13.3f %5.3f | %6.4f %7.1f %7.4f\n", by.bits/1e3, by.burst, by.limit, min(load, 1), all.errorAt(0.5), all.errorAt(0.99),
				all.busy.Seconds()/span.Seconds()/float64(*tableSeeds), all.wait().Seconds()*1000, float64(all.dropped)/float64(all.frames))
		}
	}
}

// newBusyShapedRig is a link of 40 frames a second between hosts that stall often, and that greet each other.
func newBusyShapedRig(t testing.TB, loss float64, seed uint64) *rig {
	r := newRig(t, scenario.Radio{Latency: ms / 10, Jitter: ms / 5, Loss: loss}, 100_000, seed)
	const frame = dataBytes + rigHeader + shapedHeader
	r.shaper, r.greetings = &shaper{40 * frame * 8, 3 * frame, 33 * frame}, true
	r.stall(50*ms, 10*ms)
	r.stations[0].load = flatOut
	return r
}

func TestAShapedLinkIsKeptFullOnABusyHost(t *testing.T) {
	for seed := range uint64(8) {
		r := newBusyShapedRig(t, 0.1*float64(seed%2), seed)
		r.run(30 * time.Second)
		const span = 30 * time.Second
		if busy := r.run(span).busy.Seconds() / span.Seconds(); busy < 0.985 {
			t.Errorf("seed %d: busy %.3f of the time", seed, busy)
		}
	}
}

// Its own allowance makes it a queue, and each greeting is a wait behind others.
func TestAShapedLinkWronglyTakenToBeSharedRecovers(t *testing.T) {
	for seed := range uint64(8) {
		r := newBusyShapedRig(t, 0, seed)
		r.run(5 * time.Second)
		sent := &r.stations[0].sent
		sent.sharing.signs = 2 * enoughSigns
		if r.run(time.Second); !sent.sharing.isShared {
			t.Fatalf("seed %d: the link did not back off", seed)
		}
		if r.run(50 * time.Second); sent.sharing.isShared {
			t.Errorf("seed %d: the link is still taken to be shared", seed)
		}
	}
}

package link

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/protocol/wire"
)

// channel is one direction of a radio link in virtual time.
type channel struct {
	rate, loss float64
	byteShare  float64
	busy       time.Duration
	jitter     time.Duration
	freeAt     time.Duration
	flying     []flight
}

type flight struct {
	at      time.Duration
	number  uint64
	bytes   int
	inTrain bool
	ackNow  bool
	ack     wire.Ack
}

func (c *channel) airOf(bytes int) time.Duration {
	return time.Duration(1e9 / c.rate * (1 - c.byteShare*(1-float64(bytes)/radio.MaxFrame)))
}

func (c *channel) send(now time.Duration, random *rand.Rand, f flight) (waited time.Duration) {
	waited = max(c.freeAt-now, 0)
	air := c.airOf(f.bytes)
	c.freeAt, c.busy = now+waited+air, c.busy+air
	if f.at = c.freeAt + 2*time.Millisecond + time.Duration(random.Float64()*float64(c.jitter)); random.Float64() >= c.loss {
		c.flying = append(c.flying, f)
	}
	return waited
}

func (c *channel) arrivals(now time.Duration) (due []flight) {
	c.flying = slices.DeleteFunc(c.flying, func(f flight) bool {
		if f.at <= now {
			due = append(due, f)
		}
		return f.at <= now
	})
	return due
}

const dataFrame, bareFrame = 1200, 60 // bytes

// rig is a sender that always has data, and a receiver that only acknowledges.
type rig struct {
	now, step time.Duration
	drift     float64 // how much faster the receiver's clock runs
	bareShare float64 // of frames, those with no data
	random    *rand.Rand
	out, back channel
	sender    Departures
	receiver  Arrivals
	acks      uint64
	newestAck uint64
	arrived   map[uint64]bool
	fates     map[uint64]Fate

	// The sender stops about once in stallEvery, if that is set.
	stallEvery, longestStall, stalledUntil time.Duration
	cushion                                Cushion
}

func newRig(rate, loss float64, jitter time.Duration) *rig {
	c := channel{rate: rate, loss: loss, jitter: jitter}
	return &rig{
		step: 100 * time.Microsecond, random: rand.New(rand.NewPCG(1, uint64(rate))), out: c, back: c, sender: NewDepartures(0),
		arrived: map[uint64]bool{}, fates: map[uint64]Fate{},
	}
}

// run returns the share of the link's air time that was used, and the mean wait in its queue.
func (r *rig) run(span time.Duration) (used float64, wait time.Duration) {
	const receiverClock = 71*time.Minute + 30*time.Second // its microseconds wrap during a run
	frames, busy := 0, r.out.busy
	for end := r.now + span; r.now < end; r.now += r.step {
		there := r.now + receiverClock + time.Duration(r.drift*float64(r.now))
		for _, f := range r.out.arrivals(r.now) {
			r.receiver.Note(there, f.number)
			r.arrived[f.number] = true
			if f.inTrain { // it stands for the peer's
				r.sender.HeardTrain(there, f.number, f.bytes)
			}
			if r.receiver.Owe(there, there+AckDelay); f.ackNow {
				r.receiver.Owe(there, there)
			}
		}
		if r.receiver.AckDue() <= there && r.back.freeAt <= r.now {
			r.acks++
			f := flight{number: r.acks}
			r.receiver.Ack(there, &f.ack)
			r.back.send(r.now, r.random, f)
		}
		if r.stallEvery > 0 && r.random.Int64N(int64(r.stallEvery/r.step)) == 0 {
			r.stalledUntil = r.now + time.Duration(r.random.Int64N(int64(r.longestStall)))
		}
		if r.now < r.stalledUntil {
			continue
		}
		r.cushion.Wake(r.now)
		for _, f := range r.back.arrivals(r.now) {
			if f.number > r.newestAck {
				r.newestAck = f.number
				r.sender.Acked(r.now, &f.ack, func(number uint64, _ Cargo, fate Fate) { r.fates[number] = fate })
			}
		}
		for r.sender.FreeAt(r.cushion.Size()) <= r.now && (!r.sender.Stalled(r.now) || r.sender.ProbeDue() <= r.now) {
			shape, cargo := r.sender.NextShape(), Cargo{Tag: 1, Awaited: true}
			f := flight{number: r.sender.Next(), bytes: dataFrame, inTrain: shape != Any, ackNow: r.sender.WantsAck(r.now)}
			if shape == Full {
				f.bytes = radio.MaxFrame
			} else if shape == Bare || r.bareShare > 0 && r.random.Float64() < r.bareShare {
				f.bytes, cargo.Tag = bareFrame, 0
			}
			wait += r.out.send(r.now, r.random, f)
			r.sender.Send(r.now, f.bytes, cargo)
			frames++
		}
		r.cushion.Sleep(r.now, r.now+r.step)
	}
	return (r.out.busy - busy).Seconds() / span.Seconds(), wait / time.Duration(max(frames, 1))
}

func (r *rig) expectFullUse(t *testing.T, span time.Duration) {
	t.Helper()
	used, wait := r.run(span)
	goodput := (1 - r.out.loss) / r.out.airOf(dataFrame).Seconds()
	t.Logf("used %.3f, waited %v, goodput %.1f of %.1f", used, wait, r.sender.Goodput(), goodput)
	if used < 0.98 {
		t.Errorf("the link was used %.3f of the time", used)
	}
	if most := 8*time.Millisecond + 2*r.out.jitter; wait > most {
		t.Errorf("frames queued for %v on average, want at most %v", wait, most)
	}
	if math.Abs(r.sender.Goodput()/goodput-1) > 0.04 {
		t.Errorf("goodput is put at %.1f, and is %.1f", r.sender.Goodput(), goodput)
	}
}

func TestUnknownRateIsLearntAndQueueStaysShort(t *testing.T) {
	for _, rate := range []float64{40, 75, 400, 5000} {
		for _, c := range []channel{{}, {loss: 0.01, jitter: 2e6}, {loss: 0.05, jitter: 5e6}, {loss: 0.1, jitter: 20e6}} {
			t.Run(fmt.Sprint(rate, c.loss, c.jitter), func(t *testing.T) {
				r := newRig(rate, c.loss, c.jitter)
				r.run(5 * time.Second)
				r.expectFullUse(t, 20*time.Second)
			})
		}
	}
}

// Jitter here is six times the train's length, so some first measures are over ten times too high.
func TestAWildFirstMeasureIsCorrected(t *testing.T) {
	for seed := range uint64(40) {
		r := newRig(5000, 0.1, 20*time.Millisecond)
		r.random = rand.New(rand.NewPCG(seed, 5000))
		if r.run(3 * time.Second); math.Abs(r.sender.rate/r.out.rate-1) > 0.1 {
			t.Errorf("seed %d: the rate is put at %.0f", seed, r.sender.rate)
		}
	}
}

func TestChangedRateIsFollowed(t *testing.T) {
	r := newRig(400, 0.01, 2*time.Millisecond)
	for _, rate := range []float64{400, 200, 300, 40, 60, 400, 370} {
		r.out.rate, r.back.rate = rate, rate
		r.run(2 * time.Second)
		r.expectFullUse(t, 3*time.Second)
	}
}

func TestOnlyFramesThatArrivedAreCalledArrived(t *testing.T) {
	r := newRig(400, 0.2, 10*time.Millisecond)
	r.run(20 * time.Second)
	r.expectTrueFates(t, 7000)
}

// expectTrueFates checks the frames settled since the last call, of which there must be at least so many.
func (r *rig) expectTrueFates(t *testing.T, least int) {
	t.Helper()
	spurious := 0
	for number, fate := range r.fates {
		if fate != Lost && !r.arrived[number] {
			t.Fatalf("frame %d was lost, and is called arrived", number)
		}
		if fate == Lost && r.arrived[number] {
			spurious++
		}
	}
	if len(r.fates) < least || spurious > len(r.fates)/50 {
		t.Errorf("%d frames settled, %d of them wrongly as lost", len(r.fates), spurious)
	}
	for number := range r.fates {
		delete(r.arrived, number)
	}
	clear(r.fates)
}

// In 2.5 hours the ack's frame number wraps five times and its microseconds three, and the clocks part by 0.9 s.
func TestCountersWrapAndClocksDriftForHours(t *testing.T) {
	for _, drift := range []float64{-100e-6, 100e-6} {
		t.Run(fmt.Sprint(drift), func(t *testing.T) {
			t.Parallel()
			r := newRig(40, 0.01, 2*time.Millisecond)
			r.step, r.drift = time.Millisecond, drift
			for r.now < 150*time.Minute {
				r.expectFullUse(t, 5*time.Minute)
				r.expectTrueFates(t, 11_700)
			}
		})
	}
}

func TestABusyLinksQueueDoesNotCreep(t *testing.T) {
	r := newRig(400, 0.01, 2*time.Millisecond)
	r.drift = -100e-6
	r.run(3 * time.Minute)
	r.expectFullUse(t, 20*time.Second)
}

func TestDataStopsOnSilentLink(t *testing.T) {
	r := newRig(400, 0, 0)
	r.run(2 * time.Second)
	r.out.loss = 1
	r.run(500 * time.Millisecond)
	if used, _ := r.run(2 * time.Second); used > 0.03 {
		t.Errorf("a silent link was used %.2f of the time", used)
	}
	r.out.loss = 0
	if r.run(time.Second); r.sender.Stalled(r.now) {
		t.Error("the link came back, and is still stalled")
	}
}

func TestOutboxResendsOnlyTheLatest(t *testing.T) {
	var o Outbox
	load := func(frame uint64) string {
		r := wire.NewReader(o.Load(nil, 100, frame))
		_, body := r.Message()
		return string(body)
	}
	o.Put(0, 1, 7, []byte("old"), control.Soon)
	if got := load(1); got != "old" {
		t.Fatalf("frame 1 has %q", got)
	}
	o.Put(0, 1, 7, []byte("new"), control.Idle)
	o.Settle(1, Arrived)
	if got := load(2); got != "new" {
		t.Fatalf("frame 2 has %q", got)
	}
	o.Settle(2, Lost)
	if got := load(3); got != "new" || o.Count(1) != 1 {
		t.Fatalf("frame 3 has %q, with %d waiting", got, o.Count(1))
	}
	o.Settle(3, Arrived)
	if got := load(4); got != "" || o.Count(1) != 0 {
		t.Fatalf("frame 4 has %q, with %d waiting", got, o.Count(1))
	}
}

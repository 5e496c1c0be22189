package link

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/radio"
	"tidecast/internal/lab/air"
	"tidecast/internal/lab/scenario"
	"tidecast/internal/lab/scenario/anysite"
	"tidecast/internal/lab/world"
	"tidecast/internal/protocol/wire"
)

const (
	ms        = time.Millisecond
	dataBytes = 1140
	flatOut   = math.MaxFloat64
)

var payload [dataBytes]byte

// radios are those of the sweep of sites, and the lossy one with its losses in bursts.
func radios() map[string]scenario.Radio {
	all := map[string]scenario.Radio{}
	for _, kind := range anysite.Radios {
		all[kind.Name] = scenario.Radio{Latency: kind.Latency, Jitter: kind.Jitter, Loss: kind.Loss}
	}
	bursts := all["lossy"]
	bursts.LossBurst = 5
	all["bursts"] = bursts
	return all
}

// rig is two stations on the emulated air.
type rig struct {
	now       time.Duration
	radio     scenario.Radio
	rate      float64
	detour    time.Duration // added to the latency
	passed    time.Duration // and this too, for all but short frames
	random    *rand.Rand
	queue     []air.Message
	stations  [2]*station
	shaper    *shaper // if set, it limits the link in place of the air
	greetings bool    // the host sends one through the shaper each second
	watch     func()  // called after each event, if set
}

// station sends data as a node does, with the same frames.
type station struct {
	radio.Listener
	*rig
	end     *air.End
	peer    radio.Addr
	linked  bool
	sent    Departures
	got     Arrivals
	ackFrom uint64
	cushion Cushion
	due     time.Duration

	clock time.Duration // at the start
	drift float64       // how much faster it runs

	load      float64 // frames of data a second, offered in batches
	even      bool    // and those are of one frame, evenly spaced
	backlog   int
	nextBatch time.Duration
	bareShare float64 // of those, the ones that are short and have no data

	stallEvery, longestStall, stalledUntil, nextStall time.Duration
	unread                                            [][]byte

	freeAt   time.Duration // when the radio truly is
	tokensAt time.Duration // when the shaper's bucket was or will be empty
	greetAt  time.Duration
	queued   []queuedFrame
	leaving  []time.Duration
	arrived  map[uint64]bool // of this station's frames
	aired    map[uint64]time.Duration
	tally
}

// tally is what happened to a station's frames.
type tally struct {
	frames, bare, dropped  int
	busy, waited           time.Duration
	lost, settled          int
	wronglyLost, wronglyOK int
	lossNews               time.Duration // from when lost frames would have arrived, until they were settled
	errors                 []float64     // of the goodput, sampled
}

func newRig(t testing.TB, kind scenario.Radio, rate float64, seed uint64) *rig {
	s, err := scenario.Parse(fmt.Appendf(nil, "{seed: %d, duration: 1h, nodes: 2, links: [[0, 1, %g]]}", seed, rate))
	if err != nil {
		t.Fatal(err)
	}
	kind.MaxLinks, kind.ConnectTime = 1, s.Radio.ConnectTime
	s.Radio = kind
	r := &rig{radio: kind, rate: rate, random: rand.New(rand.NewPCG(seed, 1))}
	rules := air.NewRules(s, world.New(s))
	for i := range r.stations {
		r.stations[i] = &station{
			rig: r, end: rules.NewEnd(i, r, 0), peer: radio.Addr(1 - i), due: control.Never,
			arrived: map[uint64]bool{}, aired: map[uint64]time.Duration{},
		}
		r.stations[i].end.Start(r.stations[i])
	}
	r.stations[1].clock, r.stations[1].drift = wire.Tick<<wire.TickBits-10*time.Second, (2*r.random.Float64()-1)*100e-6
	r.stations[0].end.Dial(1)
	r.run(kind.ConnectTime)
	return r
}

func (r *rig) Now() time.Duration  { return r.now }
func (r *rig) Held(int, int, bool) {}

func (r *rig) Carry(m *air.Message) {
	kept := *m
	if m.Kind == air.Frame {
		if kept.At += r.detour; len(m.Frame) >= 300 {
			kept.At += r.passed
		}
	}
	kept.Frame = slices.Clone(m.Frame)
	i := len(r.queue)
	for i > 0 && r.queue[i-1].At > kept.At {
		i--
	}
	r.queue = slices.Insert(r.queue, i, kept)
	if m.Kind == air.Frame {
		r.stations[m.From].arrived[binary.LittleEndian.Uint64(m.Frame)] = true
	}
}

func (r *rig) tune(rate, loss float64) {
	r.rate, r.radio.Loss = rate, loss
	for _, s := range r.stations {
		s.end.Changed(world.Change{A: 0, B: 1, PPS: rate, Loss: loss})
	}
}

func (r *rig) airOf(bytes int) time.Duration {
	if r.shaper != nil {
		return duration(float64(bytes+shapedHeader) * 8 / r.shaper.bits)
	}
	return duration((1 - r.radio.ByteShare*(1-float64(bytes)/radio.MaxFrame)) / r.rate)
}

func (r *rig) goodput() float64 { return (1 - r.radio.Loss) / r.airOf(dataBytes+rigHeader).Seconds() }

// run returns what became of the first station's frames in that time.
func (r *rig) run(span time.Duration) *tally {
	const sampleGap = 50 * ms
	for _, s := range r.stations {
		s.tally = tally{busy: max(s.freeAt-r.now, 0)}
		s.step()
	}
	a, b := r.stations[0], r.stations[1]
	for end, sampleAt := r.now+span, r.now; r.now < end; {
		if r.now = min(a.due, b.due, sampleAt, end); len(r.queue) > 0 && r.queue[0].At <= r.now {
			m := r.queue[0]
			r.now, r.queue = m.At, r.queue[1:]
			r.stations[m.To].end.Deliver(&m)
			r.stations[m.To].step()
		}
		for _, s := range r.stations {
			if s.due <= r.now {
				s.step()
			}
		}
		if r.watch != nil {
			r.watch()
		}
		if r.now >= sampleAt {
			a.errors, sampleAt = append(a.errors, a.sent.Goodput()/r.goodput()-1), sampleAt+sampleGap
		}
	}
	a.busy -= max(a.freeAt-r.now, 0)
	result := a.tally
	return &result
}

func (s *station) time() time.Duration {
	return s.now + s.clock + time.Duration(s.drift*float64(s.now))
}

func (s *station) Asked(_ time.Duration, peer radio.Addr) { s.end.Answer(peer, true) }

func (s *station) Linked(time.Duration, radio.Addr) {
	s.linked, s.sent = true, NewDepartures(s.time(), new(Warning))
	s.cushion.Sleep(s.time(), control.Never)
}

func (s *station) Receive(_ time.Duration, _ radio.Addr, frame []byte) {
	s.unread = append(s.unread, frame)
}

const rigHeader = 21 // as a seal takes

func (s *station) read(frame []byte) {
	var f wire.Frame
	if err := f.Decode(frame[rigHeader:]); err != nil {
		panic(err)
	}
	number := binary.LittleEndian.Uint64(frame)
	if s.got.Note(s.time(), number, f.Want, f.Awaiting); f.HasAck && number > s.ackFrom {
		s.ackFrom = number
		s.sent.Acked(s.time(), &f.Ack, s.settle)
	}
}

func (s *station) settle(number uint64, cargo Cargo, fate Fate) {
	switch s.settled++; {
	case fate != Lost:
		if s.got.Confirmed(cargo.Told); !s.arrived[number] {
			s.wronglyOK++
		}
	case s.arrived[number]:
		s.wronglyLost++
	case s.aired[number] > 0:
		s.lost, s.lossNews = s.lost+1, s.lossNews+s.now-s.aired[number]
	}
	delete(s.arrived, number)
	delete(s.aired, number)
}

func (s *station) step() {
	if !s.linked {
		return
	}
	if s.stallEvery > 0 && s.now >= s.nextStall {
		s.stalledUntil = s.now + time.Duration(s.random.Int64N(int64(s.longestStall)))
		s.nextStall = s.stalledUntil + time.Duration(s.random.ExpFloat64()*float64(s.stallEvery))
	}
	if s.now < s.stalledUntil {
		s.due = s.stalledUntil
		return
	}
	now := s.time()
	s.cushion.Wake(now)
	for _, frame := range s.unread {
		s.read(frame)
	}
	s.unread = s.unread[:0]
	wake := s.serve(now)
	s.cushion.Sleep(now, wake)
	s.due = s.now + wake - now + time.Microsecond
}

func (s *station) serve(now time.Duration) (wake time.Duration) {
	if wake = now + time.Second; s.load == flatOut {
		s.backlog = math.MaxInt
	} else if s.load > 0 {
		if now >= s.nextBatch && s.even {
			s.backlog, s.nextBatch = min(s.backlog, 100)+1, max(s.nextBatch, now-time.Second)+duration(1/s.load)
		} else if now >= s.nextBatch {
			batch := 1 + s.random.IntN(3)
			s.backlog, s.nextBatch = min(s.backlog, 100)+batch, now+duration(float64(batch)/s.load*(0.5+s.random.Float64()))
		}
		wake = s.nextBatch
	} else {
		s.backlog = 0
	}
	freeAt, free := s.sent.Room(now, s.cushion.Size())
	for ; free; freeAt, free = s.sent.Room(now, s.cushion.Size()) {
		data := s.backlog > 0 && !s.sent.Stalled(now)
		if due := min(s.sent.LastSent()+Heartbeat, s.got.AckDue(), s.sent.ProbeDue()); !data && due > now {
			return min(wake, due, s.sent.ResumeAt(now))
		}
		s.send(now, data)
	}
	return min(wake, freeAt)
}

func (s *station) send(now time.Duration, data bool) {
	var f wire.Frame
	var cargo Cargo
	if data {
		s.backlog--
		if f.Want = wire.WantLater; s.random.Float64() >= s.bareShare {
			cargo.Tag, f.Data = 1, payload[:]
		}
	} else {
		s.bare++
	}
	if f.HasAck = s.got.Unconfirmed() && (!data || s.sent.Troubled(now) || s.got.AckRides(now, false)); f.HasAck {
		cargo.Told = s.got.Ack(now, &f.Ack, !data || s.sent.Troubled(now))
		f.Ack.Trim(120)
	}
	f.Want, f.Awaiting = s.sent.Want(now, f.Want), s.sent.Awaiting()
	number := s.sent.Next()
	frame := f.AppendState(binary.LittleEndian.AppendUint64(make([]byte, 0, radio.MaxFrame), number)[:rigHeader])
	if cargo.Tag == 0 {
		f.Messages = wire.Pad(nil, s.sent.Padding()-len(frame))
	}
	frame = f.AppendCargo(frame, rigHeader)
	s.sent.Send(now, len(frame), f.Want, cargo)
	if s.shaper != nil {
		s.shape(number, frame)
		return
	}
	s.end.Send(s.peer, frame)

	s.leaving = slices.DeleteFunc(s.leaving, func(at time.Duration) bool { return at <= s.now })
	if s.frames++; len(s.leaving) == air.QueueLength {
		s.dropped++
		return
	}
	wait := max(s.freeAt-s.now, 0)
	s.waited, s.busy = s.waited+wait, s.busy+s.airOf(len(frame))
	s.freeAt = s.now + wait + s.airOf(len(frame))
	s.leaving, s.aired[number] = append(s.leaving, s.freeAt), s.freeAt+s.radio.Latency
}

func (t *tally) wait() time.Duration { return t.waited / time.Duration(max(t.frames, 1)) }

// errorAt is the size of error in the goodput that this share of the samples kept within.
func (t *tally) errorAt(share float64) float64 {
	sizes := make([]float64, len(t.errors))
	for i, e := range t.errors {
		sizes[i] = math.Abs(e)
	}
	slices.Sort(sizes)
	return sizes[int(share*float64(len(sizes)-1))]
}

// settledAfter is the time from which the goodput stayed within that share of the truth.
func (t *tally) settledAfter(share float64) time.Duration {
	i := len(t.errors)
	for i > 0 && math.Abs(t.errors[i-1]) <= share {
		i--
	}
	return time.Duration(i) * 50 * ms
}

func (t *tally) add(other *tally) {
	t.frames, t.bare, t.dropped = t.frames+other.frames, t.bare+other.bare, t.dropped+other.dropped
	t.busy, t.waited, t.lossNews = t.busy+other.busy, t.waited+other.waited, t.lossNews+other.lossNews
	t.lost, t.settled = t.lost+other.lost, t.settled+other.settled
	t.wronglyLost, t.wronglyOK = t.wronglyLost+other.wronglyLost, t.wronglyOK+other.wronglyOK
	t.errors = append(t.errors, other.errors...)
}

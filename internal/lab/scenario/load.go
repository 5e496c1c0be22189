package scenario

import (
	"encoding/binary"
	"math"
	"time"

	"tidecast/internal/base/packet"
)

// Never is the time of something that does not happen.
const Never = time.Duration(math.MaxInt64)

// TagSize is how many bytes at the start of a payload say which update it is.
const TagSize = 8

// Payload appends the bytes of the publisher's update with that counter. A shorter payload is a
// prefix of a longer one.
func Payload(into []byte, seed, counter uint64, size int) []byte {
	end := len(into) + size
	tag := mix(Draw(seed, ForPayloads) + counter)
	for word, state := tag, tag; len(into) < end; word = mix(state) {
		into = binary.LittleEndian.AppendUint64(into, word)
		state += golden
	}
	return into[:end]
}

// PayloadCounter returns the counter that a payload starts with, or 0 if it is shorter than TagSize.
// Other bytes give a number far beyond any that a run reaches.
func PayloadCounter(seed uint64, payload []byte) uint64 {
	if len(payload) < TagSize {
		return 0
	}
	return unmix(binary.LittleEndian.Uint64(payload)) - Draw(seed, ForPayloads)
}

// Update is one update that the publisher has to offer.
type Update struct {
	Counter uint64        // from 1
	Offered time.Duration // when the load made it due
	Body    []byte
	// Cost is what it takes of packets, in bytes: its length, or less where a feed is compressed.
	Cost int
	// Label is a part of that cost. A removal has a body too, by which the checker knows it.
	Label packet.Label
}

// Pile yields the load's updates in order. Those that are due wait in it at no cost until they are taken.
type Pile struct {
	scenario *Scenario
	entry    int    // of the load
	taken    int64  // from that entry
	counter  uint64 // of the last update taken
	// fed counts the updates taken from each feed. It goes on from one entry to the next.
	fed   map[string]uint64
	meter packet.Meter
}

// NewPile returns the publisher's pile at the start of the run. The feeds must be open.
func (s *Scenario) NewPile() *Pile { return &Pile{scenario: s, fed: map[string]uint64{}} }

// Next is when Take will next succeed, which may be before now, or Never.
func (p *Pile) Next(now time.Duration) time.Duration {
	s := p.scenario
	if now < s.Duration && p.counter < uint64(len(s.Observers)) {
		return 0
	}
	for ; now < s.Duration && p.entry < len(s.Load); p.entry, p.taken = p.entry+1, 0 {
		load, end := s.Load[p.entry], s.loadEnd(p.entry)
		switch {
		case load.Max && max(now, load.At) < end:
			return max(now, load.At)
		case load.PPS > 0:
			if due := load.At + time.Duration(float64(p.taken)*float64(time.Second)/load.PPS); due < end {
				return due
			}
		}
	}
	return Never
}

// Take returns the oldest update that is due. After the scenario's duration there is none.
func (p *Pile) Take(now time.Duration) (Update, bool) {
	due := p.Next(now)
	if due > now {
		return Update{}, false
	}
	if p.counter++; p.counter <= uint64(len(p.scenario.Observers)) {
		return p.scenario.markObserver(p.counter), true
	}
	p.taken++
	load := p.scenario.Load[p.entry]
	label := load.Subjects.label(p.scenario.Seed, p.counter)
	if feed := load.Feed; feed != nil {
		body := feed.Update(p.scenario.Seed, p.fed[feed.Name])
		p.fed[feed.Name]++
		return Update{p.counter, due, body, p.meter.Add(stored(label, body)), label}, true
	}
	extra := Draw(p.scenario.Seed, ForSizes, p.counter) % uint64(load.MostBytes-load.LeastBytes+1)
	size := load.LeastBytes + int(extra)
	body := Payload(make([]byte, 0, size+8), p.scenario.Seed, p.counter, size)
	return Update{p.counter, due, body, len(stored(label, body)), label}, true
}

func stored(label packet.Label, body []byte) []byte {
	r, _ := packet.Record{Body: body}.WithLabel(label) // a load's labels are short
	return r.Body
}

func (s *Scenario) loadEnd(entry int) time.Duration {
	if entry+1 < len(s.Load) {
		return min(s.Load[entry+1].At, s.Duration)
	}
	return s.Duration
}

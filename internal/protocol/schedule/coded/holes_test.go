package coded

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/schedule"
	"tidecast/internal/protocol/schedule/mix"
	"tidecast/internal/testkit/scheduletest"
)

// On a lossy ring, nodes hear from both sides. Their links learn to send less, and now and then that leaves one
// a row short. A block lasts two seconds here, so waiting for its end would show.
func TestAMissingRowIsAskedForBeforeItsBlockEnds(t *testing.T) {
	m, links := scheduletest.Ring(t, 4, 100, policy)
	for _, l := range links {
		l.Latency, l.Loss = 10*time.Millisecond, 0.1
	}
	if behind := m.Run(time.Minute, 32); behind > 12 {
		t.Errorf("a node fell %d behind", behind)
	}
}

// The last link is a little slower than the stream, so its symbols are mixtures, and they queue.
func TestAQueueAtTheOnlyLinkDoesNotStopReading(t *testing.T) {
	m := scheduletest.New(t, 3, policy)
	m.Link(0, 1, 400)
	m.Link(1, 2, 20)
	if m.Run(2800*time.Millisecond, 22); m.Nodes[2].Prefix < 50 {
		t.Errorf("it has read %d packets of the 55 that the link could bring", m.Nodes[2].Prefix)
	}
}

func TestOnlyRowsThatMixUnmadePacketsAreTakenForForgeries(t *testing.T) {
	for name, honest := range map[string]bool{"an honest row is missing": true, "the last packet is never made": false} {
		t.Run(name, func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, 1))
			view := &schedule.View{Head: 10, Pace: 5, Links: []schedule.LinkView{{Goodput: 100}}}
			s := New(0, schedule.Config{Store: &scheduletest.Store{T: t}, View: view, Random: random, MaxPacket: 32})
			s.Joined(0, 0)
			source := mix.New(32)
			for n := range 11 {
				source.AddPacket(n, scheduletest.Content(uint64(n)))
			}
			receive := func(now time.Duration) {
				s.Received(now, 0, source.AppendMixture(appendHeader(nil, 0, mixtureMark), mix.Size, nil, random))
			}
			for range 10 { // enough for the head that it has heard of, but of 11 packets
				receive(0)
			}
			s.Step(tick)
			// Each later packet brings one more row, so the node stays one short. Word of the head trails by one.
			for now, next := 2*tick, uint64(11); now < 2*cloggedAfter; now += tick {
				if honest && now%(10*tick) == 0 {
					source.AddPacket(int(next), scheduletest.Content(next))
					receive(now)
					view.Head, next = next, next+1
				}
				s.Step(now)
			}
			if s.wary.on == honest {
				t.Errorf("wary is %v", s.wary.on)
			}
		})
	}
}

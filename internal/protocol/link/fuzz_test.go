package link

import (
	"math/rand/v2"
	"testing"
	"time"

	"tidecast/internal/protocol/wire"
)

// A neighbour that is enrolled may still say anything.
func TestWildAcksLeaveALinkUsable(t *testing.T) {
	for seed := range uint64(300) {
		random, d, now := rand.New(rand.NewPCG(seed, 0)), NewDepartures(0, new(Warning)), time.Duration(0)
		scale := uint32(1) << (seed % 25)
		for range 300 {
			for range random.IntN(40) {
				now += time.Duration(random.Int64N(1<<random.IntN(29)) * int64(random.IntN(2)))
				d.Send(now, 20+random.IntN(1380), wire.WantLater, Cargo{Tag: random.Uint64N(2)})
			}
			ack := wire.Ack{
				Highest: uint16(d.Next() - 1 - random.Uint64N(3)), Held: time.Duration(random.Int64N(1 << random.IntN(40))),
				Span: random.Uint64N(100), Open: random.Uint64N(4), Runs: []wire.Run{{Back: random.Uint64N(9), Frames: random.Uint64N(9)}},
			}
			for range random.IntN(40) {
				ack.Times = append(ack.Times, uint32(now/wire.Tick)+random.Uint32N(scale))
			}
			d.Acked(now, &ack, func(uint64, Cargo, Fate) {})
			freeAt, _ := d.Room(now, 0)
			if goodput := d.Goodput(); !(goodput >= 0.4 && goodput <= 1/minAir+1) || freeAt > now+Heartbeat {
				t.Fatalf("seed %d: the goodput is %g, and the link is free in %v", seed, goodput, freeAt-now)
			}
		}
	}
}

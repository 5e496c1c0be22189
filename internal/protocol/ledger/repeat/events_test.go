package repeat

import (
	"testing"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// The post judges a stranded update at once if it has no hole, so what was missed must not outlast the hole.
func TestAHoleIsReadAsSoonAsItIsMended(t *testing.T) {
	const hole = 2 * packet.BlockSize
	x, _ := spareWith(t, hole)
	x.ReadUpTo(0, logPackets)
	x.Lead(&syncing{logPackets})
	branch, stranded := packet.Term{Count: 2, Nonce: 2}, reading(1)
	x.terms.Add(message.Opening{Term: branch, Parent: term})
	stranded.Recovered, stranded.Origin = true, packet.Origin{Term: branch, Seq: 1}
	events, packer := x.Events(func() time.Time { return time.Time{} }), packet.NewPacker(packet.Capacity, term)
	for _, want := range []uint64{hole, 0} {
		for !events.ReadFor(0, stranded) {
		}
		if end, _ := events.HoleFor(stranded); end != want {
			t.Fatalf("it has not read the packets before %d, want %d", end, want)
		}
		for n := range uint64(hole) {
			packer.Start(n, n)
			packer.Add(reading(n+1), 0, false)
			x.node.Log.Put(0, n, packer.Append(nil))
		}
	}
}

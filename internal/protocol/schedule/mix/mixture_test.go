package mix

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/packet"
)

func TestMixtureCarriesOnlyTheCoefficientsOfItsGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	source, _ := fullBlock(random, packet.MaxSize)
	overhead := func(b *Block) int { return len(b.AppendMixture(nil, Size, random)) - packet.MaxSize }
	const always, seed, mask = 2, 3, 8
	if got := overhead(source); got != always+seed {
		t.Errorf("a whole block's mixture adds %d bytes", got)
	}
	for relay := New(packet.MaxSize); relay.Rank() < Size-1; {
		relay.AddMixture(source.AppendMixture(nil, Size, random))
		if got, want := overhead(relay), always+min(seed+mask+Size-relay.Rank(), Size); got != want {
			t.Errorf("at rank %d a mixture adds %d bytes, not %d", relay.Rank(), got, want)
		}
	}
}

func TestPacketsThatEndInZerosKeepTheirLength(t *testing.T) {
	random := rand.New(rand.NewPCG(4, 0))
	source, sink := New(Size), New(Size)
	for i := range Size {
		source.AddPacket(i, make([]byte, i))
	}
	for sink.Rank() < Size {
		sink.AddMixture(source.AppendMixture(nil, Size, random))
	}
	for i := range Size {
		if got := sink.Packet(i); !bytes.Equal(got, make([]byte, i)) {
			t.Errorf("%d zeros came as %v", i, got)
		}
	}
}

func TestEachGainIsPassedOnByOneMixture(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 0))
	source, _ := fullBlock(random, 0)
	for range 30 {
		relay, sink := New(packet.MaxSize), New(packet.MaxSize)
		for relay.Rank() < Size-1 {
			if grew, _ := relay.AddMixture(source.AppendMixture(nil, Size, random)); grew && relay.Plain() == 0 {
				if sink.AddMixture(relay.AppendMixture(nil, Size, random)); sink.Rank() != relay.Rank() {
					t.Fatalf("the sink did not follow the relay to rank %d", relay.Rank())
				}
			}
		}
	}
}

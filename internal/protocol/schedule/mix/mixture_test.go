package mix

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"math/rand/v2"
	"slices"
	"testing"

	"tidecast/internal/base/packet"
)

func TestMixtureCarriesOnlyTheCoefficientsOfItsGaps(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 0))
	source, _ := fullBlock(random, packet.MaxSize)
	overhead := func(b *Block) int { return len(b.AppendMixture(nil, Size, nil, random)) - packet.MaxSize }
	const always, seed, mask = 2, 3, 8
	if got := overhead(source); got != always+seed {
		t.Errorf("a whole block's mixture adds %d bytes", got)
	}
	for relay := New(packet.MaxSize); relay.Rank() < Size-1; {
		relay.AddMixture(source.AppendMixture(nil, Size, nil, random), nil)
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
	for like := TemplateOf([]byte("unlike any of them")); sink.Rank() < Size; {
		sink.AddMixture(source.AppendMixture(nil, sink.Rank()+1, &like, random), &like)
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
			if grew, _ := relay.AddMixture(source.AppendMixture(nil, Size, nil, random), nil); grew && relay.Plain() == 0 {
				if sink.AddMixture(relay.AppendMixture(nil, Size, nil, random), nil); sink.Rank() != relay.Rank() {
					t.Fatalf("the sink did not follow the relay to rank %d", relay.Rank())
				}
			}
		}
	}
}

func TestATemplateLeavesOutWhatHeadersShare(t *testing.T) {
	random := rand.New(rand.NewPCG(6, 0))
	build := func(n uint64, publisher byte) []byte {
		b := packet.NewPacker(packet.Capacity, packet.Term{Count: 1, Nonce: 0x0123456789abcdef})
		b.Start(0, n)
		b.Add(packet.Record{Publisher: packet.Publisher(bytes.Repeat([]byte{publisher}, 16)), Counter: n, Body: make([]byte, packet.Capacity)}, 0, false)
		return b.Append(nil)
	}
	const first = 1000 * Size
	like := TemplateOf(build(first-Size, 1))
	for publishers, saves := range map[int]int{1: 28, 3: 10} {
		source, sink := New(packet.MaxSize), New(packet.MaxSize)
		for i := range Size {
			source.AddPacket(i, build(first+uint64(i), byte(1+i%publishers)))
		}
		for sink.Rank() < Size {
			mixture := source.AppendMixture(nil, Size, &like, random)
			if saved := len(source.AppendMixture(nil, Size, nil, random)) - len(mixture); saved < saves {
				t.Fatalf("with %d publishers it saves %d bytes", publishers, saved)
			}
			sink.AddMixture(mixture, &like)
		}
		for i := range Size {
			if !bytes.Equal(sink.Packet(i), source.Packet(i)) {
				t.Errorf("with %d publishers, packet %d is wrong", publishers, i)
			}
		}
	}
}

// Nodes built with different releases of Go must draw the same coefficients.
func TestSeedsExpandAsTheyAlwaysHave(t *testing.T) {
	var coefficients [Size]byte
	digest := sha256.New()
	for seed := range uint32(1000) {
		if expand(coefficients[:], seed); slices.Contains(coefficients[:], 0) {
			t.Fatalf("seed %d gives a 0", seed)
		}
		digest.Write(coefficients[:])
	}
	if got := hex.EncodeToString(digest.Sum(nil)[:8]); got != "b550f14927ccf0cd" {
		t.Errorf("the coefficients hash to %s", got)
	}
}

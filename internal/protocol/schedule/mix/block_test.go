package mix

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"tidecast/internal/base/packet"
)

func fullBlock(random *rand.Rand, least int) (*Block, [][]byte) {
	b, packets := New(packet.MaxSize), make([][]byte, Size)
	for i := range packets {
		packets[i] = make([]byte, least+random.IntN(packet.MaxSize-least+1))
		for j := range packets[i] {
			packets[i][j] = byte(random.Uint32())
		}
		b.AddPacket(i, packets[i])
	}
	return b, packets
}

func TestPacketsSurviveRecodingInAnyOrder(t *testing.T) {
	relay, sink := New(packet.MaxSize), New(packet.MaxSize)
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, packets := fullBlock(random, 0)
		relay.Reset()
		sink.Reset()
		for sent := 0; sink.Rank() < Size; sent++ {
			if sent > 3*Size {
				t.Fatalf("seed %d: rank %d after %d symbols", seed, sink.Rank(), sent)
			}
			relay.AddMixture(source.AppendMixture(nil, Size, nil, random), nil)
			before, grew := sink.Rank(), false
			if i := random.IntN(Size); random.IntN(3) == 0 {
				grew = sink.AddPacket(i, packets[i])
			} else {
				grew, _ = sink.AddMixture(relay.AppendMixture(nil, Size, nil, random), nil)
			}
			if grew != (sink.Rank() == before+1) {
				t.Fatalf("seed %d: grew is %v, and the rank went from %d to %d", seed, grew, before, sink.Rank())
			}
			for i, want := range packets {
				if sink.Plain()>>i&1 != 0 && !bytes.Equal(sink.Packet(i), want) {
					t.Fatalf("seed %d: packet %d is wrong", seed, i)
				}
			}
		}
		if ^sink.Plain() != 0 {
			t.Fatalf("seed %d: full rank, but only %b can be read", seed, sink.Plain())
		}
	}
}

func TestOneMixtureRepairsOneLoss(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	source, packets := fullBlock(random, 0)
	sink := New(packet.MaxSize)
	for i, content := range packets {
		if i != 9 {
			sink.AddPacket(i, content)
		}
	}
	if grew, index := sink.AddMixture(source.AppendMixture(nil, Size, nil, random), nil); !grew || index != 9 || !bytes.Equal(sink.Packet(9), packets[9]) {
		t.Fatalf("grew %v, gained packet %d", grew, index)
	}
}

func FuzzAddMixture(f *testing.F) {
	f.Add([]byte{1, 7, 255, 255}, []byte{2, 1, 1, 3, 0, 1})
	f.Fuzz(func(t *testing.T, first, second []byte) {
		b := New(100)
		b.AddMixture(first, nil)
		b.AddMixture(second, &Template{1, 2})
		b.AddPacket(1, first)
		for i := range Size {
			if b.Plain()>>i&1 != 0 && len(b.Packet(i)) > b.width {
				t.Fatalf("packet %d is longer than its row", i)
			}
		}
	})
}

// BenchmarkRelay is the cost of a full-size packet that is received and sent on as a mixture.
func BenchmarkRelay(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	source, _ := fullBlock(random, packet.MaxSize)
	var mixtures [Size][]byte
	for i := range mixtures {
		mixtures[i] = source.AppendMixture(nil, Size, nil, random)
	}
	relay, out := New(packet.MaxSize), make([]byte, 0, 2*packet.MaxSize)
	for i := 0; b.Loop(); i++ {
		if i%Size == 0 {
			relay.Reset()
		}
		relay.AddMixture(mixtures[i%Size], nil)
		relay.AppendMixture(out, Size, nil, random)
	}
}

func TestEveryProcessorAddsRowsAlike(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 0))
	source, packets := fullBlock(random, 0)
	b := New(packet.MaxSize)
	for b.Rank() < Size {
		if i := random.IntN(Size); i%3 == 0 {
			b.AddPacket(i, packets[i])
		} else {
			b.AddMixture(source.AppendMixture(nil, Size, nil, random), nil)
		}
		got, which := make([]byte, b.width), b.held&random.Uint64()
		for i := range got {
			got[i] = byte(random.Uint32())
		}
		want := bytes.Clone(got)
		if b.addRows(got, which, (*[Size]byte)(got)) != b.addRowsPortably(want, which, (*[Size]byte)(want)) || !bytes.Equal(got, want) {
			t.Fatalf("at rank %d, rows %b add up differently", b.Rank(), which)
		}
	}
}

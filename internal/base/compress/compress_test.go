package compress

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"
)

func noise(random *rand.Rand, size int) []byte {
	data := make([]byte, size)
	for i := range data {
		data[i] = byte(random.Uint32())
	}
	return data
}

func reading(random *rand.Rand) []byte {
	return fmt.Appendf(nil, `{"station":"gauge-%03d","parameter":"water level","unit":"metres","value":%.3f}`, random.IntN(200), random.Float64())
}

func newPair() (*Encoder, *Decoder) {
	e, d := new(Encoder), new(Decoder)
	e.Reset()
	d.Reset()
	return e, d
}

func TestEverySectionKeepsToItsLimitAndExpandsToWhatWasTaken(t *testing.T) {
	e, d := newPair()
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		e.Reset()
		d.Reset()
		for range rapid.IntRange(1, 40).Draw(t, "sections") {
			var pieces [][]byte
			limit := 1 + LeastRoom + random.IntN(1024)
			for e.StartSection(); limit-e.Len() >= LeastRoom && random.IntN(50) > 0; {
				data := [][]byte{
					reading(random), noise(random, random.IntN(100)), nil, bytes.Repeat(noise(random, 1+random.IntN(9)), random.IntN(1000)),
				}[random.IntN(4)]
				pieces = append(pieces, data[:e.Add(data, limit)])
			}
			section, first := e.AppendSection(nil), d.Pieces()
			if err := d.Expand(section, len(pieces), 1<<20); err != nil || len(section) > limit || len(section) != e.Len() {
				t.Fatalf("%d bytes within %d: %v", len(section), limit, err)
			}
			for i, piece := range pieces {
				if !bytes.Equal(d.Piece(first+i), piece) {
					t.Fatalf("piece %d is %q, not %q", i, d.Piece(first+i), piece)
				}
			}
		}
	})
}

func TestASectionIsFilledAndReadingsCostLittleMoreThanTheirNumbers(t *testing.T) {
	const sections, limit, bitsOfNews = 20, 1024, 17.6
	e, _ := newPair()
	random, count := rand.New(rand.NewPCG(1, 0)), 0
	for range sections {
		for e.StartSection(); limit-e.Len() >= LeastRoom; count++ {
			e.Add(reading(random), limit)
		}
	}
	if bits := 8.0 * sections * limit / float64(count); bits > 1.5*bitsOfNews {
		t.Errorf("a reading takes %.1f bits", bits)
	}
}

func TestTheSnifferTellsTextFromNoiseInAnyCompany(t *testing.T) {
	var s Sniffer
	random := rand.New(rand.NewPCG(2, 0))
	for i := range 5000 {
		switch {
		case s.Shrinks(noise(random, sample+random.IntN(1000))):
			t.Fatal("noise seems to shrink")
		case !s.Shrinks(reading(random)), !s.Shrinks(base64.StdEncoding.AppendEncode(nil, noise(random, 700))):
			t.Fatal("text seems not to shrink")
		case !s.Shrinks(fmt.Appendf(nil, "%d,%.2f", i, random.Float64())) && i > 20:
			t.Fatal("short text seems not to shrink")
		}
	}
}

func FuzzExpand(f *testing.F) {
	e, d := newPair()
	e.Add([]byte("level 1.25, level 1.26, level 1.26"), 100)
	f.Add(e.AppendSection(nil), uint8(1))
	f.Add([]byte{}, uint8(200))
	f.Add(bytes.Repeat([]byte{0xD3}, 300), uint8(9))
	f.Fuzz(func(t *testing.T, section []byte, pieces uint8) {
		const limit = 5000
		d.Reset()
		if err := d.Expand(section, int(pieces), limit); err != nil && !errors.Is(err, ErrDamaged) || len(d.history) > len(preamble)+limit {
			t.Fatalf("%d bytes, %v", len(d.history), err)
		}
	})
}

func TestAStreamThatOutgrowsTheIndexStillShrinksAndExpands(t *testing.T) {
	e, d := newPair()
	for random := rand.New(rand.NewPCG(1, 0)); d.Size() < 2*mostOlder; e.StartSection() {
		var text []byte
		for range 300 {
			text = append(text, reading(random)...)
		}
		text = text[:e.Add(text, 500)]
		if err := d.Expand(e.AppendSection(nil), 1, len(text)); err != nil || !bytes.Equal(d.Piece(d.Pieces()-1), text) || len(text) < 10*500 {
			t.Fatalf("after %d bytes, a section held %d: %v", d.Size(), len(text), err)
		}
	}
	if cap(e.parser.older) > mostOlder {
		t.Errorf("the index has room for %d places", cap(e.parser.older))
	}
}

package book

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// BenchmarkPositions encodes and decodes short updates, twenty to a millisecond.
func BenchmarkPositions(b *testing.B) {
	random, texts := rand.New(rand.NewPCG(1, 1)), make([][]byte, 1000)
	for i := range texts {
		texts[i] = fmt.Appendf(nil, `{"id":"boat-%d","type":"Feature","geometry":{"type":"Point","coordinates":[%.6f,%.6f]},"properties":{"depth":%.2f}}`,
			random.IntN(20_000), 7+random.Float64(), 50+random.Float64(), 5*random.Float64())
	}
	var writer, reader Coder
	for i := 0; b.Loop(); i++ {
		clock := time.UnixMilli(1_800_000_000_000 + int64(i/20))
		if _, ok := reader.Decode(writer.Encode(texts[i%len(texts)], clock), clock); !ok {
			b.Fatal("it does not decode")
		}
	}
}

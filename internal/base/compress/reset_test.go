package compress

import (
	"bytes"
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestAStreamOwesNothingToThoseThatItsEncoderWroteBefore(t *testing.T) {
	encode := func(e *Encoder, text []byte, limit int) []byte {
		e.Reset()
		e.Add(text, limit)
		return e.AppendSection(nil)
	}
	rapid.Check(t, func(t *rapid.T) {
		used := new(Encoder)
		used.parser.origin = rapid.SampledFrom([]int32{0, math.MaxInt32/2 - 200}).Draw(t, "origin")
		for range 4 {
			text := rapid.SliceOfN(rapid.ByteRange('a', 'c'), 100, 600).Draw(t, "text")
			limit := rapid.IntRange(2*LeastRoom, 200).Draw(t, "limit")
			if !bytes.Equal(encode(used, text, limit), encode(new(Encoder), text, limit)) {
				t.Fatal("a new encoder writes it otherwise")
			}
		}
	})
}

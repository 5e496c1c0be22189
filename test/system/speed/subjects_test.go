package speed

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"tidecast"
)

// BenchmarkSubjects times positions, of which a few subjects have far more than the rest, from the publisher to a reader on every tablet.
func BenchmarkSubjects(b *testing.B) {
	const subjects, count = 20_000, 400_000
	m := startMesh(b, 0)
	m.body = func(i, _ int) []byte {
		r := rand.New(rand.NewPCG(1, uint64(i)))
		skew := r.Float64() * r.Float64()
		return fmt.Appendf(nil, `{"id":"boat-%d","type":"Feature","geometry":{"type":"Point","coordinates":[%.6f,%.6f]},"properties":{"depth":%.2f}}`,
			int(subjects*skew*skew), 7+r.Float64(), 50+r.Float64(), 5*r.Float64())
	}
	all := span{b, m, 1, b.N * count, len(m.body(1, 0))}
	b.ResetTimer()
	var readers sync.WaitGroup
	for tablet := 1; tablet < meshSize; tablet++ {
		readers.Go(func() { all.readAt(tablet) })
	}
	all.must(m.client(0).Publish(b.Context(), tidecast.Stream{Bodies: all.bodies(), Patience: time.Minute, Label: func(body []byte) (tidecast.Label, error) {
		id, _, _ := bytes.Cut(body[len(`{"id":"`):], []byte(`"`))
		return tidecast.Label{Subject: string(id)}, nil
	}}))
	readers.Wait()
	all.report()
}

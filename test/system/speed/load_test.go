package speed

import (
	"flag"
	"testing"

	"tidecast/internal/lab/scenario"
)

var feedName = flag.String("feed", "", "a `file` of real updates, or \"generated\", for Mesh, Cost and Wear to carry in place of random bytes")

// loaded makes a mesh carry updates that do not shrink, or those of -feed whatever size is asked for.
func loaded(b *testing.B, m *mesh) *mesh {
	m.body = func(i, size int) []byte { return scenario.Payload(make([]byte, 0, size+8), 1, uint64(i), size) }
	if feed := (&scenario.Feed{Name: *feedName}); feed.Name != "" {
		if err := feed.Open(); err != nil {
			b.Fatal(err)
		}
		m.body = func(i, _ int) []byte { return feed.Update(1, uint64(i)) }
	}
	return m
}

// bodies yields the span's updates as fast as they are taken.
func (s span) bodies() <-chan []byte {
	bodies := make(chan []byte, 256)
	go func() {
		defer close(bodies)
		for i := s.first; i <= s.last; i++ {
			select {
			case bodies <- s.body(i, s.size):
			case <-s.Context().Done():
				return
			}
		}
	}()
	return bodies
}

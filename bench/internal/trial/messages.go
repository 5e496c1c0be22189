package trial

import (
	"bytes"
	"encoding/binary"

	"github.com/andybalholm/brotli"

	"tidecast/internal/base/packet"
)

const (
	// quality is the best of any library's codec and level that can keep up with a feed. journal/compressing-blocks.md has the others.
	quality = 9
	// streamBytes of output end a stream, as they end one of tidecast's blocks. A longer stream would remember
	// a feed that starts again.
	streamBytes = packet.BlockSize * packet.Capacity
)

// squeezer makes a peer's messages of a feed, as a careful application would. They are one stream, flushed after each,
// which a reader can follow because it takes them in order.
type squeezer struct {
	out     bytes.Buffer
	writer  *brotli.Writer
	written int
}

// message is the counter of the first update, and then the updates as compressed lines.
func (s *squeezer) message(first uint64, updates [][]byte) ([]byte, error) {
	if s.out.Reset(); s.writer == nil || s.written >= streamBytes {
		s.writer, s.written = brotli.NewWriterLevel(&s.out, quality), 0
	}
	if _, err := s.writer.Write(append(bytes.Join(updates, []byte("\n")), '\n')); err != nil {
		return nil, err
	}
	err := s.writer.Flush()
	s.written += s.out.Len()
	return append(binary.BigEndian.AppendUint64(nil, first), s.out.Bytes()...), err
}

// UpdatesToAFrame is about how many of the trial's updates take the room of one that does not shrink.
func (t *Trial) UpdatesToAFrame() (float64, error) {
	if t.FeedPath == "" {
		return 1, nil
	}
	s, err := t.Scenario()
	if err != nil {
		return 0, err
	}
	sample := make([][]byte, 1000)
	for i := range sample {
		sample[i] = s.Load[0].Feed.Update(s.Seed, uint64(i))
	}
	message, err := new(squeezer).message(1, sample)
	return float64(len(sample)*UpdateBytes) / float64(len(message)), err
}

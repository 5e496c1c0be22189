package logtail

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
)

const (
	sampleBytes = 256
	// distinctSize is the length beyond which two files are not taken to be alike by chance, as a heading or a few equal readings are.
	distinctSize = 2 * sampleBytes
	// mostSearched is how much of a file is searched for the end of another.
	mostSearched = 64 << 20
)

// Sample identifies a file's text, wherever it is moved, copied or compressed.
type Sample struct {
	Size int64  `json:"size"`
	Head []byte `json:"head"`
	Tail []byte `json:"tail"`
	// Sum is the CRC-32 of all that comes before Tail.
	Sum uint32 `json:"sum"`
}

func (s Sample) tailStart() int64 { return s.Size - int64(len(s.Tail)) }

// sample takes the file as it is now, and sums only what an earlier sample has not. What it covers outlasts a power cut.
func (s *source) sample(earlier Sample) (taken Sample, err error) {
	defer s.rest()
	info, err := s.file.Stat()
	if err != nil {
		return taken, err
	}
	s.info = info
	if taken.Size, err = s.size(); err != nil {
		return taken, err
	}
	length := min(taken.Size, sampleBytes)
	taken.Head, taken.Tail = make([]byte, length), make([]byte, length)
	_, headErr := s.ReadAt(taken.Head, 0)
	sum, sumErr := s.sumOn(earlier, taken.tailStart())
	_, tailErr := s.ReadAt(taken.Tail, taken.tailStart())
	taken.Sum = sum
	return taken, errors.Join(headErr, sumErr, tailErr, s.durable.Secure(s.file))
}

func (s *source) sumOn(from Sample, end int64) (sum uint32, err error) {
	sum, at := from.Sum, from.tailStart()
	for piece := make([]byte, min(max(end-at, 0), readBytes)); at < end && err == nil; at += int64(len(piece)) {
		piece = piece[:min(end-at, readBytes)]
		_, err = s.ReadAt(piece, at)
		sum = crc32.Update(sum, crc32.IEEETable, piece)
	}
	return sum, err
}

// holds reports whether the file begins with the sampled text. An error is the disk's, and says nothing of that.
func (s *source) holds(sample Sample) (bool, error) { return s.matches(sample, true) }

// holdsEnds takes the middle on trust.
func (s *source) holdsEnds(sample Sample) (bool, error) { return s.matches(sample, false) }

func (s *source) matches(sample Sample, whole bool) (bool, error) {
	defer s.rest()
	head, tail, sum := make([]byte, len(sample.Head)), make([]byte, len(sample.Tail)), sample.Sum
	_, err := s.ReadAt(head, 0)
	if err == nil && bytes.Equal(head, sample.Head) {
		if whole {
			sum, err = s.sumOn(Sample{}, sample.tailStart())
		}
		if err == nil {
			_, err = s.ReadAt(tail, sample.tailStart())
		}
		if err == nil {
			return sum == sample.Sum && bytes.Equal(tail, sample.Tail), nil
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return false, nil
	}
	return false, err
}

// beginsWith is holds for a file whose own sample is fresh.
func (f *file) beginsWith(sample Sample) bool {
	if f.source == nil || f.Size < sample.Size || !bytes.HasPrefix(f.Head, sample.Head) {
		return false
	} else if f.Size == sample.Size {
		return f.Sum == sample.Sum && bytes.Equal(f.Tail, sample.Tail)
	}
	held, _ := f.source.holds(sample)
	return held
}

// mayBeStartOf is as much as can be told of a file that is shorter than the sampled one.
func (s Sample) mayBeStartOf(whole Sample) bool {
	return s.Size < whole.Size && bytes.HasPrefix(whole.Head, s.Head)
}

// trimmedFrom is how many of the sampled text's first bytes this file has lost, or gained, as `tail` or an editor leaves a log.
func (f *file) trimmedFrom(sample Sample) (lost int64, found bool) {
	if len(sample.Tail) < sampleBytes {
		return 0, false
	}
	text := make([]byte, min(f.Size, mostSearched))
	n, _ := f.source.ReadAt(text, 0)
	at := bytes.Index(text[:n], sample.Tail)
	return sample.Size - int64(at+sampleBytes), at >= 0 && at == bytes.LastIndex(text[:n], sample.Tail)
}

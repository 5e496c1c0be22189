package logtail

import (
	"bytes"
	"errors"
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
}

// sample takes the file as it is now. What it covers outlasts a power cut.
func (s *source) sample() (taken Sample, err error) {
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
	_, tailErr := s.ReadAt(taken.Tail, taken.Size-length)
	return taken, errors.Join(headErr, tailErr, s.durable.Secure(s.file))
}

// holds reports whether the file begins with the sampled text. An error is the disk's, and says nothing of that.
func (s *source) holds(sample Sample) (bool, error) {
	defer s.rest()
	head, tail := make([]byte, len(sample.Head)), make([]byte, len(sample.Tail))
	_, err := s.ReadAt(head, 0)
	if err == nil && bytes.Equal(head, sample.Head) {
		if _, err = s.ReadAt(tail, sample.Size-int64(len(tail))); err == nil {
			return bytes.Equal(tail, sample.Tail), nil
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
		return bytes.Equal(f.Tail, sample.Tail)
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

package logtail

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"regexp"
)

const (
	sampleBytes = 256
	// distinctSize is the length beyond which two files are not taken to be alike by chance, as a heading or a few equal readings are.
	distinctSize = 2 * sampleBytes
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
	err = s.use(func() error { taken, err = s.sampleHeld(earlier); return err })
	return taken, err
}

func (s *source) sampleHeld(earlier Sample) (taken Sample, err error) {
	defer s.rest()
	info, err := s.held.Stat()
	if err != nil {
		return taken, err
	}
	isSameRoom := s.length > 0 && s.hasRoom() && info.Size() == s.info.Size()
	if s.info = info; s.isPacked() {
		taken.Size, err = s.unpackedSize()
	} else {
		taken.Size, err = s.textEnd(isSameRoom)
	}
	if err != nil {
		return taken, err
	}
	if isSameRoom && taken.Size != s.length {
		s.durable.size = -1 // its size does not show that it has been written
	}
	s.length = taken.Size
	length := min(taken.Size, sampleBytes)
	taken.Head, taken.Tail = make([]byte, length), make([]byte, length)
	_, headErr := s.ReadAt(taken.Head, 0)
	sum, sumErr := s.sumOn(earlier, taken.tailStart())
	_, tailErr := s.ReadAt(taken.Tail, taken.tailStart())
	taken.Sum = sum
	return taken, errors.Join(headErr, sumErr, tailErr, s.durable.Secure(s.held))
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

// dateAndTime matches a date with a time of day, in figures or as syslog has it, and a count of seconds since 1970.
var dateAndTime = regexp.MustCompile(`(\d{1,4}[-/.](\d\d?|[A-Z][a-z]{2})[-/.]\d{1,4}|[A-Z][a-z]{2} +\d{1,4})\D{1,3}\d\d?:\d\d[\d:.]*|\b20\d{6}\D?\d{4,}|\b[12]\d{9}[\d.]*`)

func timeOfLine(line []byte) []byte { return dateAndTime.Find(line[:min(len(line), sampleBytes)]) }

// variety counts the different lines at the text's two ends, and the different times in them.
func (s Sample) variety() (lines, times int) {
	isEnd := func(r rune) bool { return r == '\r' || r == '\n' }
	head, tail := bytes.FieldsFunc(s.Head, isEnd), bytes.FieldsFunc(s.Tail, isEnd)
	if s.Size > sampleBytes && len(head) > 1 { // leave out the lines that are cut
		head = head[:len(head)-1]
	}
	if s.Size > sampleBytes && len(tail) > 1 {
		tail = tail[1:]
	}
	seenLines, seenTimes := map[string]bool{}, map[string]bool{}
	for _, line := range append(head, tail...) {
		seenLines[string(line)] = true
		if time := timeOfLine(line); time != nil {
			seenTimes[string(time)] = true
		}
	}
	return len(seenLines), len(seenTimes)
}

// isTelling is true of a text that a logger does not write twice, as it does a heading or a few readings.
func (s Sample) isTelling() bool {
	lines, times := s.variety()
	return times > 0 || lines > 8 || lines > 3 && s.Size > distinctSize
}

// spansTime is true of a text that a logger cannot write twice.
func (s Sample) spansTime() bool {
	_, times := s.variety()
	return times > 1
}

// hasLinesAfter takes a long rest to have some.
func (s Sample) hasLinesAfter(offset int64) bool {
	return offset < s.Size && (offset < s.tailStart() || len(bytes.Trim(s.Tail[offset-s.tailStart():], lineEnds+"\x00 \t")) > 0)
}

// Package apiwire holds the formats of the HTTP API, for its server and its client alike.
package apiwire

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"tidecast"
	"tidecast/internal/base/packet"
)

// Format is how several updates are laid end to end.
type Format string

const (
	// Lines holds one update to a line. Line ends of any kind, blank lines and byte-order marks are dropped.
	Lines Format = "lines"
	// Base64 is Lines with each update in base64.
	Base64 Format = "base64"
	// Framed puts each update after its length, as four bytes big-endian.
	Framed Format = "framed"
	// Labelled is Framed for a stream whose publisher is Labelled.
	Labelled Format = "labelled"
)

// bufferSize is all that a reader holds beyond the bytes that it has been sent.
const bufferSize = 16 << 10

// ErrTooLong marks an update over the limit.
var ErrTooLong = fmt.Errorf("over the limit of %d bytes for an update", tidecast.MaxUpdate)

// ReadBodies yields the updates in r, each in its own memory. An error ends it.
func ReadBodies(r io.Reader, format Format) iter.Seq2[[]byte, error] {
	switch format {
	case Lines, Base64:
		return func(yield func([]byte, error) bool) { readLines(r, format, yield) }
	case Framed, Labelled:
		return func(yield func([]byte, error) bool) {
			buffered := bufio.NewReaderSize(r, bufferSize)
			for number := 1; ; number++ {
				body, err := readFrame(buffered, nil, format == Labelled)
				if err == nil && len(body) == 0 { // as a run of zeros would read
					err = fmt.Errorf("frame %d has a length of 0, and an update cannot be empty", number)
				}
				if errors.Is(err, io.EOF) || !yield(body, err) || err != nil {
					return
				}
			}
		}
	}
	return func(yield func([]byte, error) bool) {
		yield(nil, fmt.Errorf("no format is named %.40q: choose from %s, %s, %s", format, Lines, Base64, Framed))
	}
}

// longestLine is the longest update in base64, with a byte-order mark.
var longestLine = base64.StdEncoding.EncodedLen(tidecast.MaxUpdate) + len("\ufeff")

// readLine returns a line in its own memory, and the byte that ended it. Only a clean end of the
// input completes a line without one: half an update is not an update.
func readLine(r *bufio.Reader) (line []byte, end byte, _ error) {
	for len(line) <= longestLine {
		if _, err := r.Peek(1); err == io.EOF && len(line) > 0 {
			return line, 0, nil
		} else if err != nil {
			return nil, 0, err
		}
		data, _ := r.Peek(r.Buffered())
		if at := lineLength(data); at < len(data) {
			line, end = append(line, data[:at]...), data[at]
			_, _ = r.Discard(at + 1) // they are buffered
			return line, end, nil
		}
		line = append(line, data...)
		_, _ = r.Discard(len(data))
	}
	return nil, 0, ErrTooLong
}

// lineLength counts the bytes before any line end. bytes.IndexAny would look at them one at a time.
func lineLength(data []byte) int {
	for _, end := range []byte("\n\r") {
		if at := bytes.IndexByte(data, end); at >= 0 {
			data = data[:at]
		}
	}
	return len(data)
}

func readLines(r io.Reader, format Format, yield func([]byte, error) bool) {
	buffered, number := bufio.NewReaderSize(r, bufferSize), 0
	fail := func(err error) { yield(nil, fmt.Errorf("line %d: %w", number, err)) }
	for last := byte(0); ; {
		line, end, err := readLine(buffered)
		if last != '\r' || end != '\n' || len(line) > 0 { // or it is the rest of the last line's end
			number++
		}
		if last = end; err != nil {
			if !errors.Is(err, io.EOF) {
				fail(err)
			}
			return
		}
		if number == 1 && (IsUTF16(line) || followsUTF16(buffered)) {
			fail(ErrUTF16)
			return
		}
		body, err := ParseLine(line, format)
		if err != nil {
			fail(err)
			return
		}
		if body != nil && !yield(body, nil) {
			return
		}
	}
}

// ParseLine gives the update in a line that has lost its end, or nil if it is blank.
func ParseLine(line []byte, format Format) (body []byte, err error) {
	// Files that were joined have a mark at the start of each.
	if body = bytes.TrimPrefix(line, []byte("\ufeff")); len(bytes.TrimSpace(body)) == 0 {
		return nil, nil
	}
	if format == Base64 {
		body, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(body))
	}
	if err != nil || len(body) > tidecast.MaxUpdate {
		return nil, cmp.Or(err, ErrTooLong)
	}
	return body, nil
}

// ErrUTF16 refuses a text that IsUTF16.
var ErrUTF16 = errors.New("the text is UTF-16: save it as UTF-8")

// followsUTF16 judges by what follows a line end. Part of a file has no byte-order mark, but it has a zero beside each of those.
func followsUTF16(rest *bufio.Reader) bool {
	next, _ := rest.Peek(min(rest.Buffered(), 3))                               // they are buffered
	return len(next) > 0 && next[0] == 0 && !bytes.Equal(next, []byte{0, 0, 0}) // a run of zeros is what a power cut leaves
}

// IsUTF16 judges a text by its first line.
func IsUTF16(line []byte) bool {
	if bytes.HasPrefix(line, []byte{0xff, 0xfe}) || bytes.HasPrefix(line, []byte{0xfe, 0xff}) {
		return true
	}
	var zeros [2]int
	for at, b := range line {
		if b == 0 {
			zeros[at%2]++
		}
	}
	return len(line) >= 4 && min(zeros[0], zeros[1]) == 0 && max(zeros[0], zeros[1]) >= len(line)/2
}

// AppendFrame appends one update in the Framed format.
func AppendFrame(out, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(body))), body...)
}

// readFrame appends one frame's body to into. It gives io.EOF only between frames.
func readFrame(r *bufio.Reader, into []byte, labelled bool) ([]byte, error) {
	header, err := r.Peek(4)
	if err != nil {
		if err == io.EOF && len(header) > 0 {
			err = io.ErrUnexpectedEOF
		}
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > tidecast.MaxUpdate && (!labelled || size > tidecast.MaxUpdate+packet.MaxLabel) {
		return nil, fmt.Errorf("%d bytes is %w", size, ErrTooLong)
	}
	_, _ = r.Discard(len(header)) // they are buffered
	// It grows as the bytes come, or four bytes could claim a megabyte.
	for left := int(size); left > 0 && err == nil; {
		step := min(left, max(len(into), bufferSize))
		into, left = slices.Grow(into, step)[:len(into)+step], left-step
		if _, err = io.ReadFull(r, into[len(into)-step:]); err == io.EOF {
			err = io.ErrUnexpectedEOF
		}
	}
	return into, err
}

// Feed moves updates into a channel for a tidecast.Stream, and closes it at their end, their first
// error or ctx's end. Once it is closed, cause gives that error, if any.
func Feed(ctx context.Context, updates iter.Seq2[[]byte, error]) (_ <-chan []byte, cause func() error) {
	// Small updates are read far ahead, since a publisher pays by the batch. Large ones would cost too much memory.
	const ahead, large, largeAhead, lookAgain = 512, 8 << 10, 32, 5 * time.Millisecond
	bodies := make(chan []byte, ahead)
	var failure error
	go func() {
		defer close(bodies)
		for body, err := range updates {
			if failure = err; err != nil {
				return
			}
			for len(body) > large && len(bodies) >= largeAhead {
				if failure = ctx.Err(); failure != nil {
					return
				}
				time.Sleep(lookAgain)
			}
			select {
			case bodies <- body:
			case <-ctx.Done():
				failure = ctx.Err()
				return
			}
		}
	}()
	return bodies, func() error { return failure }
}

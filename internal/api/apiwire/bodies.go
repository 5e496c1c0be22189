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

	"tidecast"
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
)

// ErrTooLong marks an update over the limit.
var ErrTooLong = fmt.Errorf("over the limit of %d bytes for an update", tidecast.MaxUpdate)

// ReadBodies yields the updates in r, each in its own memory. An error ends it.
func ReadBodies(r io.Reader, format Format) iter.Seq2[[]byte, error] {
	switch format {
	case Lines, Base64:
		return func(yield func([]byte, error) bool) { readLines(r, format, yield) }
	case Framed:
		return func(yield func([]byte, error) bool) {
			for buffered := bufio.NewReaderSize(r, 64<<10); ; {
				body, err := readFrame(buffered, nil)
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

func readLines(r io.Reader, format Format, yield func([]byte, error) bool) {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 64<<10), base64.StdEncoding.EncodedLen(tidecast.MaxUpdate)+len("\ufeff\r\n"))
	lines.Split(func(data []byte, atEnd bool) (int, []byte, error) {
		// Only a clean end completes a line that has no line end: half an update is not one.
		size, _, _ := bufio.ScanLines(data, atEnd && lines.Err() == nil)
		if carriage := bytes.IndexByte(data[:cmp.Or(size, len(data))], '\r'); carriage >= 0 {
			size = carriage + 1
		}
		if size == 0 {
			return 0, nil, nil
		}
		return size, data[:size], nil
	})
	number := 0
	fail := func(err error) { yield(nil, fmt.Errorf("line %d: %w", number, err)) }
	for last := byte(0); lines.Scan(); {
		line := lines.Bytes()
		if last != '\r' || line[0] != '\n' { // or it is the rest of the last line's end
			number++
		}
		last = line[len(line)-1]
		if number == 1 && (bytes.HasPrefix(line, []byte{0xff, 0xfe}) || bytes.HasPrefix(line, []byte{0xfe, 0xff})) {
			fail(errors.New("the text is UTF-16: save it as UTF-8"))
			return
		}
		// Files that were joined have a mark at the start of each.
		body := bytes.TrimPrefix(bytes.TrimRight(line, "\r\n"), []byte("\ufeff"))
		if len(bytes.TrimSpace(body)) == 0 {
			continue
		}
		var err error
		if format == Base64 {
			body, err = base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(body))
		} else {
			body = bytes.Clone(body)
		}
		if err == nil && len(body) > tidecast.MaxUpdate {
			err = ErrTooLong
		}
		if err != nil {
			fail(err)
			return
		}
		if !yield(body, nil) {
			return
		}
	}
	number++
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		fail(ErrTooLong)
	} else if err != nil {
		fail(err)
	}
}

// AppendFrame appends one update in the Framed format.
func AppendFrame(out, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(out, uint32(len(body))), body...)
}

// readFrame appends one frame's body to into. It gives io.EOF only between frames.
func readFrame(r *bufio.Reader, into []byte) ([]byte, error) {
	header, err := r.Peek(4)
	if err != nil {
		if err == io.EOF && len(header) > 0 {
			err = io.ErrUnexpectedEOF
		}
		return nil, err
	}
	size := binary.BigEndian.Uint32(header)
	if size > tidecast.MaxUpdate {
		return nil, fmt.Errorf("%d bytes is %w", size, ErrTooLong)
	}
	_, _ = r.Discard(len(header)) // they are buffered
	into = append(into, make([]byte, size)...)
	if _, err = io.ReadFull(r, into[len(into)-int(size):]); err == io.EOF {
		err = io.ErrUnexpectedEOF
	}
	return into, err
}

// Feed moves updates into a channel for a tidecast.Stream, and closes it at their end, their first
// error or ctx's end. Once it is closed, cause gives that error, if any.
func Feed(ctx context.Context, updates iter.Seq2[[]byte, error]) (_ <-chan []byte, cause func() error) {
	bodies := make(chan []byte, 32)
	var failure error
	go func() {
		defer close(bodies)
		for body, err := range updates {
			if failure = err; err != nil {
				return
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

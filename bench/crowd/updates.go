//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"tidecast/internal/lab/scenario"
)

const (
	updateBytes = 1000
	lineBytes   = updateBytes + 1
)

// line is the update with that index, from 0, and a line's end. It cannot be compressed.
func line(buffer []byte, index int) []byte {
	buffer = scenario.Payload(buffer[:0], 1, uint64(index), updateBytes)
	for _, end := range []byte("\r\n") {
		for at := bytes.IndexByte(buffer, end); at >= 0; at = bytes.IndexByte(buffer, end) {
			buffer[at] = 0
		}
	}
	return append(buffer, '\n')
}

// timeline is when each update reached some place.
type timeline struct {
	mu    sync.Mutex
	times []time.Time
}

func (t *timeline) add(at time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.times = append(t.times, at)
}

func (t *timeline) all() []time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.times
}

func (t *timeline) countAt(at time.Time) int {
	count, _ := slices.BinarySearchFunc(t.all(), at, time.Time.Compare)
	return count
}

// read notes each update, until the stream ends or has any bytes but those of the next.
func (t *timeline) read(stream io.Reader) error {
	buffered, got, want := bufio.NewReaderSize(stream, 1<<16), make([]byte, lineBytes), []byte(nil)
	for index := 0; ; index++ {
		if _, err := io.ReadFull(buffered, got); err != nil {
			return fmt.Errorf("the stream ended after %d updates: %w", index, err)
		}
		if want = line(want, index); !bytes.Equal(got, want) {
			return fmt.Errorf("update %d has the wrong bytes", index+1)
		}
		t.add(time.Now())
	}
}

// write sends each update once await has returned for it, until ctx ends.
func write(ctx context.Context, to io.Writer, await func(index int)) error {
	var buffer []byte
	for index := 0; ; index++ {
		if await(index); ctx.Err() != nil {
			return ctx.Err()
		}
		buffer = line(buffer, index)
		if _, err := to.Write(buffer); err != nil {
			return fmt.Errorf("offering update %d: %w", index+1, err)
		}
	}
}

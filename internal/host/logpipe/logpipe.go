// Package logpipe keeps a program running when nobody reads its log.
package logpipe

import (
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// mostHeld is how many bytes are kept for a reader that has stopped reading.
	mostHeld = 1 << 20
	// writePatience is how long a write waits, so that a working reader has each line before the program acts on it.
	writePatience = time.Second
)

// ErrFull says that some text was left out.
var ErrFull = errors.New("nobody is reading the output")

// Writer passes text on in order, and stops waiting for a reader that is stuck. It is safe for concurrent use.
type Writer struct {
	out io.Writer

	mu      sync.Mutex
	held    []byte
	drained chan struct{} // nil unless a write is under way, and closed once nothing is held
	stuck   bool
	leftOut int
	failure error
}

// New writes to out.
func New(out io.Writer) *Writer { return &Writer{out: out} }

// Stderr is a Writer for standard error. It uses a copy of the descriptor, since Go ends a program at a broken pipe on the original.
func Stderr() *Writer {
	copied, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, unix.Stderr+1)
	if err != nil {
		return New(os.Stderr)
	}
	return New(os.NewFile(uintptr(copied), os.Stderr.Name()))
}

// Write fails with ErrFull, or as the latest write to the reader did. The next text that there is room for follows a count of what was left out.
func (w *Writer) Write(text []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.held) >= mostHeld {
		w.leftOut++
		return 0, ErrFull
	}
	if w.leftOut > 0 {
		w.held, w.leftOut = fmt.Appendf(w.held, "tidecast: %d messages are left out here, since nobody was reading them\n", w.leftOut), 0
	}
	if w.held = append(w.held, text...); w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	if drained := w.drained; !w.stuck {
		w.mu.Unlock()
		select {
		case <-drained:
		case <-time.After(writePatience):
		}
		w.mu.Lock()
		w.stuck = w.stuck || w.drained == drained
	}
	return len(text), w.failure
}

func (w *Writer) drain() {
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.held) > 0 {
		text := w.held
		w.held = nil
		w.mu.Unlock()
		_, err := w.out.Write(text)
		w.mu.Lock()
		w.failure = err
	}
	close(w.drained)
	w.drained, w.stuck = nil, false
}

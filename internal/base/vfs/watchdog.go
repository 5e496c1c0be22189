package vfs

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"
)

// A read has readPatience. That is counted in steps, so that a pause of the whole process uses up only one.
const readPatience, patienceSteps = 2 * time.Second, 4

var errNoAnswer = fmt.Errorf("the disk does not answer: %w", syscall.EIO)

// Watchdog keeps a disk that hangs from holding up whoever reads it. One that has only stopped taking writes is still read.
// The zero value waits for ever, as a node that is starting must.
type Watchdog struct {
	watching   atomic.Bool
	unanswered atomic.Int32 // calls that were given up on, and have yet to return
}

// Watch limits the wait for every later read.
func (w *Watchdog) Watch() { w.watching.Store(true) }

// await makes a call that may outlast it, and so must touch nothing of the caller's.
func await[T any](w *Watchdog, call func() (T, error)) (none T, _ error) {
	if !w.watching.Load() {
		return call()
	}
	if w.unanswered.Load() > 0 {
		return none, errNoAnswer
	}
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		result, err = call()
		close(done)
	}()
	for range patienceSteps {
		select {
		case <-done:
			return result, err
		case <-time.After(readPatience / patienceSteps):
		}
	}
	w.unanswered.Add(1)
	go func() {
		<-done
		w.unanswered.Add(-1)
	}()
	return none, errNoAnswer
}

func (w *Watchdog) openWatched(folder FS, name string) (File, error) {
	file, err := await(w, func() (File, error) { return folder.Open(name, false) })
	if err != nil {
		return nil, err
	}
	return &watchedFile{File: file, watchdog: w}, nil
}

// watchedFile serves one reader at a time.
type watchedFile struct {
	File
	watchdog *Watchdog
	buffer   []byte
}

func (f *watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	own := slices.Grow(f.buffer[:0], len(into))[:len(into)]
	read, err := await(f.watchdog, func() (int, error) { return f.File.ReadAt(own, offset) })
	if f.buffer = own; errors.Is(err, errNoAnswer) {
		f.buffer = nil // the call may yet write to it
	}
	return copy(into, own[:read]), err
}

func (f *watchedFile) Size() (int64, error) { return await(f.watchdog, f.File.Size) }

func (f *watchedFile) Close() error {
	if !f.watchdog.watching.Load() {
		return f.File.Close()
	}
	go func() { _ = f.File.Close() }() // nothing was written through it
	return nil
}

func (f *watchedFile) allocated() int64 {
	bytes, _ := await(f.watchdog, func() (int64, error) { return Allocated(f.File), nil }) // as for a file that has no size
	return bytes
}

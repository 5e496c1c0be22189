package vfs

import (
	"fmt"
	"sync/atomic"
	"syscall"
	"time"
)

// A disk is suspect while a job has taken over stuckAfter. A read then has readPatience.
const stuckAfter, readPatience = 2 * time.Second, 2 * time.Second

var errNoAnswer = fmt.Errorf("the disk does not answer: %w", syscall.EIO)

// Watchdog keeps a disk that hangs from holding up whoever reads it. One that has only stopped taking writes is still read.
// A sound disk is read directly, since a goroutine for each read would cost more than most reads do. The zero value is ready.
type Watchdog struct {
	jobBegan   atomic.Pointer[time.Time]
	unanswered atomic.Int32 // calls that were given up on, and have yet to return
}

// Watch runs one of the folder's jobs, which come one at a time.
func (w *Watchdog) Watch(job func() error) error {
	w.jobBegan.Store(new(time.Now()))
	defer w.jobBegan.Store(nil)
	return job()
}

func (w *Watchdog) suspects() bool {
	began := w.jobBegan.Load()
	return began != nil && time.Since(*began) >= stuckAfter
}

// await makes a call that may outlast it, and so must touch nothing of the caller's.
func await[T any](w *Watchdog, call func() (T, error)) (none T, _ error) {
	if !w.suspects() {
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
	select {
	case <-done:
		return result, err
	case <-time.After(readPatience):
		w.unanswered.Add(1)
		go func() {
			<-done
			w.unanswered.Add(-1)
		}()
		return none, errNoAnswer
	}
}

func (w *Watchdog) openWatched(folder FS, name string) (File, error) {
	file, err := await(w, func() (File, error) { return folder.Open(name, false) })
	if err != nil {
		return nil, err
	}
	return watchedFile{file, w}, nil
}

type watchedFile struct {
	File
	watchdog *Watchdog
}

func (f watchedFile) ReadAt(into []byte, offset int64) (int, error) {
	if !f.watchdog.suspects() {
		return f.File.ReadAt(into, offset)
	}
	own := make([]byte, len(into))
	read, err := await(f.watchdog, func() (int, error) { return f.File.ReadAt(own, offset) })
	return copy(into, own[:read]), err
}

func (f watchedFile) Size() (int64, error) { return await(f.watchdog, f.File.Size) }

func (f watchedFile) Close() error {
	if !f.watchdog.suspects() {
		return f.File.Close()
	}
	go func() { _ = f.File.Close() }() // nothing was written through it
	return nil
}

func (f watchedFile) allocated() int64 {
	bytes, _ := await(f.watchdog, func() (int64, error) { return Allocated(f.File), nil }) // as for a file that has no size
	return bytes
}

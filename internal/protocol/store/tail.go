package store

import (
	"bytes"
	"errors"
	"io/fs"
	"maps"
	"math"
	"time"

	"tidecast/internal/base/vfs"
)

// Tail is the end of a log that has been withdrawn, and stays on the disk until its keeper has it
// elsewhere. While a log has any, it writes nothing and lives in memory as on a full disk. So after a
// crash the folder holds the log as it was, less what was released.
type Tail struct {
	log      *Log
	keep     uint64 // packets before this are the log's too
	held     Spans
	unsynced map[uint64][]byte // or mended
}

// Detach withdraws the packets from keep on, and returns those from from on, with any that are lost.
// A log's tails must be released in the order in which they were made.
func (l *Log) Detach(now time.Duration, from, keep uint64) *Tail {
	l.cancelTrims()
	t := &Tail{log: l, keep: keep, held: l.held.With(l.lost), unsynced: map[uint64][]byte{}}
	t.held.Remove(Span{0, from})
	for _, c := range l.memory.order {
		for run := range c.runs(c.unsynced()) {
			for n := max(from, run.From); n < run.To; n++ {
				t.unsynced[n] = bytes.Clone(content(l.memory.find(n)))
			}
		}
	}
	l.tails++
	l.Withdraw(now, keep, math.MaxUint64)
	return t
}

// Runs yields each stretch of packets that the tail holds, in order.
func (t *Tail) Runs(yield func(from, to uint64) bool) { t.held.each(yield) }

// Runs yields each stretch of packets that the log holds, in order.
func (l *Log) Runs(yield func(from, to uint64) bool) { l.held.each(yield) }

func (set *Spans) each(yield func(from, to uint64) bool) {
	for s := set.next(0); !s.empty() && yield(s.From, s.To); s = set.next(s.To) {
	}
}

// End is one more than the highest packet that the tail holds, or 0.
func (t *Tail) End() uint64 { return t.held.End() }

// Read returns packet n, or nil if it is not held or is damaged. After an error it may yet be read.
func (t *Tail) Read(n uint64) ([]byte, error) {
	if !t.held.has(n) {
		return nil, nil
	}
	if raw, ok := t.unsynced[n]; ok {
		return raw, nil
	}
	l := t.log
	slot, err := l.files.slotOf(n)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if slot != nil && l.valid(slot, n) {
		return appendContent(nil, slot), nil
	}
	if !isBlank(slot) {
		mended, err := l.mendBlock(n, func(n uint64) []byte { return t.unsynced[n] }, t.held.has)
		if maps.Copy(t.unsynced, mended); mended[n] == nil && err != nil {
			return nil, err // what it takes to mend it may yet be read
		}
		l.damaged++
	}
	if t.unsynced[n] == nil {
		t.held.Remove(Span{n, n + 1})
	}
	return t.unsynced[n], nil
}

// SetAside takes packet n out of the tail unread, and erases nothing. Unless the log keeps all of that file, move is to
// give it another name, away from the loop. The log has then lost its own part of it.
func (t *Tail) SetAside(n uint64, move func(fullName, name string) error, done Done) {
	l, segment := t.log, t.log.segment(n)
	kept := segment.To <= t.keep
	l.disk.Run(func() error {
		if kept {
			return nil
		}
		l.writer.dirUnsynced = true
		return move(vfs.FullName(l.writer.folder, l.name(n)), l.name(n))
	}, func(now time.Duration, err error) {
		if kept {
			t.held.Remove(Span{n, n + 1})
		} else if err == nil {
			l.files.close()
			l.lose(segment)
			l.resize(fileSizes{segment.From: 0})
		}
		done(now, err)
	})
}

// Release gives the room of the packets from from on back to the disk.
func (t *Tail) Release(from uint64) {
	l := t.log
	t.held.Remove(Span{from, numberLimit})
	gone := Spans{{max(from, t.keep), numberLimit}}
	// If this fails, the log erases them along with the rest once it may write.
	var sizes fileSizes
	l.disk.Run(func() error { return l.writer.eraseAll(gone, &sizes) }, func(time.Duration, error) {
		l.files.close()
		l.resize(sizes)
	})
}

// Stall says why the tail cannot be released just now, which is then the log's Err.
func (t *Tail) Stall(err error) { t.log.err = err }

// Close releases all that is left, and lets the log write again.
func (t *Tail) Close(now time.Duration) {
	t.log.tails--
	t.log.Wake(now)
}

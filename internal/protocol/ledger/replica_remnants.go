package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"

	"tidecast/internal/protocol/ledger/election"
	"tidecast/internal/protocol/ledger/savefile"
	"tidecast/internal/protocol/store"
)

var errStateUnread = errors.New("ledger.state, or a copy of it that was moved aside, cannot be read")

// remnants is what is left in state files that once failed to read. Their marks are of use to any node, since those prove themselves.
type remnants struct {
	marks   [][]byte
	err     error // a file that may have a later mark still fails
	reading bool
}

func (l *replica) noteRemnants(copies [][]byte, complete bool) {
	r := &l.state.remnants
	for _, data := range copies {
		var saved state
		if json.Unmarshal(data, &saved) == nil && !bytes.Equal(saved.Mark, l.state.Mark) {
			r.marks = append(r.marks, saved.Mark)
		}
	}
	if r.marks, r.err = furthestMarks(r.marks), nil; !complete {
		r.err = errStateUnread
	}
}

// rereadState tries again a file that could not be read at the start, since no neighbour may be in reach to bring its mark.
func (l *replica) rereadState() {
	r := &l.state.remnants
	if r.err == nil || r.reading {
		return
	}
	r.reading = true
	savefile.ReadRemnants(l.folder, l.disk, stateName, func(now time.Duration, copies [][]byte, complete bool) {
		if l.closed {
			return
		}
		r.reading = false
		l.noteRemnants(copies, complete)
		l.takeEarlyMarks(now)
	})
}

// recallRecord gives a post back the record that it could not read at its start, once no later one can be hiding.
func (l *Ledger) recallRecord() {
	if !l.election.AwaitsRecord() {
		return
	}
	var copies [][]byte
	l.disk.Run(func() error {
		copies = store.MovedAside(l.folder, stateName)
		return nil
	}, func(now time.Duration, _ error) {
		var records []election.Record
		for _, data := range copies {
			var saved state
			if l.closed || json.Unmarshal(data, &saved) != nil {
				return
			}
			l.learn(now, nil, saved.Promise, saved.Opening) // it may have given way to another post
			records = append(records, saved.Record)
		}
		l.election.Recall(now, records)
	})
}

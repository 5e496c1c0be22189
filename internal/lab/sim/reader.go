package sim

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
)

// readBatch is how many updates a reader asks for at once.
const readBatch = 256

// scratch is memory that the hosts on one worker share.
type scratch struct {
	updates         []ledger.Update
	packet, payload []byte
}

// reader is a node's application. It keeps its own cursor, which outlives the node and its disk.
type reader struct {
	record *record.Reader
	cursor ledger.Cursor
	frozen bool
	// It reads again when one of these has changed, or at retryAt.
	delivered, epoch uint64
	retryAt          time.Duration
}

func (r *reader) reconnect() { r.retryAt = 0 }

// read takes what the node has for its application, and reports whether it asked.
func (h *host) read() bool {
	r, log := &h.reader, h.node.Ledger()
	delivered, epoch := log.Delivered(), log.Epoch()
	if r.frozen || delivered == r.delivered && epoch == r.epoch && h.now < r.retryAt {
		return false
	}
	r.delivered, r.epoch = delivered, epoch
	// Damage that is being repaired holds a reader up with no change in either.
	r.retryAt = h.now + record.SampleEvery
	for {
		updates, err := log.Read(r.cursor, readBatch, h.worker.scratch.updates[:0])
		for i := range updates {
			u := &updates[i]
			r.record.Got(h.now, record.Term(u.Cursor.Term), u.Cursor.Seq, record.Hash(u.Body), u.Recovered)
			r.cursor = u.Cursor
		}
		if len(updates) > 0 {
			h.worker.scratch.updates = updates
		}
		if stranded, ok := errors.AsType[*ledger.StrandedError](err); ok && stranded.Resume != r.cursor {
			r.cursor = stranded.Resume
			r.record.Notice(h.now, record.Branched, r.cursor.Seq)
		} else if _, gap := errors.AsType[*ledger.GapError](err); gap {
			return true // it wants every update, so it waits for a holder to come in reach
		} else if err != nil {
			panic(fmt.Errorf("reading after %+v: %w", r.cursor, err))
		} else if len(updates) == 0 || r.cursor.Seq >= delivered {
			return true
		}
	}
}

package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
)

// past is what the records say of this box's earlier lives in the run.
type past struct {
	found    bool
	until    time.Duration         // the last moment known to be lived
	cursors  map[int]ledger.Cursor // by node, without the site
	accepted uint64                // the publisher's counter of the last update known to be accepted
	offered  map[uint64]time.Duration
	filesPut map[int]bool // by entry
}

func readPast(out string, meta record.Meta) (*past, error) {
	p := &past{until: -1}
	earlier, err := record.ReadMeta(out)
	if errors.Is(err, fs.ErrNotExist) {
		return p, nil
	}
	if err != nil || meta.StartAt.IsZero() || !earlier.SameRun(meta) {
		return p, err
	}
	run, err := record.Load(out)
	if err != nil {
		return nil, err
	}
	p.found, p.cursors, p.offered = true, map[int]ledger.Cursor{}, map[uint64]time.Duration{}
	for _, beat := range run.Beats {
		if p.until = max(p.until, beat.At); beat.Final {
			return nil, fmt.Errorf("%s holds this box's finished part of the run; a new run needs a new --start-at", out)
		}
	}
	for _, span := range run.Spans { // in order of time
		for _, last := range span.Steps() {
			p.cursors[span.Node] = ledger.Cursor{Term: ledger.TermID(span.Term), Seq: last}
		}
	}
	for _, update := range run.Updates {
		if _, seen := p.offered[update.ID]; !seen {
			p.offered[update.ID] = update.Offered
		}
	}
	p.filesPut = map[int]bool{}
	for _, row := range run.Files {
		p.filesPut[row.Entry] = p.filesPut[row.Entry] || row.Step == record.FileAccepted
	}
	for _, answer := range run.Answers {
		if answer.Verdict == record.Acknowledged {
			p.accepted = max(p.accepted, answer.Update)
		}
	}
	return p, nil
}

package sim

import (
	"slices"

	"tidecast/internal/lab/record"
	"tidecast/internal/protocol/ledger"
	"tidecast/internal/protocol/uplink/heard"
)

// heardReader is the program that shows a node's heard reports.
type heardReader struct {
	board *heard.Board // that it reads
	watch heard.Watch
	// waiting has the hashes of those that it shows.
	waiting map[uint64]bool
}

func (r *heardReader) read(h *host) {
	board := h.node.Uplink().Board
	if len(h.sim.scenario.Reports) == 0 {
		return
	}
	if r.board != board {
		*r = heardReader{board: board, waiting: map[uint64]bool{}}
		h.sim.recorder.Heard(record.HeardReport{At: h.now, Node: h.number, Step: record.HeardBegan})
	}
	for _, change := range r.board.News(&r.watch) {
		h.checkSender(&ledger.Update{Body: change.Body, Label: change.Label()})
		row := record.HeardReport{At: h.now, Node: h.number, Step: record.HeardStep(change.Fate), Hash: record.Hash(change.Body)}
		if row.Unordered = change.MayBeOlder() && h.sim.mayRetry(change.Author.Name); change.Author.ID == h.identity.ID {
			row.Crews = change.Crews
		} else if change.Fate == heard.Waiting && r.waiting[row.Hash] {
			continue // only the count has changed
		}
		if r.waiting[row.Hash] = true; change.Fate != heard.Waiting {
			delete(r.waiting, row.Hash)
		}
		h.sim.recorder.Heard(row)
	}
}

// mayRetry is false of a node that has no cause to doubt that each of its reports is new.
func (s *Sim) mayRetry(name string) bool {
	return s.options.RetryReports > 0 || s.hosts[slices.Index(s.names, name)].lives > 1
}

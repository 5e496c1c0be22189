package uplink

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
)

// isOutdated is true, in either lane, of a report that has been accepted and has a newer one on its subject.
// If it is ever published again, that one may have come back first.
func (c *custody) isOutdated(r *kept) bool {
	return (r.stranded || r.Fate == Accepted) && r.number < c.newest[r.Subject]
}

// tellOutdated gives the neighbours a new first piece for each urgent report on a subject that has become outdated.
// They too send it again after a branch, and cannot sign that word themselves.
func (w *wards) tellOutdated(subject string) {
	if subject == "" {
		return
	}
	for _, r := range w.custody.recall.reports {
		if !r.Urgent || r.toldOutdated || r.Subject != subject || !w.custody.isOutdated(r) {
			continue
		}
		r.toldOutdated = true
		message := append([]byte{kindOutdated}, w.custody.cut(r, 0, 0, r.count == 1).raw...)
		for port, n := range w.neighbours {
			if n != nil {
				w.keys++
				w.Outbox.Tell(control.Port(port), wardKeys|w.keys, message, control.Now)
			}
		}
	}
}

func (w *wards) heardOutdated(p *piece) {
	for _, r := range slices.Concat(w.custody.reportsOf(p.name().Lane), w.custody.recall.reports) {
		if r.pieces == nil || p.name() != (name{r.lane, r.ID}) || r.pieces[0].Outdated || !p.sender.SignKey.Equal(r.pieces[0].sender.SignKey) {
			continue
		}
		if r.pieces = slices.Concat([]*piece{p}, r.pieces[1:]); r.file != "" {
			file, cover, content := r.file, r.cover(), joinPieces(r.pieces)
			w.Disk.Run(func() error { return replaceFile(w.FS, file, cover, content) }, func(time.Duration, error) {})
		}
	}
}

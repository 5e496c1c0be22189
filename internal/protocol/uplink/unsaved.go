package uplink

// An urgent report that is not saved ends with its run, and no later run names it as the one before. So its pieces, which may wait
// at a relay, count only in the term in which they were cut, and while no other run's urgent report has gone first.

// speaker is the run whose unsaved reports the gate takes: the first that it hears, or one that has since proved to be alive.
type speaker struct {
	// From is its number before that proof, and To its number now.
	renumbering
	passed bool
}

// admitUnsaved returns nil if a piece's run is the speaker, and otherwise asks it to come back with a new number.
func (r *runs) admitUnsaved(p *piece) *renumbering {
	key := string(p.sender.SignKey)
	switch s := r.speakers[key]; {
	case r.speaks(key, p.Run):
		return nil
	case s.passed || s.From != p.Run:
		n := r.numbersOf(p)
		n.given++
		r.speakers[key] = speaker{renumbering: renumbering{p.Run, n.given}}
	}
	return new(r.speakers[key].renumbering)
}

func (r *runs) speaks(key string, run uint32) bool {
	s, known := r.speakers[key]
	return !known || !s.passed && s.To == run
}

// noteUrgent is for each urgent report that is offered.
func (r *runs) noteUrgent(key string, run uint32) {
	s, known := r.speakers[key]
	if !known {
		s.renumbering = renumbering{run, run}
	}
	s.passed = s.passed || run != s.From && run != s.To
	r.speakers[key] = s
}

// isStale is true of an unsaved report that may be older than one which has gone first. Its sender, if it lives, sends it again.
func (g *gate) isStale(l *line, a *arrival) bool {
	return a.unsaved && (a.Epoch != g.Stream.Epoch() || !g.runs.in(a.Epoch).speaks(string(l.sender.SignKey), a.Run))
}

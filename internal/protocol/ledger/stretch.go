package ledger

import "slices"

// stretch is the packets from from up to to of a branch's history.
type stretch struct {
	branch   TermID
	from, to uint64
}

type stretches []stretch

// reach is how far the stretches cover a branch, with no gap, from that packet on.
func (all stretches) reach(branch TermID, from uint64) uint64 {
	for grown := true; grown; {
		grown = false
		for _, s := range all {
			if s.branch == branch && s.from <= from && s.to > from {
				from, grown = s.to, true
			}
		}
	}
	return from
}

func (all stretches) cover(s stretch) bool { return all.reach(s.branch, s.from) >= s.to }

// stranded lists, for each branch, the first stretch that is claimed, unsettled and not in the node's history.
func (l *Ledger) stranded() (open stretches) {
	for _, c := range l.facts.claims {
		if l.facts.settled.cover(c) || l.reachIn(l.term, c.branch, c.to) == c.to {
			continue
		}
		if at := slices.IndexFunc(open, func(s stretch) bool { return s.branch == c.branch }); at < 0 {
			open = append(open, c)
		} else {
			open[at].from = min(open[at].from, c.from)
		}
	}
	for i, s := range open {
		open[i].to = l.facts.claims.reach(s.branch, s.from)
	}
	return open
}

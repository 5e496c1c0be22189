package store

import "slices"

// Unreadable reports whether any packet from from up to to has failed to read, and not been replaced or withdrawn.
func (l *Log) Unreadable(from, to uint64) bool {
	return slices.ContainsFunc(l.lost, func(s Span) bool {
		s = s.overlap(Span{from, to})
		return !s.empty() && !l.held.Covers(s)
	})
}

// Reread tries again up to limit packets that have failed to read, since a fault may pass. It reports
// whether any came back.
func (l *Log) Reread(limit int) (found bool) {
	for _, s := range slices.Clone(l.lost) {
		for n := s.From; n < s.To && limit > 0; n, limit = n+1, limit-1 {
			one := Span{n, n + 1}
			if l.held.has(n) {
				l.lost.Remove(one)
			} else if slot, _ := l.files.read(n); slot != nil {
				l.lost.Remove(one)
				l.held.Add(one)
				l.synced.Add(one)
				found = true
			}
		}
	}
	return found
}

// Extent is End, counting the packets that have failed to read.
func (l *Log) Extent() uint64 { return max(l.held.End(), l.lost.End()) }

package uplink

import "time"

// The post never guesses that a report is new. If an earlier try could be in a part of the log that it has not read, the report
// says so to its readers. A routine one also waits for that part, and an urgent one only briefly. So does a routine one
// of which only a keeper's copy is in doubt, or that precaution would silence its sender.

const (
	// usedKey is a bit of a report's Since. It says that its key may be older than anything that its sender knows.
	usedKey = 1 << 63
	// onlyGiven is another. It says that its sender has sent it in no earlier term, though a keeper may have.
	onlyGiven = 1 << 62
	// keyPatience is how long an urgent report waits if only that is in doubt, since it is then most likely new.
	keyPatience = 2 * time.Second
)

// since is the first packet that could hold a copy which the report's sender knows of. A piece may wait at a relay for any time,
// so a first sending proves only that the report is no older than the term for which it was sent.
func (g *gate) since(now time.Duration, p *piece) uint64 {
	since := p.Since &^ (usedKey | onlyGiven)
	if g.marks.note(now, g.Stream); p.Asks || p.Purpose == ofKept || p.Epoch != g.Stream.Epoch() {
		return since
	}
	return max(since, g.marks[0].mark.Seq)
}

// judgeRepeat is for a whole report.
func (g *gate) judgeRepeat(now time.Duration, l *line, a *arrival) (mayRepeat, waits bool) {
	patience := orphanPatience
	if g.Stream.HasRead(a.since) {
		if patience = keyPatience; !a.usedKey || g.Stream.HasRead(0) {
			return false, false
		}
	}
	return true, !l.Urgent && (!a.onlyGiven || a.usedKey) || now < a.wholeAt+patience
}

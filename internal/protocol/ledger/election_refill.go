package ledger

import (
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// refillPatience is how long a refill may stand still before the post asks again or, if promoted, gives up.
const refillPatience = 10 * time.Second

// soundRuns lists what another node could verify of the log, and where that ends, which is where a term
// could open. A hole in what was accepted stays a hole, so that what follows keeps its numbers. One beyond
// that ends the list. Only the mark says what was accepted: a term may open on packets that the post alone holds.
func (l *election) soundRuns() (sound stretch.Set, end uint64) {
	for _, run := range l.verifiable(l.log.Runs) {
		if run.From <= l.mark.packets {
			sound, end = append(sound, stretch.Stretch{Branch: l.term.ID(), From: run.From, To: run.To}), run.To
		}
	}
	return sound, end
}

// offersMore reports whether a voter has packets of the post's history that its log lacks.
func (l *election) offersMore(v vote) bool {
	return slices.ContainsFunc(v.sound, func(s stretch.Stretch) bool { return l.log.Missing(s.From) < l.reachIn(l.term, v.Term, s.To) })
}

func (l *election) anyOffersMore(p *poll) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.answers)), l.offersMore)
}

// refill waits until the log reaches longest and has all that the voters have, and then opens the term.
func (l *election) refill(now time.Duration, longest uint64, silent []site.ID) {
	p, revision := l.poll, l.log.Revision()
	_, first := l.soundRuns()
	if l.term == nil {
		first = 0
	}
	short := first < longest || l.anyOffersMore(p)
	// A publisher may be retrying an update that lies in a new hole, and a silent tablet may hold it.
	own, _, _ := message.Decode[message.Opening](l.state.Opening)
	unsure := len(silent) > 0 && l.log.Missing(own.First) < first && !l.state.Promoted
	stuck := now-p.refilledAt >= refillPatience
	if unsure || short && (!stuck || !l.state.Promoted) {
		p.waitingFor = "its log to be refilled"
		if stuck {
			p.waitingFor, p.needsPromote, p.awaited = "packets that no node in reach holds, or for `tidecast promote`", true, silent
			l.askAgain(now, first)
		}
		return
	}
	p.waitingFor = "its log to be read"
	if l.index().ReadUpTo(now, first) && l.log.Revision() == revision { // reading may have shown damage
		l.startOpening(now, first)
	} else {
		p.reviewAt = now + time.Millisecond
	}
}

// askAgain forgets the answers that promised more than has come: those tablets may have lost it since.
func (l *election) askAgain(now time.Duration, held uint64) {
	if p := l.poll; now-p.answeredAt >= refillPatience {
		maps.DeleteFunc(p.answers, func(_ site.ID, v vote) bool {
			return v.Term.After(l.term.ID()) || l.reachIn(l.term, v.Term, v.Packets) > held || l.offersMore(v)
		})
	}
}

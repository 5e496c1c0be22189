package ledger

import (
	"math"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

const (
	// neighbourPatience is how long a post with a whole log waits for its last neighbours.
	neighbourPatience = 30 * time.Second
	// promotedQuiet is how long a promoted post waits after the latest answer, for more.
	promotedQuiet = 3 * time.Second
	// refillPatience is how long a refill may stand still before the post asks again or, if promoted, gives up.
	refillPatience = 10 * time.Second
	// Calls are repeated after leastCallGap, and more slowly while they bring nothing.
	leastCallGap = time.Second
	mostCallGap  = 4 * time.Second
	// callWindow is how many members one call can name.
	callWindow = 8000
)

// poll is a post's recovery: it asks the mesh what it holds, fetches the longest tail, and opens a term.
type poll struct {
	term TermID
	// balloted says that the ballot is durable and has gone out; saving that it is on its way to the disk.
	balloted, saving bool
	tries            int // see promotionTries
	answers          map[site.ID]message.Answer
	// end is the length of the log when the poll began. Anything longer shows that it is old.
	end     uint64
	opening *opening // set once the history is chosen
	// waitingFor is what holds the poll up, for the operator.
	waitingFor   string
	needsPromote bool

	round   uint32
	callGap time.Duration
	callAt  time.Duration

	startedAt, answeredAt, refilledAt, reviewAt time.Duration
}

func (l *Ledger) startPoll(now time.Duration, promotion bool) {
	ballot, term := l.nextBallot(promotion)
	l.state.Ballot = ballot
	next := &poll{
		term: term, answers: map[site.ID]message.Answer{}, end: l.log.End(), waitingFor: "its disk",
		callGap: leastCallGap, startedAt: now, answeredAt: now, refilledAt: now, reviewAt: now,
	}
	if l.poll != nil {
		next.tries = l.poll.tries
	}
	if l.post != nil && l.post.released < l.log.End() {
		// The scheduler is about to be shown the whole log, and a term has only what was synced.
		l.log.Withdraw(now, l.post.released, math.MaxUint64)
	}
	l.standDown(now)
	l.poll = next
}

// sendBallot makes the ballot durable and then known. A post that heard of a ballot of its own which
// its disk lacked would take the disk for an old one.
func (l *Ledger) sendBallot(p *poll) {
	p.saving = true
	l.saveState(func(now time.Duration, err error) {
		if p.saving = false; l.poll != p {
			return
		}
		if err != nil {
			p.reviewAt = now + diskRetry
			return
		}
		p.balloted, p.reviewAt = true, now
		l.learn(now, nil, l.state.Opening) // in case this poll cut the last one short
		l.learn(now, nil, l.state.Ballot)
	})
}

func (l *Ledger) countAnswer(now time.Duration, answer message.Answer, raw []byte) {
	p := l.poll
	if _, heard := p.answers[answer.Voter]; heard || answer.Poll != p.term || !l.notary.Check(l.tabletKey(answer.Voter), raw) {
		return
	}
	p.answers[answer.Voter] = answer
	p.answeredAt, p.callGap = now, leastCallGap
	p.reviewAt = min(p.reviewAt, now+reviewGap/10)
}

// refilled notes that packets have come from a neighbour.
func (l *Ledger) refilled(now time.Duration) {
	p := l.poll
	if l.log.End() > p.end {
		l.doubt(doubtOld)
	}
	p.refilledAt, p.reviewAt = now, min(p.reviewAt, now+reviewGap/10)
}

// silent lists the tablets that have not answered.
func (l *Ledger) silent(among []site.ID) (ids []site.ID) {
	for _, id := range among {
		if _, heard := l.poll.answers[id]; !heard && l.tabletKey(id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l *Ledger) reviewPoll(now time.Duration) {
	p := l.poll
	p.reviewAt = control.Never
	switch {
	case p.saving:
		return
	case !p.balloted:
		l.sendBallot(p)
		return
	case p.opening != nil:
		l.continueOpening(now, p)
		return
	}
	p.reviewAt = now + reviewGap
	silent := l.silent(l.roster.ids)
	if now >= p.callAt && len(silent) > 0 {
		l.callRoster(now, silent)
	}
	longest, known := l.longestTail()
	if longest > p.end || l.term.ID().After(l.ownTerm()) {
		l.doubt(doubtOld)
	}
	p.needsPromote = false
	switch {
	case len(silent) > 0 && !l.heardEnough(now):
		p.refilledAt = now
	case !known && (!l.state.Promoted || now-p.answeredAt < refillPatience):
		p.waitingFor = "the records of earlier terms"
		p.needsPromote = now-p.startedAt >= refillPatience
		l.askAgain(now, l.log.End())
	default:
		if l.state.Doubt == "" && len(silent) > 0 {
			longest = max(longest, l.state.HighWater)
		}
		l.refill(now, longest)
	}
}

// heardEnough reports whether the post may go on without the tablets that are silent.
func (l *Ledger) heardEnough(now time.Duration) bool {
	p := l.poll
	switch {
	case l.state.Doubt != "" && !l.state.Promoted:
		p.waitingFor, p.needsPromote = "every tablet's answer, or for `tidecast promote`, because "+l.state.Doubt, true
	case len(p.answers) < quorum:
		p.waitingFor = "answers: fewer than two other nodes are in reach"
	case l.state.Doubt != "":
		p.waitingFor = "the last answers"
		return now-p.answeredAt >= promotedQuiet
	default:
		p.waitingFor = "the answers of its last neighbours"
		return len(l.silent(l.state.Neighbours)) <= 1 || now-p.startedAt >= neighbourPatience
	}
	return false
}

// longestTail is the most of the newest term's history that anyone is known to hold. known is false
// while the post has yet to hear of a term that someone is in.
func (l *Ledger) longestTail() (longest uint64, known bool) {
	logTerm, _ := l.lastTerm()
	term := l.term.ID()
	known = l.salvage == nil && !logTerm.After(term) && !l.ownTerm().After(term)
	longest = l.mark.packets
	for _, answer := range l.poll.answers {
		known = known && !answer.Term.After(term)
		longest = max(longest, l.reachIn(l.term, answer.Term, answer.Packets))
	}
	return longest, known
}

// refill waits for the scheduler to bring the log up to longest, and then opens the term.
func (l *Ledger) refill(now time.Duration, longest uint64) {
	p := l.poll
	first := l.signedEnd(l.log.Missing(0))
	if l.term == nil {
		first = 0
	}
	stuck := now-p.refilledAt >= refillPatience
	if first < longest && (!stuck || !l.state.Promoted) || l.salvage != nil {
		p.waitingFor = "its log to be refilled"
		if stuck {
			p.waitingFor, p.needsPromote = "packets that no node in reach holds, or for `tidecast promote`", true
			l.askAgain(now, first)
		}
		return
	}
	p.waitingFor = "its log to be read"
	if l.indexUpTo(now, first) {
		l.startOpening(now, first)
	} else {
		p.reviewAt = now + time.Millisecond
	}
}

// askAgain forgets the answers that promised more than has come: those tablets may have lost it since.
func (l *Ledger) askAgain(now time.Duration, held uint64) {
	p := l.poll
	if now-p.answeredAt < refillPatience {
		return
	}
	for id, answer := range p.answers {
		if answer.Term.After(l.term.ID()) || l.reachIn(l.term, answer.Term, answer.Packets) > held {
			delete(p.answers, id)
		}
	}
}

// callRoster floods a call for the answers of silent tablets, a window at a time.
func (l *Ledger) callRoster(now time.Duration, silent []site.ID) {
	p := l.poll
	windows := uint32(silent[len(silent)-1]-silent[0])/callWindow + 1
	start := silent[0] + site.ID(p.round%windows*callWindow)
	skip := newSkips(min(int(silent[len(silent)-1]-start)+1, callWindow))
	for _, id := range silent {
		skip.want(uint64(id) - uint64(start))
	}
	p.round++
	p.callAt, p.callGap = now+p.callGap/time.Duration(windows), min(p.callGap*2, mostCallGap)
	l.sendCall(now, message.Call{Term: p.term, Round: p.round, Start: uint64(start)}, skip)
}

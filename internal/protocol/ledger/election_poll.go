package ledger

import (
	"math/big"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

const (
	// neighbourPatience is how long a post with a whole log waits for its last neighbours.
	neighbourPatience = 30 * time.Second
	// promotedQuiet is how long a promoted post waits after the latest answer, for more.
	promotedQuiet = 3 * time.Second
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
	answers          map[site.ID]vote
	// end is the length of the log when the poll began. Anything longer shows that it is old.
	end     uint64
	opening *opening // set once the history is chosen
	// waitingFor is what holds the poll up, for the operator, and awaited whose answers would end that.
	waitingFor   string
	awaited      []site.ID
	needsPromote bool

	round   uint32
	callGap time.Duration
	callAt  time.Duration

	startedAt, answeredAt, refilledAt, reviewAt time.Duration
}

// vote is an answer, and the packets of its term's history that its voter can supply.
type vote struct {
	message.Answer
	sound stretch.Set
}

// sendBallot makes the ballot durable and then known. A post that heard of a ballot of its own which
// its disk lacked would take the disk for an old one.
func (l *election) sendBallot(p *poll) {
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

func (l *election) countAnswer(now time.Duration, answer vote, raw []byte) {
	p := l.poll
	if _, heard := p.answers[answer.Voter]; heard || answer.Poll != p.term || !l.notary.Check(l.tabletKey(answer.Voter), raw) {
		return
	}
	p.answers[answer.Voter] = answer
	p.answeredAt, p.callGap = now, leastCallGap
	p.reviewAt = min(p.reviewAt, now+reviewGap/10)
}

// refilled notes that packets have come from a neighbour.
func (l *election) refilled(now time.Duration) {
	p := l.poll
	if l.log.End() > p.end {
		l.doubt(doubtOld)
	}
	p.refilledAt, p.reviewAt = now, min(p.reviewAt, now+reviewGap/10)
}

// silent lists the tablets that have not answered.
func (l *election) silent(among []site.ID) (ids []site.ID) {
	for _, id := range among {
		if _, heard := l.poll.answers[id]; !heard && l.tabletKey(id) != nil {
			ids = append(ids, id)
		}
	}
	return ids
}

func (l *election) reviewPoll(now time.Duration) {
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
	p.needsPromote, p.awaited = false, nil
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
		l.refill(now, longest, silent)
	}
}

// heardEnough reports whether the post may go on without the tablets that are silent.
func (l *election) heardEnough(now time.Duration) bool {
	p := l.poll
	p.awaited = l.roster.ids
	switch {
	case l.state.Doubt != "" && !l.state.Promoted:
		p.waitingFor, p.needsPromote = "every tablet's answer, or for `tidecast promote`, because "+l.state.Doubt, true
	case len(p.answers) < quorum:
		p.waitingFor = "answers: fewer than two other nodes are in reach"
	case l.state.Promoted:
		p.waitingFor, p.awaited = "the last answers", nil
		return now-p.answeredAt >= promotedQuiet
	default:
		p.waitingFor, p.awaited = "the answers of its last neighbours", l.state.Neighbours
		if len(l.silent(p.awaited)) <= 1 || now-p.startedAt >= neighbourPatience {
			p.awaited = nil
			return true
		}
	}
	return false
}

// longestTail is the most of the newest term's history that anyone is known to hold. known is false
// while the post has yet to hear of a term that someone is in.
func (l *election) longestTail() (longest uint64, known bool) {
	logTerm, _ := l.lastTerm()
	term := l.term.ID()
	known = !logTerm.After(term) && !l.ownTerm().After(term)
	longest = l.mark.packets
	for _, answer := range l.poll.answers {
		known = known && !answer.Term.After(term)
		longest = max(longest, l.reachIn(l.term, answer.Term, answer.Packets))
	}
	return longest, known
}

// callRoster floods a call for the answers of silent tablets, a window at a time.
func (l *election) callRoster(now time.Duration, silent []site.ID) {
	p := l.poll
	windows := uint32(silent[len(silent)-1]-silent[0])/callWindow + 1
	start := silent[0] + site.ID(p.round%windows*callWindow)
	wanted := new(big.Int)
	for _, id := range silent {
		if place := uint64(id) - uint64(start); place < callWindow {
			wanted.SetBit(wanted, int(place), 1)
		}
	}
	p.round++
	p.callAt, p.callGap = now+p.callGap/time.Duration(windows), min(p.callGap*2, mostCallGap)
	l.sendCall(now, message.Call{Term: p.term, Round: p.round, Start: uint64(start), Promoted: l.sincePromotion(now)}, wanted.Bytes())
}

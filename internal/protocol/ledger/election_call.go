package ledger

import (
	"bytes"
	"math/big"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// callLife is how long a call is passed to new neighbours. The post repeats one sooner while it matters.
const callLife = 3 * mostCallGap

// answerRoom is what an answer has for the list of its voter's packets.
const answerRoom = 1000

// call is the post's latest question to the whole mesh. Replies go back the way that it first came.
// A reply that a broken link loses is asked for again by the next round, which finds new ways.
type call struct {
	message.Call
	wanted   *big.Int // has a bit for each member from Start on whose answer is still to go upstream
	raw      []byte
	heardAt  time.Duration
	upstream *neighbour
}

func (l *election) sendCall(now time.Duration, fields message.Call, wanted []byte) {
	l.call = call{Call: fields, raw: l.signAsPost(fields.Term, fields, wanted), heardAt: now}
	l.tellOthers(nil, 0, l.call.raw, control.Now)
}

func (l *election) heardCall(now time.Duration, from *neighbour, raw []byte) {
	fields, wanted, ok := message.Decode[message.Call](raw)
	if ok && fields.Term.After(l.promise()) {
		from.earlyCall = bytes.Clone(raw)
		return
	}
	newer := fields.Term.After(l.call.Term) || fields.Term == l.call.Term && fields.Round > l.call.Round
	if !ok || !newer || fields.Term != l.promise() || !l.keys.SignedByPost(fields.Term, raw) {
		return
	}
	l.call = call{Call: fields, wanted: new(big.Int).SetBytes(wanted), raw: bytes.Clone(raw), heardAt: now, upstream: from}
	l.tellOthers(from, 0, raw, control.Now)
	l.answerPoll(now)
	l.contest(now, fields.Promoted)
}

func (l *election) takeEarlyCalls(now time.Duration) {
	for _, n := range l.neighbours {
		early := n.earlyCall
		n.earlyCall = nil
		l.heardCall(now, n, early)
	}
}

// callIsOpen reports whether the post may still be waiting for replies.
func (l *election) callIsOpen(now time.Duration) bool {
	c := &l.call
	answered := !c.Term.After(l.facts.terms.Newest().ID())
	return c.raw != nil && now-c.heardAt < callLife && !answered && c.Term == l.promise()
}

func (l *election) repeatCall(now time.Duration, to *neighbour) {
	if l.callIsOpen(now) {
		l.tell(to, 0, l.call.raw, control.Now)
	}
}

// passUp sends a member's answer towards the post, once in a round.
func (l *election) passUp(voter site.ID, raw []byte) {
	if l.call.wants(voter) {
		l.call.wanted.SetBit(l.call.wanted, int(uint64(voter)-l.call.Start), 0)
		l.tell(l.call.upstream, uint64(voter), raw, control.Now)
	}
}

func (c *call) wants(voter site.ID) bool {
	place := uint64(voter) - c.Start
	return c.upstream != nil && place < callWindow && c.wanted.Bit(int(place)) == 1
}

// answerPoll tells a polling post what this node knows, once its promise is durable.
func (l *election) answerPoll(now time.Duration) {
	c := &l.call
	if !l.callIsOpen(now) || c.Term != l.state.promised || !c.wants(l.me.ID) {
		return
	}
	sound, end := l.soundRuns()
	// Damage may have shortened the log, but the mark still tells how much was accepted.
	answer := message.Answer{Poll: c.Term, Voter: l.me.ID, Term: l.term.ID(), Packets: max(end, l.mark.packets)}
	if l.term == nil {
		answer.Term, _ = l.lastTerm()
	}
	l.passUp(l.me.ID, l.notary.Sign(l.me.SignSecret, answer, sound.Encode(answerRoom)))
}

func (l *election) heardAnswer(now time.Duration, raw []byte) {
	answer, sound, ok := message.Decode[message.Answer](raw)
	switch {
	case !ok:
	case l.poll != nil && answer.Poll == l.poll.term:
		l.countAnswer(now, vote{answer, stretch.Decode(sound)}, raw)
	case l.callIsOpen(now) && answer.Poll == l.call.Term:
		l.passUp(answer.Voter, raw)
	}
}

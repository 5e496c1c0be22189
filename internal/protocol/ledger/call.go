package ledger

import (
	"bytes"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger/message"
)

// callLife is how long a call is passed to new neighbours. The post repeats one sooner while it matters.
const callLife = 3 * mostCallGap

// call is the post's latest question to the whole mesh. Replies go back the way that it first came.
// A reply that a broken link loses is asked for again by the next round, which finds new ways.
type call struct {
	message.Call
	skip     skips
	raw      []byte
	heardAt  time.Duration
	upstream *neighbour
	// passed holds the members or packets that have gone upstream in this round.
	passed map[uint64]bool
}

// skips has a bit set for each reply that the post does not need.
type skips []byte

func newSkips(count int) skips { return bytes.Repeat([]byte{0xff}, (count+7)/8) }

func (s skips) want(i uint64) {
	if i/8 < uint64(len(s)) {
		s[i/8] &^= 1 << (i % 8)
	}
}

func (s skips) wants(i uint64) bool { return i/8 < uint64(len(s)) && s[i/8]>>(i%8)&1 == 0 }

func (l *Ledger) sendCall(now time.Duration, fields message.Call, skip skips) {
	l.call = call{Call: fields, skip: skip, raw: l.signAsPost(fields.Term, fields, skip), heardAt: now}
	l.tellOthers(nil, 0, l.call.raw, control.Now)
}

func (l *Ledger) heardCall(now time.Duration, from *neighbour, raw []byte) {
	fields, skip, ok := message.Decode[message.Call](raw)
	if ok && fields.Term.After(l.promise()) {
		from.earlyCall = bytes.Clone(raw)
		return
	}
	newer := fields.Term.After(l.call.Term) || fields.Term == l.call.Term && fields.Round > l.call.Round
	if !ok || !newer || fields.Term != l.promise() || !l.signedByPost(fields.Term, raw) {
		return
	}
	l.call = call{Call: fields, skip: bytes.Clone(skip), raw: bytes.Clone(raw), heardAt: now, upstream: from, passed: map[uint64]bool{}}
	// A node that can supply a branch spares those behind it, who would mostly send the same.
	if l.callIsOpen(now) && !l.supplyBranch() {
		l.tellOthers(from, 0, raw, control.Now)
	}
	l.answerPoll(now)
}

func (l *Ledger) takeEarlyCalls(now time.Duration) {
	for _, n := range l.neighbours {
		early := n.earlyCall
		n.earlyCall = nil
		l.heardCall(now, n, early)
	}
}

// callIsOpen reports whether the post may still be waiting for replies.
func (l *Ledger) callIsOpen(now time.Duration) bool {
	c := &l.call
	answered := c.Branch.IsZero() && !c.Term.After(l.facts.terms.Newest().ID())
	return c.raw != nil && now-c.heardAt < callLife && !answered && c.Term == l.promise()
}

func (l *Ledger) repeatCall(now time.Duration, to *neighbour) {
	if l.callIsOpen(now) {
		l.tell(to, 0, l.call.raw, control.Now)
	}
}

// passUp sends the reply about a member or packet towards the post, once in a round.
func (l *Ledger) passUp(about uint64, raw []byte, urgency control.Urgency) {
	if c := &l.call; c.upstream != nil && c.skip.wants(about-c.Start) && !c.passed[about] {
		c.passed[about] = true
		l.tell(c.upstream, about, raw, urgency)
	}
}

// answerPoll tells a polling post what this node knows, once its promise is durable.
func (l *Ledger) answerPoll(now time.Duration) {
	c, id := &l.call, uint64(l.me.ID)
	if !l.callIsOpen(now) || !c.Branch.IsZero() || c.Term != l.state.promised || !c.skip.wants(id-c.Start) || c.passed[id] || l.salvage != nil {
		return
	}
	answer := message.Answer{Poll: c.Term, Voter: l.me.ID, Term: l.term.ID(), Packets: l.signedEnd(l.log.Missing(0))}
	if l.term == nil {
		answer.Term, _ = l.lastTerm()
	}
	// Damage may have shortened the log, but the mark still tells how much was accepted.
	answer.Packets = max(answer.Packets, l.mark.packets)
	l.passUp(id, l.notary.Sign(l.me.SignSecret, answer, nil), control.Now)
}

func (l *Ledger) heardAnswer(now time.Duration, raw []byte) {
	answer, _, ok := message.Decode[message.Answer](raw)
	switch {
	case !ok:
	case l.poll != nil && answer.Poll == l.poll.term:
		l.countAnswer(now, answer, raw)
	case l.callIsOpen(now) && l.call.Branch.IsZero() && answer.Poll == l.call.Term:
		l.passUp(uint64(answer.Voter), raw, control.Now)
	}
}

func (l *Ledger) heardPiece(now time.Duration, raw []byte) {
	piece, body, ok := message.Decode[message.Piece](raw)
	switch {
	case !ok || piece.Branch.IsZero():
	case l.post != nil:
		l.takePiece(now, piece, body)
	case piece.Branch == l.call.Branch:
		l.passUp(piece.Number, raw, control.Now)
	}
}

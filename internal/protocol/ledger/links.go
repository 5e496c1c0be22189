package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// Joined says that a link is authenticated.
func (l *Ledger) Joined(now time.Duration, port control.Port, peer site.Member) {
	l.Left(now, port)
	n := &neighbour{port: port, id: peer.ID, key: peer.SignKey}
	l.neighbours, l.byPort[port] = append(l.neighbours, n), n
	l.tell(n, 0, message.Encode(message.Hello{Facts: l.facts.sum}, nil), control.Now)
	l.spreadMark(control.Now)
	l.greetHistory(now, n)
	if roll := l.history.plan.Greeting(); roll != nil {
		l.tell(n, 0, roll, control.Soon)
	}
	l.repeatCall(now, n)
	l.shelf.Claims.Joined(port)
	l.assignDuties(now)
}

// Left says that a joined link has ended.
func (l *Ledger) Left(now time.Duration, port control.Port) {
	n := l.byPort[port]
	if n == nil {
		return
	}
	l.byPort[port] = nil
	l.history.backlog.Left(port)
	l.history.fetcher.Left(now, port)
	l.shelf.Claims.Left(port)
	l.neighbours = slices.DeleteFunc(l.neighbours, func(other *neighbour) bool { return other == n })
	if l.call.upstream == n {
		l.call.upstream = nil
	}
	l.witness.relayed.forget(func(r receipt) bool { return r.via == n })
	if l.post != nil {
		l.post.receipts.forget(func(r receipt) bool { return r.via == n })
		l.post.reviewBy(now)
	}
	l.assignDuties(now)
}

// Heard takes a neighbour's message, and ignores one that is malformed or forged.
func (l *Ledger) Heard(now time.Duration, port control.Port, raw []byte) {
	from := l.byPort[port]
	if from == nil || len(raw) > control.MaxMessage {
		return
	}
	switch message.KindOf(raw) {
	case message.KindMark:
		l.heardMark(now, from, raw)
	case message.KindHello:
		l.heardHello(from, raw)
	case message.KindDuty:
		l.heardDuty(now, from, raw)
	case message.KindReceipt:
		l.heardReceipt(now, from, raw)
	case message.KindRelayed:
		l.heardRelayed(now, from, raw)
	case message.KindCall:
		l.heardCall(now, from, raw)
	case message.KindAnswer:
		l.heardAnswer(now, raw)
	case message.KindClaim, message.KindSettlement:
		l.heardOfBranch(now, from, raw)
	case message.KindFloor, message.KindTrail, message.KindOrder, message.KindParcel, message.KindRefusal:
		l.heardHistory(now, from, raw)
	case message.KindRoll, message.KindHolding:
		l.heardOfKeeping(now, from, raw)
	default:
		l.learn(now, from, raw)
	}
}

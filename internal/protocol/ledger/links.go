package ledger

import (
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/wire"
)

// Joined says that a link is authenticated.
func (l *Ledger) Joined(now time.Duration, port control.Port, peer site.Member) {
	l.Left(now, port)
	n := &neighbour{port: port, id: peer.ID, key: peer.SignKey}
	l.neighbours, l.byPort[port] = append(l.neighbours, n), n
	l.tell(n, 0, l.hello(), control.Now)
	l.docket.Joined(port)
	l.debts.Joined(port)
	l.spreadMark(control.Now)
	l.greetHistory(now, n)
	if roll := l.history.plan.Greeting(); roll != nil {
		l.tell(n, 0, roll, control.Soon)
	}
	l.clerk.Joined(port)
	l.election.Joined(now, port)
	l.witness.Joined(n.peer())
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
	l.debts.Left(port)
	l.election.Left(port)
	l.clerk.Left(port)
	l.takeover.Left(port)
	if l.witness.Left(port); l.post != nil {
		l.post.tally.Left(port)
		l.post.ReviewBy(now)
	}
	l.assignDuties(now)
}

// Heard takes a neighbour's message, and ignores one that is malformed or forged.
func (l *Ledger) Heard(now time.Duration, port control.Port, raw []byte) {
	from := l.byPort[port]
	if from == nil || len(raw) > wire.LongestMessage {
		return
	}
	switch message.KindOf(raw) {
	case message.KindMark:
		l.heardMark(now, from, raw)
	case message.KindHello:
		l.heardHello(from, raw)
	case message.KindSighting:
		l.docket.Heard(port, raw)
	case message.KindDebt:
		l.debts.Heard(now, port, raw)
	case message.KindDuty:
		if l.witness.HeardDuty(port, raw) {
			l.assignDuties(now)
		}
	case message.KindReceipt, message.KindRelayed:
		if l.post != nil {
			l.post.heardReceipt(now, from.peer(), raw)
		} else {
			l.witness.Relay(port, raw)
		}
	case message.KindPanel:
		l.clerk.HeardPanel(now, port, raw)
	case message.KindSeat:
		l.clerk.HeardSeat(now, raw)
	case message.KindCanvass:
		l.takeover.HeardCanvass(now, port, raw)
	case message.KindConsent:
		l.takeover.HeardConsent(now, raw)
	case message.KindBriefing:
		l.takeover.HeardBriefing(now, raw)
	case message.KindSecond:
		l.takeover.HeardSecond(from.id, raw)
	case message.KindCall:
		l.election.HeardCall(now, port, raw)
	case message.KindAnswer:
		l.election.HeardAnswer(now, raw)
	case message.KindClaim, message.KindSettlement:
		l.heardOfBranch(now, from, raw)
	case message.KindFloor, message.KindTrail, message.KindOrder, message.KindParcel, message.KindRefusal, message.KindWithdrawal, message.KindComplaint:
		if l.heardHistory(now, from, raw); l.post != nil {
			l.post.heardTrail(now, raw)
		}
	case message.KindRoll, message.KindHolding, message.KindChallenge, message.KindProof:
		l.heardOfKeeping(now, from, raw)
	case message.KindPlea, message.KindCustody:
		l.heardOfHandover(now, from, raw)
	default:
		l.learn(now, from, raw)
	}
}

package ledger

import (
	"math/bits"
	"time"

	"tidecast/internal/protocol/ledger/message"
)

// enrolmentTurn is how much longer a member waits to tell its certificate, for each doubling of the members after it.
const enrolmentTurn = 2 * time.Second

// tellEnrolment spreads this member's certificate, where no census covers its number. The last member's covers all, so the others wait for that.
func (l *Ledger) tellEnrolment(now time.Duration) {
	later, unvouched := l.keys.Unvouched()
	if !unvouched || l.outbox == nil {
		return
	}
	if due := l.facts.NewsAt() + time.Duration(bits.Len(uint(later)))*enrolmentTurn; now < due {
		l.choresBy(due)
	} else {
		l.learn(now, nil, message.Encode(message.Enrolment{}, l.me.Certificate))
	}
}

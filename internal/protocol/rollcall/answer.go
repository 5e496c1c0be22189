package rollcall

import (
	"bytes"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/protocol/ledger"
)

const (
	// A node that lacks an order, or a way to the post, looks again after firstLook, and backs off to lastLook.
	firstLook, lastLook = 100 * time.Millisecond, 2 * time.Second
	// A receipt is sent again after firstPatience, which allows for 100 hops each way, and then backs off to lastPatience.
	firstPatience, lastPatience = 10 * time.Second, 20 * time.Second
	// mostRegained is how many shed orders are fetched at a time, which leaves room for new ones.
	mostRegained = 4
)

// answerer tells the post what that has asked and has yet to confirm.
type answerer struct {
	*Config
	book *book
	call call
	key  []byte
	told map[uint64]State // by question, as confirmed

	// sent is the answers in the last receipt, which awaited confirms.
	sent    []byte
	awaited proof

	due, lookGap, retryAt time.Duration
}

func (a *answerer) follow(now time.Duration, c call) {
	if a.key == nil {
		a.key = a.sharedKey(c.LinkKey)
	}
	told := make(map[uint64]State, len(c.questions))
	for _, q := range c.questions {
		told[q.number] = a.told[q.number]
	}
	a.call, a.told = c, told
	a.stir(now)
}

func (a *answerer) stir(now time.Duration) { a.due, a.lookGap = now, firstLook }

// news is the answers that the post lacks. complete says that the node has every order in the call.
func (a *answerer) news() (answers []byte, complete bool) {
	complete = true
	// The book may have lost an order in a crash, after the log had shed it.
	regaining := 0
	regained := func(q question) bool {
		if regaining == mostRegained {
			return false
		}
		held, coming := a.Stream.Regain(q.from, q.to)
		if coming {
			regaining++
		}
		return held
	}
	for _, q := range a.call.questions {
		state := max(a.book.state(q.name), a.told[q.number])
		if state == Missing && (a.Stream.Holds(q.from, q.to) || regained(q)) {
			a.book.receive(q.name, q.name, a.likenessOf(q))
			state = max(a.book.state(q.name), Received) // a full book may not keep an old order
		}
		if complete = complete && state != Missing; state > a.told[q.number] {
			answers = appendAnswer(answers, q.number, state)
		}
	}
	return answers, complete
}

func (a *answerer) likenessOf(q question) ledger.Likeness {
	orders, _ := a.Stream.OrdersIn(q.to - 1)
	for _, order := range orders {
		if order.FirstPlace() == q.name {
			return order.Likeness
		}
	}
	return ledger.Likeness{}
}

func (a *answerer) answer(now time.Duration, via *relay) {
	answers, complete := a.news()
	unsent := len(answers) > 0 && (now >= a.retryAt || !bytes.Equal(answers, a.sent))
	if unsent && via.hasWay() {
		a.send(now, via, answers)
		unsent = false
	}
	switch {
	case unsent || !complete:
		a.due, a.lookGap = now+a.lookGap, min(a.lookGap*3/2, lastLook)
	case len(answers) > 0:
		a.due = a.retryAt
	default:
		a.due = control.Never
	}
}

func (a *answerer) send(now time.Duration, via *relay, answers []byte) {
	if a.retryAt = now + firstPatience; bytes.Equal(answers, a.sent) {
		a.retryAt = now + lastPatience
	}
	r := receipt{tablet: a.Identity.ID, answers: answers}
	if r.tablet >= a.call.Known {
		r.certificate = a.Identity.Certificate
	}
	r, a.awaited = a.sealReceipt(a.key, r)
	a.sent = answers
	via.enqueue(now, ownPort, r)
}

func (a *answerer) confirmed(now time.Duration, p proof) {
	if a.sent == nil || p != a.awaited {
		return
	}
	for number, state := range readAnswers(a.sent) {
		a.told[number] = state
	}
	a.sent, a.due = nil, now
}

package ledger

import (
	"errors"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/message"
)

// A void term may be a thief's, or a good spare's that was out of reach when its key ended. So its updates
// are kept where they are, and withheld from the stream until a post or spare rules on them.

var (
	// ErrNothingWithheld means that there is nothing to rule on.
	ErrNothingWithheld = errors.New("no updates of that member are withheld")
	errCannotRule      = errors.New("only the post or a spare can rule on withheld updates")
)

// Withheld is the void terms of one post or spare that nobody has ruled on.
type Withheld struct {
	Holder site.ID
	// Updates counts those that this node keeps. Tablets that followed those terms may have more.
	Updates uint64
}

// Withheld lists what the operator has yet to rule on.
func (l *replica) Withheld() (all []Withheld) {
	for _, term := range l.keys.VoidTerms(l.term) {
		if ruled, _ := l.keys.RulingOn(term.Term); ruled {
			continue
		}
		at := slices.IndexFunc(all, func(w Withheld) bool { return w.Holder == term.Holder })
		if at < 0 {
			at, all = len(all), append(all, Withheld{Holder: term.Holder})
		}
		last := term.Before
		for _, run := range l.shelf.Held() {
			if end := l.reachIn(term, run.Branch, run.To); end > max(run.From, term.First) {
				p, _ := packet.Parse(l.shelf.Read(run.Branch, end-1))
				last = max(last, p.Through())
			}
		}
		all[at].Updates += last - term.Before
	}
	return all
}

// Rule is the operator's word on a member's void terms: to publish their updates again, or only to stop
// showing them. The first can follow the second.
func (l *election) Rule(now time.Duration, holder site.ID, publish bool) error {
	if l.mayLead() != nil || l.keys.Appointment == nil {
		return errCannotRule
	}
	err := ErrNothingWithheld
	for _, term := range l.keys.VoidTerms(l.term) {
		if term.Holder == holder {
			l.rule(now, term.Term, publish)
			err = nil
		}
	}
	return err
}

func (l *election) rule(now time.Duration, term TermID, publish bool) {
	l.learn(now, nil, l.notary.Sign(l.me.SignSecret, message.Ruling{Term: term, Publish: publish}, l.keys.Appointment))
}

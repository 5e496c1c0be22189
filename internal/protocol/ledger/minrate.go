package ledger

import (
	"errors"
	"fmt"
	"time"

	"tidecast/internal/protocol/ledger/authority"
)

// SetMinRate spreads the operator's word, which later posts keep to. See message.MinRate.
func (l *Ledger) SetMinRate(now time.Duration, rate float64, set bool) error {
	if err := CheckMinRate(rate); err != nil {
		return err
	}
	if l.post == nil {
		return errors.New(l.notLeading().Reason)
	}
	word := l.keys.MinRate()
	over := l.keys.MinRatesBy(l.term.Term) - authority.MinRatesSigned
	stands, spent, mayLift := word.Rate == rate && word.Set == set, over >= 0, over < authority.LiftsSigned
	switch {
	case stands && (spent || word.Term == l.term.Term && !l.keys.MinRateIsRepeated()): // every node keeps each for good
	case !mayLift:
		return errors.New("this post's key has changed the minimum rate as often as it may; a spare can change it")
	case spent && set && rate > 0:
		return fmt.Errorf("this post's key has changed the minimum rate %d times, which is as often as it may; it can still lift it, and a spare can set it", authority.MinRatesSigned)
	default:
		l.learn(now, nil, l.keys.SignMinRate(l.term.Term, rate, set))
	}
	return nil
}

// adoptMinRate has a new post sign the word of an earlier one, so that it outlasts that post's key.
func (l *Ledger) adoptMinRate(now time.Duration) {
	if word := l.keys.MinRate(); !word.Term.IsZero() && !l.keys.PostKey(word.Term).Equal(l.keys.PostKey(l.term.Term)) {
		l.learn(now, nil, l.keys.RepeatMinRate(l.term.Term))
	}
}

// CheckMinRate says why that cannot be one.
func CheckMinRate(rate float64) error {
	if rate >= 0 && rate <= authority.MostMinRate {
		return nil
	}
	return fmt.Errorf("the minimum rate must be from 0 to %.0f packets a second, not %v", authority.MostMinRate, rate)
}

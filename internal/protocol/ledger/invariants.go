package ledger

import (
	"errors"
	"fmt"

	"tidecast/internal/protocol/ledger/panel"
)

// Check reports the first invariant that does not hold. They hold between any two calls into the ledger.
// It reads no disk and changes nothing, so a simulation can call it after every step.
func (l *Ledger) Check() error {
	for _, err := range &[...]error{l.checkAcrossParts(), l.election.Check(), l.witness.Check(), l.desk.Check(), l.keeper.Check(),
		l.history.backlog.Check(), l.history.fetcher.Check(), l.history.glances.Check()} {
		if err != nil {
			return fmt.Errorf("the ledger of a %s in term %v breaks its invariant that %w", l.role(), l.term.ID(), err)
		}
	}
	return nil
}

func (l *Ledger) checkAcrossParts() error {
	switch p := l.post; {
	case l.term == nil && l.mark.packets > 0:
		return errors.New("a mark counts only in a known history")
	case max(l.reading.Packets, l.history.urgent.Packets()) > l.mark.packets:
		return errors.New("readers get only what is marked")
	case p == nil && l.office != office{} || p != nil && l.office != p.office:
		return errors.New("the replica sees the post that there is")
	case p == nil:
		return nil
	case l.witness.OnDuty():
		return errors.New("a post is no witness to itself")
	case p.tally.Confirmed.Packets > max(l.mark.packets, l.term.First):
		return errors.New("what is accepted is marked")
	case len(p.chair.Counted().Among(l.clerk.Newest().Members)) < len(p.chair.Counted()) && !l.clerk.Newest().ID.Term.After(p.term):
		return errors.New("the newest panel names every member whose receipts count")
	case len(p.chair.Counted()) < panel.Least && l.mark.Term == p.term && l.mark.packets > 0 && !p.alone:
		return errors.New("a term marks nothing new until its panel sits")
	case p.press.HighWater > l.state.HighWater:
		return errors.New("the high-water record never falls within a term")
	}
	return l.post.press.Check()
}

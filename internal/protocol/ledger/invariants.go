package ledger

import (
	"cmp"
	"fmt"
)

// Check reports the first invariant that does not hold. They hold between any two calls into the ledger.
// It reads no disk and changes nothing, so a simulation can call it after every step.
func (l *Ledger) Check() error {
	if broken := l.brokenInvariant(); broken != "" {
		return fmt.Errorf("the ledger of a %s in term %v breaks its invariant that %s", l.role(), l.term.ID(), broken)
	}
	if err := cmp.Or(l.history.backlog.Check(), l.history.fetcher.Check()); err != nil {
		return fmt.Errorf("the ledger breaks its invariant that %w", err)
	}
	return nil
}

func (l *Ledger) brokenInvariant() string {
	w := &l.witness
	switch {
	case l.poll != nil && l.post != nil:
		return "a node has one role"
	case l.role() != follower && !l.me.IsPost():
		return "only a node with a post's key bids or leads"
	case l.term == nil && l.mark.packets > 0:
		return "a mark counts only in a known history"
	case l.reading.Packets > l.mark.packets:
		return "readers get only what is marked"
	case (w.duty > 0) != (w.upstream != nil):
		return "a duty comes from a neighbour"
	case w.sent.Marked > w.sent.Held || w.marked > l.mark.packets:
		return "a witness vouches for no mark beyond its data, and none that it has not seen"
	case l.poll != nil:
		return l.brokenAsCandidate()
	case l.post != nil:
		return l.brokenAsPost()
	}
	return ""
}

func (l *Ledger) brokenAsCandidate() string {
	switch p := l.poll; {
	case !p.balloted && (len(p.answers) > 0 || p.opening != nil):
		return "a ballot is durable before anybody answers it"
	case p.opening != nil && !p.term.After(p.opening.Parent):
		return "a term is newer than its parent"
	}
	return ""
}

func (l *Ledger) brokenAsPost() string {
	switch p := l.post; {
	case l.term == nil || l.term.Holder != l.me.ID || l.term.Term != l.promise():
		return "a post leads only the newest term that it has heard of"
	case l.witness.upstream != nil:
		return "a post is no witness to itself"
	case p.confirmed.packets > max(l.mark.packets, l.term.First):
		return "what is accepted is marked"
	case l.mark.packets > p.highWater || p.highWater > l.state.HighWater:
		return "no mark exceeds the high-water record"
	case p.highWater > p.released || p.released > p.digest.Next() || p.digest.Next() > p.head.packets:
		return "a packet is numbered, signed, released and recorded, in that order"
	case l.log.End() > p.digest.Next():
		return "a post's log has nothing beyond what it signed"
	case p.recovered < 0 || p.recovered > p.waiting:
		return "recovered updates are counted as they wait"
	}
	return ""
}

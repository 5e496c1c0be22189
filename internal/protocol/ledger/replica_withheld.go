package ledger

import (
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
)

// A void term may be a thief's, or a good spare's that was out of reach when its key ended. So its updates
// are kept where they are, and withheld from the stream until a post or spare rules on them.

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

package pager

import (
	"iter"
	"slices"
	"strings"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

// mostAhead bounds the bytes of the updates that are remembered while the table stands still. Past it the post gives no verdicts until that has caught up.
const mostAhead = table.Limit / 4

// mostLag is the same for a table that is only slower than the press. Routine updates then wait for it.
const mostLag = mostAhead / 8

// ahead has the updates with subjects that are numbered, and that the table has yet to take in, since it stops at the mark.
type ahead struct {
	// It has all that end from packet from on.
	from      uint64
	order     []string // their subjects
	bySubject map[string][]numbered
	// urgent counts the urgent ones of each subject.
	urgent map[string]int
	weight int
}

type numbered struct {
	packet.Record
	n uint64
}

func (r numbered) weight() int { return len(r.Body) + table.Overhead }

func (a *ahead) add(subject string, r numbered) {
	if a.weight += r.weight(); a.weight > mostAhead {
		a.forgetBefore(r.n)
	}
	a.order, a.bySubject[subject] = append(a.order, subject), append(a.bySubject[subject], r)
	if r.Urgent {
		a.urgent[subject]++
	}
}

func (a *ahead) forgetBefore(n uint64) {
	for ; len(a.order) > 0; a.order = a.order[1:] {
		subject := a.order[0]
		oldest := a.bySubject[subject][0]
		if oldest.n >= n {
			return
		}
		a.from, a.weight = oldest.n+1, a.weight-oldest.weight()
		if a.bySubject[subject] = a.bySubject[subject][1:]; len(a.bySubject[subject]) == 0 {
			delete(a.bySubject, subject)
		}
		if oldest.Urgent {
			if a.urgent[subject]--; a.urgent[subject] == 0 {
				delete(a.urgent, subject)
			}
		}
	}
}

// Held is the entry that a subject will have once the table has taken in all that is numbered, as far as the post knows that now.
// It has no number or place if it is that new.
func (p *Pager) Held(subject string) (held table.Entry, isSure bool) {
	k := p.Keeper
	held = k.Table.Get(subject)
	for _, r := range p.ahead.bySubject[subject] {
		if u, ok := table.NewUpdate(packet.Entry{Record: r.Record}, r.n); ok && r.n >= k.At {
			held = table.Next(held, u)
		}
	}
	return held, p.isCurrent() && !k.Partial()
}

// HeldUnder is Held for each subject with that prefix that has a value, in no order.
func (p *Pager) HeldUnder(prefix string) (all []table.Entry, isSure bool) {
	for e := range p.Keeper.Table.Under(prefix) {
		if p.ahead.bySubject[e.Subject()] == nil {
			all = append(all, e)
		}
	}
	for subject := range p.ahead.bySubject {
		if strings.HasPrefix(subject, prefix) {
			held, _ := p.Held(subject)
			all = append(all, held)
		}
	}
	return slices.DeleteFunc(all, func(e table.Entry) bool { return e == "" || e.Removes() }), p.isCurrent() && !p.Keeper.Partial()
}

// MayBeUrgent is false if a subject's value is routine, or it has none.
func (p *Pager) MayBeUrgent(subject string) bool {
	return !p.isCurrent() || p.ahead.urgent[subject] > 0 || p.Keeper.Table.Get(subject).IsUrgent()
}

// isCurrent reports that nothing lies between the table and the updates that are ahead of it.
func (p *Pager) isCurrent() bool {
	return p.Keeper.At >= p.ahead.from && (p.Keeper.Exact() || p.Keeper.At == 0)
}

// IsLoading reports that the table is not current, and needs only time to become so.
func (p *Pager) IsLoading() bool { return !p.isCurrent() && !p.isHindered && !p.isEmpty() }

// HasLost reports that the table is current, but has had to do without some packets.
func (p *Pager) HasLost() bool { return p.isCurrent() && p.Keeper.Partial() }

// IsFarBehind reports that updates are being numbered faster than the table takes them in.
func (p *Pager) IsFarBehind() bool { return p.isBusy && !p.isHindered && p.ahead.weight > mostLag }

// MayHaveForgotten reports that a removal with a stamp as high as that may have left the table.
func (p *Pager) MayHaveForgotten(stamp packet.Stamp) bool {
	const clockSlack = time.Hour // by which its publisher may have been ahead of the post
	if oldest := p.Keeper.Table.Crowded(); oldest != "" && stamp.Clock.Compare(oldest.Stamp().Clock.Max(packet.ClockAt(oldest.Record().Time))) <= 0 {
		return true
	}
	expired := p.WallClock().Add(-table.LeastRemovalLife)
	if stamp.Clock.Compare(packet.ClockAt(expired.Add(clockSlack))) >= 0 {
		return false
	}
	if p.began.IsZero() {
		began, isKnown := p.Keeper.Began()
		if p.began = began; !isKnown {
			return p.Keeper.At > 0
		}
	}
	return !p.began.After(expired)
}

// Unsettled yields the subjects of such entries, or only of those that are disputed. Some may have been settled since the mark.
func (p *Pager) Unsettled(onlyDisputed bool) iter.Seq[string] {
	if !p.isCurrent() {
		return func(func(string) bool) {}
	}
	return p.Keeper.Table.Unsettled(onlyDisputed)
}

package pager

import (
	"maps"
	"slices"
	"strings"

	"tidecast/internal/base/distress"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

// Each member's subjects may take MemberShare bytes of the state. Each costs SubjectCost more than its own bytes and its value's.
const MemberShare, SubjectCost = 512 << 10, 256

// noteReport has its sender's share looked at, once the table has taken in packet n.
func (p *Pager) noteReport(subject string, n uint64) {
	sender, _, _ := strings.Cut(strings.TrimPrefix(subject, packet.CrewPrefix), "/")
	prefix := packet.CrewPrefix + sender + "/"
	due, isDue := p.shares[prefix]
	if !isDue {
		due.first = n
	}
	due.last = n
	p.shares[prefix] = due
}

// shareDue has the packets of a member's first and last reports since its share was looked at.
type shareDue struct{ first, last uint64 }

// Surplus lists the entries that must go for each member to be within its share. It lists them again until their removals are numbered.
func (p *Pager) Surplus() (surplus []table.Entry) {
	for _, prefix := range slices.Sorted(maps.Keys(p.shares)) {
		due, folded := p.shares[prefix], p.Keeper.At
		if !p.isCurrent() || folded <= due.first {
			continue
		}
		if over := p.surplusOf(prefix); len(over) > 0 {
			surplus = append(surplus, over...)
		} else if p.shares[prefix] = (shareDue{due.last, due.last}); folded > due.last {
			delete(p.shares, prefix)
		}
	}
	return surplus
}

// surplusOf takes routine subjects before urgent ones, and the oldest first. A call for help goes only to make room for the same member's later calls.
func (p *Pager) surplusOf(prefix string) (surplus []table.Entry) {
	type value struct {
		table.Entry
		stamp packet.Stamp
		body  []byte
		cost  int
	}
	var all, routine, urgent, calls []value
	over := -MemberShare
	for e := range p.Keeper.Table.Under(prefix) {
		if e, _ = p.Held(e.Subject()); e == "" {
			continue
		}
		label, body, _ := e.Record().CutLabel() // the table has read it
		v := value{e, label.Stamp, body, SubjectCost + len(label.Subject) + len(body)}
		over += v.cost
		all = append(all, v)
	}
	if over <= 0 {
		return nil
	}
	for _, v := range all {
		switch {
		case distress.Of(v.body) == distress.Raise:
			calls = append(calls, v)
		case v.IsUrgent():
			urgent = append(urgent, v)
		default:
			routine = append(routine, v)
		}
	}
	for _, values := range [...][]value{routine, urgent, calls} {
		slices.SortStableFunc(values, func(a, b value) int { return a.stamp.Compare(b.stamp) })
		for ; over > 0 && len(values) > 0; values = values[1:] {
			surplus, over = append(surplus, values[0].Entry), over-values[0].cost
		}
	}
	return surplus
}

package pager

import (
	"fmt"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/table"
)

const (
	// slack is how far past its limit the table may go for subjects that it has already, so that a full one still takes their news.
	slack = table.Limit / 8
	// optionalLimit is for the subjects that bridges give by themselves, which must not crowd out those that people ask for.
	optionalLimit = table.Limit * 3 / 4
	// reserve lies above the slack for urgent updates, and above that again for commands.
	reserve = table.Limit / 8
	// Until the post knows what its table weighs, it lets in blindRoom. Short values, as calls for help are, get more.
	blindRoom, blindShortRoom, shortValue = slack / 64, slack / 8, 2048
	// periodTime is longer than an offer waits for its packet.
	periodTime = 4 * time.Second
)

// room bounds what the table will weigh once it has taken in all that has been offered. The oldest period comes first.
type room [3]period

// period has the table's weight and the post's head as it began, and the growth that was let in since.
type period struct {
	began          time.Duration
	head           uint64
	weight, growth int
}

// Reserve makes room for an update with a subject, whose label and value have that size. If there is none, it says so, or
// else reports that only the offers before this one stand in its way.
func (p *Pager) Reserve(now time.Duration, subject string, size int, need table.Need) (wait bool, _ error) {
	k, r := p.Keeper, &p.room
	weight := k.Table.Weight - k.Table.Removed
	if now >= r[2].began+periodTime && k.At >= min(r[2].head, p.unfolded) || *r == (room{}) {
		*r = room{r[1], r[2], {began: now, head: p.head, weight: weight}}
	}
	if !p.loaded {
		p.loaded, r[2].weight = k.At >= p.First && (k.Exact() || p.First == 0), max(r[2].weight, weight)
	}
	held := k.Table.ValueWeight(subject)
	limit := limitFor(need, held > 0)
	growth := size + table.Overhead - held
	switch most := max(max(r[0].weight+r[0].growth, r[1].weight)+r[1].growth, r[2].weight) + r[2].growth; {
	case growth <= 0:
	case weight+growth > limit:
		return false, fmt.Errorf("the site's subjects and their values are at the limit of %d MiB: remove some, or let them expire", limit>>20)
	case most+growth > max(limit, table.Limit): // a bridge's alert must not wait for the sake of its subject
		return true, nil
	case !p.loaded && need < table.Urgent && (p.blind+growth > blindShortRoom || p.blind+growth > blindRoom && size > shortValue):
		return true, nil
	default:
		r[2].growth, p.blind = r[2].growth+growth, min(p.blind+growth, blindShortRoom)
	}
	return false, nil
}

func limitFor(need table.Need, isHeld bool) int {
	switch {
	case need == table.Command:
		return table.Limit + slack + 2*reserve
	case need == table.Urgent:
		return table.Limit + slack + reserve
	case isHeld:
		return table.Limit + slack
	case need == table.Optional:
		return optionalLimit
	}
	return table.Limit
}

// Holder is the last update of a subject, if that is a value, and the table has had all of so many packets.
func (p *Pager) Holder(subject string, packets uint64) (_ packet.Entry, known bool) {
	if e := p.Keeper.Table.Get(subject); e != "" && p.Keeper.HasFolded(packets) {
		return e.Record(), true
	}
	return packet.Entry{}, false
}

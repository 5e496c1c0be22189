package quorum

import (
	"cmp"
	"slices"
	"time"

	"tidecast/internal/protocol/ledger/panel"
)

const (
	// outpacedAfter is how long the panel may trail other witnesses before those take its place.
	outpacedAfter = 300 * time.Millisecond
	// outpacedRest keeps witnesses that take turns to be late from changing the panel all the time.
	outpacedRest = 3 * time.Second
)

// race times the panel against the quickest two witnesses, which held so many packets at that time.
type race struct {
	held uint64
	at   time.Duration
}

// Count says whose receipts count from now on.
func (t *Tally) Count(members panel.Members) { t.counted = members }

// ofPanel is the receipts that count, until the next call.
func (t *Tally) ofPanel() receipts {
	t.scratch = t.receipts.among(t.counted, t.scratch[:0])
	return t.scratch
}

func (t *Tally) isLive(now time.Duration, r *receipt) bool {
	return now < r.liveUntil && r.held+Slack >= t.marked()
}

func (t *Tally) countLive(now time.Duration, rs receipts) (count int) {
	for i := range rs {
		if t.isLive(now, &rs[i]) {
			count++
		}
	}
	return count
}

// Witnesses counts the members of the panel that could vouch for a new update, and have lately said so.
func (t *Tally) Witnesses(now time.Duration) int { return t.countLive(now, t.ofPanel()) }

// Willing is Witnesses, on the panel or not.
func (t *Tally) Willing(now time.Duration) int { return t.countLive(now, t.receipts) }

// Choose returns the willing witnesses that would make the best panel, and those of them that hold all that is marked.
// Members stay unless others are quicker, since every change floods the mesh. Before the site's first packet none has shown
// itself quicker, so the nearest are chosen, and not those whose first receipts happened to come first.
func (t *Tally) Choose(now time.Duration) (wanted, holders panel.Members) {
	live := slices.DeleteFunc(slices.Clone(t.receipts), func(r receipt) bool { return !t.isLive(now, &r) })
	slices.SortFunc(live, func(a, b receipt) int {
		return cmp.Or(cmp.Compare(b.marked, a.marked), cmp.Compare(b.held, a.held), cmp.Compare(a.hops, b.hops), cmp.Compare(a.witness, b.witness))
	})
	if !t.isOutpaced(now) && t.head.Packets > 0 {
		live = append(live.among(t.counted, nil), live...)
	}
	for _, r := range live {
		member := panel.Member{ID: r.witness, Disk: r.disk}
		if copy(member.Key[:], t.keys.TabletKey(r.witness)) == 0 || len(wanted) == panel.Usual {
			continue
		}
		if wanted = wanted.With(member); r.held >= max(t.marked(), t.term.First) {
			holders = holders.With(member)
		}
	}
	return wanted, holders
}

// isOutpaced reports that the quickest are to be chosen: when the panel has been slow, and then until it is its usual size again.
func (t *Tally) isOutpaced(now time.Duration) bool {
	best, _ := t.receipts.agreed(held)
	switch {
	case now < t.race.at:
	case t.Held() >= min(best, t.race.held):
		t.race = race{best, now}
	case now >= t.race.at+outpacedAfter:
		t.race = race{at: now + outpacedRest}
		return true
	}
	return t.Witnesses(now) > panel.Usual
}

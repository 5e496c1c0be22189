package overview

import (
	"cmp"
	"fmt"
	"slices"

	"tidecast/internal/protocol/admit"
	"tidecast/internal/protocol/watch"
)

func (d *drawing) isHeld() bool { return d.Stream.HoldingBack || d.Stream.HeldLately }

// why says what holds the post back, given the cut that it slows for and the tablets that it does not wait for.
func (d *drawing) why(narrows *Narrows, leftBehind map[string]bool) string {
	s := &d.Stream
	if d.Refusal != "" || !d.isHeld() {
		return d.Refusal
	}
	full := narrows != nil && narrows.Limiting
	// The pace swings while a backlog crosses the cut, so this goes by the tablets' own reports.
	if name := d.returner(narrows); name != "" && full {
		return fmt.Sprintf("%s is catching up; %s", Isolate(name), narrows)
	} else if name != "" {
		return Isolate(name) + " is catching up"
	}
	switch {
	case s.Limit.Rule == admit.Ceiling && (!full || s.Limit.Rate < nearly*narrows.Rate): // a tablet that asks for as much as the cut carries costs nothing
		return fmt.Sprintf("%s %s, and holds the stream to %.0f packets/s", Isolate(d.name(s.Straggler)), d.stragglersPlight(), s.Limit.Rate)
	case full:
		return narrows.String()
	case !s.HoldingBack: // the reasons below say nothing of whether the load goes on
		return ""
	case s.WorstLag.Seconds() >= 0.5 && !leftBehind[d.name(s.Slowest)]:
		return fmt.Sprintf("%s is %.1f s behind", Isolate(d.name(s.Slowest)), s.WorstLag.Seconds())
	case s.Limit.Rule == admit.Bound, s.Limit.Rule == admit.Forming, s.Limit.Rule == admit.Restraint, s.Limit.Rule == admit.Trickle:
		return Explain(s.Limit.Rule)
	case narrows == nil && s.MinRate > 0:
		return "the mesh is full, even without the tablets that --min-rate lets fall behind"
	}
	return Explain(cmp.Or(s.Limit.Rule, admit.Search))
}

var rules = map[admit.Rule]string{
	admit.Cut:       "the narrowest place carries no more",
	admit.Search:    "the post is still raising its pace",
	admit.Window:    "a tablet lacks all that it may",
	admit.Changing:  "no more is getting through while the site changes",
	admit.Ceiling:   "a tablet is catching up",
	admit.Bound:     "no more has yet been seen to arrive",
	admit.Forming:   "tablets are still joining",
	admit.Restraint: "the slowest tablet has only just gone, and may be back",
	admit.Trickle:   "the tablets share a channel that is full",
}

// Explain puts a rule of the governor in words.
func Explain[Rule ~string](rule Rule) string { return cmp.Or(rules[admit.Rule(rule)], string(rule)) }

func hasReturned(c watch.Contact) bool { return c.Flags&watch.Returned != 0 }

func (d *drawing) stragglersPlight() string {
	if slices.ContainsFunc(d.live, func(c watch.Contact) bool { return c.ID == d.Stream.Straggler && hasReturned(c) }) {
		return "is catching up"
	}
	return "is behind"
}

// returner is the tablet that was away, and has most to fetch across a cut, or empty. Where a tablet beyond the cut
// is not behind, the others fetch from that one, and the cut is full of the live stream alone.
func (d *drawing) returner(narrows *Narrows) string {
	if narrows == nil {
		return ""
	}
	beyond := setOf(narrows.Beyond)
	var returned []watch.Contact
	for _, c := range d.live {
		switch {
		case !beyond[d.name(c.ID)]:
		case !d.isBehind(c):
			return ""
		case hasReturned(c):
			returned = append(returned, c)
		}
	}
	if len(returned) == 0 {
		return ""
	}
	return d.name(slices.MaxFunc(returned, func(a, b watch.Contact) int { return cmp.Compare(a.Behind, b.Behind) }).ID)
}

func setOf(names []string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

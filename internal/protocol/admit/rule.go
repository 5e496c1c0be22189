package admit

import (
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/wire"
)

// Rule names the part of the governor that sets the limit. The names are in the status.
type Rule string

// The rules. docs/design/governor.md explains each.
const (
	Cut       Rule = "cut"       // what the narrowest place has been found to carry
	Search    Rule = "search"    // that is still being sought
	Window    Rule = "window"    // a current tablet lacks all that it may
	Changing  Rule = "changing"  // what has been getting through while the site changes
	Ceiling   Rule = "ceiling"   // a tablet that is catching up asks for it
	Bound     Rule = "bound"     // no more has been seen to arrive
	Forming   Rule = "forming"   // tablets are still joining
	Restraint Rule = "restraint" // the slowest tablet has only just gone
	Trickle   Rule = "channel"   // links share a channel that is full
)

// Limit is the packets a second that may be admitted, and why no more.
type Limit struct {
	Rate float64
	Rule Rule
}

func (l *Limit) lower(to float64, rule Rule) {
	if to < l.Rate {
		*l = Limit{to, rule}
	}
}

// Tablet is the one for which the limit is set, or site.Nobody.
func (l Limit) Tablet(pulse *wire.Pulse) site.ID {
	switch {
	case l.Rule == Ceiling:
		return pulse.Straggler
	case l.Rule == Forming, l.Rule == Restraint, pulse.Lag == 0:
		return site.Nobody
	}
	return pulse.Laggard
}

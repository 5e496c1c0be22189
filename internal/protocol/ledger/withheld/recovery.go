package withheld

import (
	"slices"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/message"
)

// MayRecover judges, for the post, an update that was first accepted at origin, and has been read at that place.
func (d *Docket) MayRecover(origin, at packet.Origin) bool {
	if !d.keys.Admits(origin, at) {
		d.seen.sight(control.Here, message.Sighting{Term: origin.Term, Updates: origin.Seq}) // this may be the only copy left
		d.noteCarried(origin, at)
		return false
	}
	d.recovered[origin.Term] = true
	return true
}

func (d *Docket) noteCarried(origin, at packet.Origin) {
	i := slices.IndexFunc(d.carried, func(c authority.Carriage) bool { return c.Source == origin.Term && c.Last.Term == at.Term })
	if i < 0 {
		i, d.carried = len(d.carried), append(d.carried, authority.Carriage{Last: at})
	}
	c := &d.carried[i]
	c.Source, c.Updates, c.Last.Seq = origin.Term, max(c.Updates, origin.Seq), max(c.Last.Seq, at.Seq)
}

// unadmitted lists what other branches are known to carry of a term, and no ruling has named.
func (d *Docket) unadmitted(term packet.Term) (all []authority.Carriage) {
	for _, c := range append(d.keys.Carriages(term), d.carried...) {
		if c.Source == term && !d.keys.Admits(packet.Origin{Term: term, Seq: c.Updates}, c.Last) && !slices.Contains(all, c) {
			all = append(all, c)
		}
	}
	return all
}

// AnyCarried reports that MayRecover has refused some update.
func (d *Docket) AnyCarried() bool { return len(d.carried) > 0 }

// Carriages yields the facts that let a spare rule on those. Every node keeps each fact for good, so it is for the end of a rescue.
func (d *Docket) Carriages(yield func(fact []byte) bool) {
	for _, c := range d.carried {
		if fact := d.keys.SignCarriage(c); fact != nil && !yield(fact) {
			return
		}
	}
}

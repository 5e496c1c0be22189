package withheld

import (
	"maps"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/message"
)

// MayRecover judges, for the post, an update by the term that first accepted it, whichever has carried it since.
func (d *Docket) MayRecover(origin packet.Origin) bool {
	if limit, _ := d.terms.Limit(origin.Term); origin.Seq > limit.Updates {
		d.seen.sight(here, message.Sighting{Term: origin.Term, Updates: origin.Seq}) // this may be the only copy left
		d.carried[origin.Term] = max(d.carried[origin.Term], origin.Seq)
		return false
	}
	d.recovered[origin.Term] = true
	return true
}

// AnyCarried reports that MayRecover has refused some update.
func (d *Docket) AnyCarried() bool { return len(d.carried) > 0 }

// Carriages yields the facts that let a spare rule on those. Every node keeps each fact for good, so it is for the end of a rescue.
func (d *Docket) Carriages(yield func(fact []byte) bool) {
	for _, source := range slices.SortedFunc(maps.Keys(d.carried), packet.Term.Compare) {
		if fact := d.keys.SignCarriage(source, d.carried[source]); fact != nil && !yield(fact) {
			return
		}
	}
}

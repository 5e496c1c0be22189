package withheld

import (
	"crypto/ed25519"
	"slices"

	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// Case is the suspect terms of one post or spare.
type Case struct {
	Holder site.ID
	Key    ed25519.PublicKey
	// Open says that some of it awaits a ruling. Updates counts that, as far as any holder has told of it,
	// and Here the part that this node keeps.
	Open          bool
	Updates, Here uint64
	// Back says that some of it is known to have been published again.
	Back bool

	terms, open []*lineage.Term
	// unfound has the terms that were to be published, while none of the member's has turned out to hold anything.
	unfound []*lineage.Term
	found   bool
	// rulings has those that were in force.
	rulings map[packet.Term]message.Ruling
	// shown has what each term had out of the stream, and limits where the open part ends if the rest is dismissed.
	shown  map[packet.Term]authority.Span
	limits map[packet.Term]lineage.Shared
	// wait is that of the command that has listed it.
	wait *copyWait
}

// Cases lists all that the operator can rule on.
func (d *Docket) Cases() (all []Case) {
	for _, term := range d.keys.Suspects() {
		seen, followed := d.seen.furthest[term.Term], d.node.Term().IsOrFollows(term.Term)
		passed := d.passed(term)
		ruling, ruled := d.keys.RulingOn(term.Term)
		marked, gaps := d.seen.marked(term), d.keys.Gaps(term.Term)
		back := d.keys.CameBack(term.Term)
		allIn := followed && seen.Updates <= passed || d.keys.Kept(term.Term) && seen.Updates <= max(passed, back)
		carried := uint64(min(len(d.unadmitted(term.Term)), 1)) // at least, since they may have the numbers of others
		if allIn && carried == 0 && marked <= d.seen.firstWithheld(term) && !ruled {
			continue
		}
		key := d.keys.PostKey(term.Term)
		at := slices.IndexFunc(all, func(w Case) bool { return w.Holder == term.Holder && w.Key.Equal(key) })
		if at < 0 {
			at, all = len(all), append(all, Case{
				Holder: term.Holder, Key: key, wait: new(copyWait),
				rulings: map[packet.Term]message.Ruling{}, shown: map[packet.Term]authority.Span{}, limits: map[packet.Term]lineage.Shared{},
			})
		}
		w := &all[at]
		w.terms, w.rulings[term.Term], w.shown[term.Term] = append(w.terms, term), ruling, d.outOfStream(term)
		unsummed := d.keys.WasAdmittedUnsummed(term.Term) // an earlier release left no word of what came back
		w.Back = w.Back || unsummed || d.recovered[term.Term] || slices.ContainsFunc(d.keys.Repaid(), allOf(term.Term).Overlaps)
		// A warning that only one more ruling could end would lead the operator to admit the dismissed terms.
		w.found = w.found || unsummed || d.keys.Dismissed(term.Term) || ruling.Packets > term.First || ruling.Updates > term.Before
		passed = max(passed, ruling.Updates, back)
		if from, dismissed := d.dismissedFrom(term, ruling); dismissed {
			if from.Updates > passed || len(gaps) > 0 {
				w.Open, w.open, w.limits[term.Term] = true, append(w.open, term), from
				w.Updates += max(max(from.Updates, passed)-passed, d.copy.tallies[term.Term].inGaps)
				w.Here += max(min(d.seen.shelved(term).Updates, from.Updates), passed) - passed
			}
			continue
		}
		if beyond := carried > 0 || seen.Updates > passed || marked > max(ruling.Packets, d.seen.firstWithheld(term)); beyond || !ruled && back == 0 || ruling.Publish && (len(gaps) > 0 || d.mayGoFurther(term.Term)) {
			w.Open, w.open = true, append(w.open, term)
			w.Updates += max(max(seen.Updates, passed)-passed, d.copy.tallies[term.Term].inGaps, carried)
			w.Here += max(d.seen.shelved(term).Updates, passed) - passed
		} else if ruling.Publish {
			w.unfound = append(w.unfound, term)
		}
	}
	for i := range all {
		if w := &all[i]; !w.found && len(w.unfound) > 0 { // its tablets may be off, with the only word of how far it goes
			w.Open, w.open = true, append(w.open, w.unfound...)
		}
	}
	return all
}

// toPublish is the terms that await a ruling, if any do, since those are what the operator has been told of.
func (w Case) toPublish() []*lineage.Term {
	if w.Open {
		return w.open
	}
	return w.terms
}

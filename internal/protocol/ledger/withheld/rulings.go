package withheld

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tidecast/internal/base/packet"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

var (
	errCannotRule     = errors.New("only the post or a spare can rule on withheld updates")
	errDismissedSince = errors.New("those updates have been dismissed meanwhile, so they stay out of the stream")
)

// StartCopying starts to fetch all that a ruling to publish would be about. Call Admit once Copying is false.
func (d *Docket) StartCopying(now time.Duration, on Case) error {
	if !d.mayRule() {
		return errCannotRule
	}
	for _, term := range on.toPublish() {
		on.wait.packets = on.wait.packets.With(d.seen.sighted(term))
	}
	d.copy.waits, d.copy.movedAt = append(d.copy.waits, on.wait), now
	d.fetcher.Retry()
	return nil
}

// Copying reports that the withheld packets which the operator waits for are still coming. Each call checks more of those on the node's own shelf.
func (d *Docket) Copying(now time.Duration) bool {
	return d.copy.checkShelf(now, d.copy.awaited()) || now < d.copy.movedAt+copyPatience && len(d.copy.stillAwaited()) > 0
}

// StopCopying ends the wait that StartCopying began for this very listing, and no other.
func (d *Docket) StopCopying(on Case) {
	d.copy.waits = slices.DeleteFunc(d.copy.waits, func(wait *copyWait) bool { return wait == on.wait })
}

// CopySaved reports that what a ruling has put on the shelf is durable, or else why the last write failed, if it did.
func (d *Docket) CopySaved(on Case) (bool, error) {
	for _, term := range on.toPublish() {
		if synced, err := d.shelf.Synced(term.Term); !synced {
			return false, err
		}
	}
	return true, nil
}

// Dismiss signs the rulings that leave a case out of the stream, and stop showing it.
func (d *Docket) Dismiss(on Case) (rulings [][]byte, _ error) {
	if d.StopCopying(on); !d.mayRule() {
		return nil, errCannotRule
	}
	for _, term := range on.terms {
		d.copy.stopAwaiting(term.Term)
		rulings = append(rulings, d.keys.SignDismissal(term.Term, on.shown[term.Term]))
	}
	return rulings, nil
}

// Admit signs the rulings that publish again what this node has checked of a case just now. StartCopying comes first. The node must
// learn them together, since news lets go of the copies of terms that are still dismissed.
// It gives way to a dismissal that has come since the terms were listed, which is the later word.
func (d *Docket) Admit(now time.Duration, on Case) (rulings [][]byte, _ error) {
	if d.StopCopying(on); !d.mayRule() {
		return nil, errCannotRule
	}
	for _, term := range on.terms {
		if last, ruled := d.keys.RulingOn(term.Term); ruled && !last.Publish && last != on.rulings[term.Term] {
			return nil, errDismissedSince
		}
	}
	for _, term := range on.toPublish() {
		if last, _ := d.keys.RulingOn(term.Term); last.Serial == 0 && last.Packets > 0 {
			continue // its own Blanket admits it all already
		}
		if err := d.copy.shelveTerm(now, term.Term); err != nil {
			return nil, fmt.Errorf("keep a copy of the withheld updates: %w", err)
		}
		withheld := stretch.Set{{Branch: term.Term, From: d.seen.firstWithheld(term), To: stretch.Limit}}
		for d.copy.checkShelf(now, withheld) { // Copying has left little or none
		}
		next, gaps := d.admission(term)
		next.Term, next.Serial = term.Term, d.keys.NextSerial(term.Term, true)
		var carriers []packet.Origin
		for _, c := range d.unadmitted(term.Term) {
			next.Updates, carriers = max(next.Updates, c.Updates), append(carriers, c.Last)
		}
		if limit, limited := on.limits[term.Term]; limited {
			next.Packets, next.Updates, withheld[0].To = min(next.Packets, limit.Packets), min(next.Updates, limit.Updates), limit.Packets
			gaps = gaps.Within(withheld)
		}
		rulings = append(rulings, d.keys.SignAdmission(next, authority.Admission{
			First: withheld[0].From, Gaps: gaps, Checked: d.copy.fetched.Within(withheld), Carriers: carriers,
			SumAt: func(n uint64) authority.Sum {
				return d.copy.sums[blockAt(term.Term, packet.BlockStart(n))][n%packet.BlockSize]
			},
		})...)
		d.copy.forget(term.Term)
	}
	return rulings, nil
}

// AdmitOwn follows up this node's Blanket with the sums of what it has shelved of its own terms. Any more waits for the operator.
func (d *Docket) AdmitOwn(now time.Duration) (rulings [][]byte) {
	var own Case
	for _, term := range d.keys.Suspects() {
		if d.keys.AwaitsOwnSums(term.Term) && d.seen.shelved(term).Packets > 0 {
			own.terms = append(own.terms, term)
		}
	}
	rulings, _ = d.Admit(now, own) // the warning stays if it fails
	return rulings
}

// admission is a ruling for all that is known of a term, and the gaps in that which are not admissible.
func (d *Docket) admission(term *lineage.Term) (r message.Ruling, gaps stretch.Set) {
	_, updates := d.keys.OnceAdmitted(term.Term)
	r = message.Ruling{Publish: true, Updates: max(updates, d.seen.shelved(term).Updates, d.copy.tallies[term.Term].last)}
	have := d.copy.admissible(term.Term)
	if r.Packets = d.seen.sighted(term).To; len(have) > 0 {
		r.Packets = max(r.Packets, have[len(have)-1].To)
	}
	gaps = stretch.Set{}.With(stretch.Stretch{Branch: term.Term, From: d.seen.firstWithheld(term), To: r.Packets}).Minus(have)
	if len(gaps) > authority.MostGaps {
		r.Packets, gaps = gaps[authority.MostGaps].From, gaps[:authority.MostGaps]
	}
	return r, gaps
}

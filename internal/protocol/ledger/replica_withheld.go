package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/authority"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
	"tidecast/internal/protocol/ledger/stretch"
)

// A revoked key's term may be a thief's, or a good spare's that was out of reach when its key ended. So its
// updates are kept where they are, and withheld from the stream until a post or spare rules on them. Their
// holders tell the mesh how far they go.

// ErrNothingWithheld means that there is nothing to rule on.
var ErrNothingWithheld = errors.New("no updates of that member are withheld")

var (
	errCannotRule     = errors.New("only the post or a spare can rule on withheld updates")
	errDismissedSince = errors.New("those updates have been dismissed meanwhile, so they stay out of the stream")
)

// mostEarlySightings bounds those that are kept for terms whose openings have yet to come.
const mostEarlySightings = 1024

// sightings has the furthest that any node is known to hold of each suspect term.
type sightings map[TermID]message.Sighting

// Withheld is the suspect terms of one post or spare.
type Withheld struct {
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
	rulings map[TermID]message.Ruling
	// wait is that of the command that has listed it.
	wait *copyWait
}

// Withheld lists all that the operator can rule on.
func (l *replica) Withheld() (all []Withheld) {
	for _, term := range l.keys.Suspects() {
		seen, followed := l.sightings[term.Term], l.term.IsOrFollows(term.Term)
		passed := max(term.Before, lineage.Share(term, l.term).Updates)
		ruling, ruled := l.keys.RulingOn(term.Term)
		marked, gaps := l.marked(term), l.keys.Gaps(term.Term)
		if followed && seen.Updates <= passed && marked <= l.firstWithheld(term) && !ruled {
			continue
		}
		key := l.keys.PostKey(term.Term)
		at := slices.IndexFunc(all, func(w Withheld) bool { return w.Holder == term.Holder && w.Key.Equal(key) })
		if at < 0 {
			at, all = len(all), append(all, Withheld{Holder: term.Holder, Key: key, rulings: map[TermID]message.Ruling{}, wait: new(copyWait)})
		}
		w := &all[at]
		w.terms, w.rulings[term.Term] = append(w.terms, term), ruling
		blanketed := l.keys.WasBlanketed(term.Term) // an earlier release left no word of what came back
		w.Back = w.Back || blanketed || l.recovered[term.Term] || slices.ContainsFunc(l.keys.Repaid(), allOf(term.Term).Overlaps)
		// A warning that only one more ruling could end would lead the operator to admit the dismissed terms.
		w.found = w.found || blanketed || l.keys.Dismissed(term.Term) || ruling.Packets > term.First || ruling.Updates > term.Before
		back := l.cameBack(term.Term)
		passed = max(passed, ruling.Updates, back)
		if beyond := seen.Updates > passed || marked > max(ruling.Packets, l.firstWithheld(term)); !ruled && (back == 0 || beyond) || ruling.Publish && (beyond || len(gaps) > 0 || l.mayGoFurther(term.Term)) {
			w.Open, w.open = true, append(w.open, term)
			w.Updates += max(max(seen.Updates, passed)-passed, l.copy.tallies[term.Term].inGaps)
			w.Here += max(l.shelved(term).Updates, passed) - passed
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

// cameBack is the last of a term's updates that have been published again. Those stay, though the term is now in doubt.
func (l *replica) cameBack(term TermID) (last uint64) {
	for branch, updates := range l.keys.RepaidThrough(0) {
		if branch == term && !l.keys.Void(term) {
			last = max(last, updates)
		}
	}
	return last
}

// toPublish is the terms that await a ruling, if any do, since those are what the operator has been told of.
func (w Withheld) toPublish() []*lineage.Term {
	if w.Open {
		return w.open
	}
	return w.terms
}

func (l *replica) mayRule() bool {
	return l.me.IsPost() && l.election.Disqualified() == nil && l.keys.Appointment != nil
}

// Rule is the operator's word on a member's suspect terms: to publish again what this node has checked of them just now, or
// to leave them out and stop showing them. Either can follow the other. CopyWithheld comes before the first.
func (l *Ledger) Rule(now time.Duration, on Withheld, publish bool) error {
	if l.StopCopying(on); !l.mayRule() {
		return errCannotRule
	}
	if publish {
		return l.admit(now, on)
	}
	for _, term := range on.terms {
		l.copy.stopAwaiting(term.Term)
	}
	for _, term := range on.terms {
		l.learn(now, nil, l.keys.SignDismissal(term.Term))
	}
	return nil
}

// admit gives way to a dismissal that has come since the terms were listed, which is the later word.
func (l *Ledger) admit(now time.Duration, on Withheld) error {
	for _, term := range on.terms {
		if last, ruled := l.keys.RulingOn(term.Term); ruled && !last.Publish && last != on.rulings[term.Term] {
			return errDismissedSince
		}
	}
	var rulings [][]byte
	for _, term := range on.toPublish() {
		if last, _ := l.keys.RulingOn(term.Term); last.Publish && last.Serial == 0 {
			continue // a Blanket admits it all already
		}
		if err := l.shelveCopy(now, term.Term); err != nil {
			return fmt.Errorf("keep a copy of the withheld updates: %w", err)
		}
		withheld := stretch.Set{{Branch: term.Term, From: l.firstWithheld(term), To: stretch.Limit}}
		for l.checkShelf(now, withheld) { // Copying has left little or none
		}
		next, gaps := l.admission(term)
		next.Term, next.Serial = term.Term, l.keys.NextSerial(term.Term, true)
		rulings = append(rulings, l.keys.SignAdmission(next, authority.Admission{
			First: withheld[0].From, Gaps: gaps, Checked: l.copy.fetched.Within(withheld),
			SumAt: func(n uint64) authority.Sum {
				return l.copy.sums[blockAt(term.Term, packet.BlockStart(n))][n%packet.BlockSize]
			},
		})...)
		l.copy.forget(term.Term)
	}
	l.learn(now, nil, rulings...) // together, since news lets go of the copies of terms that are still dismissed
	return nil
}

// admission is a ruling for all that is known of a term, and the gaps in that which are not admissible.
func (l *replica) admission(term *lineage.Term) (r message.Ruling, gaps stretch.Set) {
	_, updates := l.keys.OnceAdmitted(term.Term)
	r = message.Ruling{Publish: true, Updates: max(updates, l.shelved(term).Updates, l.copy.tallies[term.Term].last, l.carried[term.Term], l.keys.Carried(term.Term))}
	have := l.admissible(term.Term)
	if r.Packets = l.sighted(term).To; len(have) > 0 {
		r.Packets = max(r.Packets, have[len(have)-1].To)
	}
	gaps = stretch.Set{}.With(stretch.Stretch{Branch: term.Term, From: l.firstWithheld(term), To: r.Packets}).Minus(have)
	if len(gaps) > authority.MostGaps {
		r.Packets, gaps = gaps[authority.MostGaps].From, gaps[:authority.MostGaps]
	}
	return r, gaps
}

// mayRecover judges an update by the term that first accepted it, whichever has carried it since.
func (l *Ledger) mayRecover(now time.Duration, origin packet.Origin) bool {
	if limit, _ := l.terms.Limit(origin.Term); origin.Seq > limit.Updates {
		l.sight(nil, message.Sighting{Term: origin.Term, Updates: origin.Seq}) // this may be the only copy left
		l.carried[origin.Term] = max(l.carried[origin.Term], origin.Seq)
		return false
	}
	l.recovered[origin.Term] = true
	if fact := l.keys.SignAdoption(l.term.Term, origin.Term); fact != nil {
		l.learn(now, nil, fact)
	}
	return true
}

// tellCarried lets a spare rule on what the post has read. Every node keeps each fact for good, so it is for the end of a rescue.
func (l *Ledger) tellCarried(now time.Duration) {
	for _, source := range slices.SortedFunc(maps.Keys(l.carried), TermID.Compare) {
		if fact := l.keys.SignCarriage(source, l.carried[source]); fact != nil {
			l.learn(now, nil, fact)
		}
	}
}

// shelved is how far the node's own shelf has a term's own packets. It leaves out an end with no signature, as after a torn write, since nobody could copy that.
func (l *replica) shelved(term *lineage.Term) message.Sighting {
	own := message.Sighting{Term: term.Term}
	for _, run := range l.shelf.Held() {
		end := l.reachIn(term, run.Branch, run.To)
		for n := end; n > max(run.From, term.First); n-- {
			if p, err := packet.Parse(l.shelf.Read(run.Branch, n-1)); err == nil && (p.Signed || end < run.To) {
				own.Packets, own.Updates = max(own.Packets, n), max(own.Updates, p.Through())
				break
			}
		}
	}
	return own
}

// sightShelf tells the mesh of any withheld packets that this node has, and it has not heard of.
func (l *replica) sightShelf() {
	for _, term := range l.keys.Suspects() {
		l.sight(nil, l.shelved(term))
		l.reviewCopy(term.Term)
	}
}

func (l *replica) heardSighting(from *neighbour, raw []byte) {
	heard, _, ok := message.Decode[message.Sighting](raw)
	if ok && (l.keys.PostKey(heard.Term) != nil || len(l.sightings) < mostEarlySightings) {
		l.sight(from, heard)
	}
}

func (l *replica) sight(from *neighbour, news message.Sighting) {
	known := l.sightings[news.Term]
	if news.Packets <= known.Packets && news.Updates <= known.Updates {
		return
	}
	if l.sightings == nil {
		l.sightings = sightings{}
	}
	news.Packets, news.Updates = max(news.Packets, known.Packets), max(news.Updates, known.Updates)
	l.sightings[news.Term] = news
	l.history.fetcher.Review()
	l.tellOthers(from, news.Term.Nonce, message.Encode(news, nil), control.Now)
}

func (l *replica) tellSightings(to *neighbour) {
	for _, term := range slices.SortedFunc(maps.Keys(l.sightings), TermID.Compare) {
		l.tell(to, term.Nonce, message.Encode(l.sightings[term], nil), control.Now)
	}
}

package ledger

import (
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"time"

	"tidecast/internal/base/control"
	"tidecast/internal/base/packet"
	"tidecast/internal/base/site"
	"tidecast/internal/protocol/ledger/lineage"
	"tidecast/internal/protocol/ledger/message"
)

// A revoked key's term may be a thief's, or a good spare's that was out of reach when its key ended. So its
// updates are kept where they are, and withheld from the stream until a post or spare rules on them. Their
// holders tell the mesh how far they go, and a ruling admits no more than that.

// ErrNothingWithheld means that there is nothing to rule on.
var ErrNothingWithheld = errors.New("no updates of that member are withheld")

var errCannotRule = errors.New("only the post or a spare can rule on withheld updates")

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

	terms, open []*lineage.Term
}

// Withheld lists all that the operator can rule on.
func (l *replica) Withheld() (all []Withheld) {
	for _, term := range l.keys.Suspects() {
		seen, followed := l.sightings[term.Term], l.term.IsOrFollows(term.Term)
		passed := max(term.Before, lineage.Share(term, l.term).Updates)
		if followed && seen.Updates <= passed {
			continue
		}
		key := l.keys.PostKey(term.Term)
		at := slices.IndexFunc(all, func(w Withheld) bool { return w.Holder == term.Holder && w.Key.Equal(key) })
		if at < 0 {
			at, all = len(all), append(all, Withheld{Holder: term.Holder, Key: key})
		}
		w := &all[at]
		w.terms = append(w.terms, term)
		ruling, ruled := l.keys.RulingOn(term.Term)
		if passed = max(passed, ruling.Updates); !ruled || ruling.Publish && seen.Updates > passed {
			w.Open, w.open = true, append(w.open, term)
			w.Updates += max(seen.Updates, passed) - passed
			w.Here += max(l.shelved(term).Updates, passed) - passed
		}
	}
	return all
}

// Rule is the operator's word on a member's suspect terms: to publish again what is known of them just now, or
// to leave them out and stop showing them. Either can follow the other. While some await a ruling, only those are
// published, since they are what the operator has been told of.
func (l *replica) Rule(now time.Duration, on Withheld, publish bool) error {
	if !l.me.IsPost() || l.election.Disqualified() != nil || l.keys.Appointment == nil {
		return errCannotRule
	}
	if publish && on.Open {
		on.terms = on.open
	}
	for _, term := range on.terms {
		last, _ := l.keys.RulingOn(term.Term)
		next := message.Ruling{Term: term.Term, Serial: last.Serial + 1, Publish: publish}
		if seen := l.sightings[term.Term]; publish {
			next.Packets, next.Updates = max(last.Packets, seen.Packets), max(last.Updates, seen.Updates)
		}
		l.learn(now, nil, l.keys.Sign(next, l.keys.Appointment))
	}
	return nil
}

// mayRecover judges an update by the term that first accepted it, whichever has carried it since.
func (l *replica) mayRecover(now time.Duration, origin packet.Origin) bool {
	if limit, _ := l.facts.terms.Limit(origin.Term); origin.Seq > limit.Updates {
		l.sight(nil, message.Sighting{Term: origin.Term, Updates: origin.Seq}) // this may be the only copy left
		return false
	}
	if fact := l.keys.SignAdoption(l.term.Term, origin.Term); fact != nil {
		l.learn(now, nil, fact)
	}
	return true
}

// shelved is how far the node's own shelf has a term's own packets.
func (l *replica) shelved(term *lineage.Term) message.Sighting {
	own := message.Sighting{Term: term.Term}
	for _, run := range l.shelf.Held() {
		end := l.reachIn(term, run.Branch, run.To)
		for n := end; n > max(run.From, term.First); n-- {
			if p, err := packet.Parse(l.shelf.Read(run.Branch, n-1)); err == nil {
				own.Packets, own.Updates = max(own.Packets, end), max(own.Updates, p.Through())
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
	l.tellOthers(from, news.Term.Nonce, message.Encode(news, nil), control.Now)
}

func (l *replica) tellSightings(to *neighbour) {
	for _, term := range slices.SortedFunc(maps.Keys(l.sightings), TermID.Compare) {
		l.tell(to, term.Nonce, message.Encode(l.sightings[term], nil), control.Now)
	}
}
